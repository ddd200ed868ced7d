#include <gtest/gtest.h>

#include "tests/support/test_endpoint.h"
#include "tests/support/test_revocation.h"
#include "transport/connection/connection_frames.h"

namespace feedrelay {
namespace {

Rights make_rights(const std::string& feed, Duration lifetime = 1h, int window_count = 1) {
  Rights rights;
  for (int index = 0; index < window_count; ++index)
    rights.windows.push_back({{feed}, kTestStartWallTime - (index + 1) * 1h, kTestStartWallTime + lifetime});
  return rights;
}

RevocationList& get_list(const TestEndpoint& endpoint) { return endpoint.credentials.get_revocations(); }

void add_entry(const TestEndpoint& endpoint, const Revocation& entry) {
  ASSERT_TRUE(get_list(endpoint).add_entries({&entry, 1}));
}

Revocation sign_rights(const TestEndpoint& client, const Rights& rights, uint64_t version = 1) {
  return sign_amendment_entry(client.credentials.get_identity().serial, rights, version);
}

class AmendmentTest : public testing::Test, public EndpointPair {
 protected:
  TestEndpoint second_node{network, {make_test_address(4)}, issue_credentials(make_node_identity("second"))};
};

TEST_F(AmendmentTest, TheHighestVersionCountsInEitherOrder) {
  const std::array entries{sign_rights(client, make_rights("old"), 1), sign_rights(client, make_rights("new"), 2)};
  for (size_t index = 0; index < entries.size(); ++index) {
    add_entry(server, entries[index]);
    add_entry(second_node, entries[1 - index]);
  }
  for (const TestEndpoint* node : {&server, &second_node})
    EXPECT_EQ(get_list(*node).get_amended_identity(client.credentials.get_identity()).amendment->windows[0].feeds[0],
              "new");
}

TEST_F(AmendmentTest, TwoOfOneVersionConverge) {
  add_entry(server, sign_rights(client, make_rights("first")));
  add_entry(second_node, sign_rights(client, make_rights("second")));
  second_node.dial(server);
  network.run_for(1s);
  EXPECT_EQ(get_list(server).get_digest().value, get_list(second_node).get_digest().value);
}

TEST_F(AmendmentTest, AnAmendmentEndsNeitherARevocationNorASuspension) {
  const Identity& identity = client.credentials.get_identity();
  add_entry(server, sign_revocation({identity.serial, CertificateState::kRevoked}));
  add_entry(second_node, sign_revocation({identity.serial, CertificateState::kSuspended}));
  for (const TestEndpoint* node : {&server, &second_node}) {
    add_entry(*node, sign_rights(client, make_rights("*"), 2));
    EXPECT_TRUE(get_list(*node).is_denied(identity));
  }
}

TEST_F(AmendmentTest, AnAlteredOrForeignAmendmentIsRejected) {
  const Revocation valid = sign_rights(client, make_rights("feed"));
  std::vector<Revocation> entries(5, valid);
  entries[0].amendment = encode_rights(make_rights("*")).value();
  entries[1].serial = "0123456789abcdef";
  entries[2].version = 2;
  std::swap(entries[3].amendment, entries[3].srt_grant);
  entries[4] = sign_revocation(valid, Authority::generate());
  for (const Revocation& entry : entries) EXPECT_FALSE(get_list(server).add_entries({&entry, 1}));
}

TEST_F(AmendmentTest, AConnectionOutlastsItsCertificateAndEndsWithItsAmendment) {
  Identity identity = make_client_identity("brief");
  identity.expiry = kTestStartWallTime + 3s;
  TestEndpoint holder(network, {make_test_address(6)}, issue_credentials(identity));
  const RecordingHandler& first = holder.dial(server);
  network.run_for(2s);
  add_entry(server, sign_rights(holder, make_rights("*", 8s)));
  network.run_for(3s);
  const RecordingHandler& second = holder.dial(server);
  network.run_for(2s);
  EXPECT_TRUE(!first.close_reason && second.connect_time && !second.close_reason);
  network.run_for(2s);
  EXPECT_EQ(first.close_reason, CloseReason::kExpired);
  EXPECT_EQ(second.close_reason, CloseReason::kExpired);
}

class ConfirmationTest : public AmendmentTest {
 protected:
  ConfirmationTest() { get_list(server).get_confirmation().set_sources({"second"}); }

  static Credentials issue_expired_credentials() {
    Identity identity = make_client_identity("venue");
    identity.expiry = kTestStartWallTime;
    return issue_credentials(identity);
  }
  // Nullopt if the server keeps the connection.
  std::optional<CloseReason> dial_server(TestEndpoint& endpoint) {
    const RecordingHandler& handler = endpoint.dial(server);
    network.run_for(500ms);
    EXPECT_TRUE(handler.connect_time);
    return handler.close_reason;
  }

  TestEndpoint expired_client{network, {make_test_address(6)}, issue_expired_credentials()};
};

TEST_F(ConfirmationTest, AStartingNodeRefusesNoClientForGoodWhoseAmendmentItHasMissed) {
  add_entry(second_node, sign_rights(expired_client, make_rights("*")));
  EXPECT_EQ(dial_server(expired_client), CloseReason::kClosedByPeer);
  second_node.dial(server);
  network.run_for(1s);
  EXPECT_EQ(dial_server(expired_client), std::nullopt);
}

TEST_F(ConfirmationTest, AnExpiryIsFinalOnlyWhileASourceAnswers) {
  EXPECT_EQ(dial_server(expired_client), CloseReason::kClosedByPeer);
  second_node.dial(server);
  for (int step = 0; step < 10; ++step) {
    network.run_for(1s);
    EXPECT_EQ(dial_server(expired_client), CloseReason::kExpired);
  }
  second_node.host.node = nullptr;
  network.run_for(ListConfirmation::kLifetime);
  EXPECT_EQ(dial_server(expired_client), CloseReason::kClosedByPeer);
}

TEST_F(ConfirmationTest, AHolderIsRefusedAfterTheLossOfTheSourcesUnlessItHasExpiredSince) {
  const auto issue_holder_credentials = [](Duration lifetime) {
    Identity identity = make_client_identity("holder", {{}, {"*"}});
    identity.expiry = kTestStartWallTime + lifetime;
    return issue_credentials(identity);
  };
  TestEndpoint suspended_holder(network, {make_test_address(7)}, issue_holder_credentials(1h));
  TestEndpoint expired_holder(network, {make_test_address(8)}, issue_holder_credentials(0s));
  TestEndpoint expiring_holder(network, {make_test_address(9)}, issue_holder_credentials(15s));
  add_entry(server,
            sign_revocation({suspended_holder.credentials.get_identity().serial, CertificateState::kSuspended}));
  for (int step = 0; step < 2; ++step) {
    EXPECT_EQ(dial_server(suspended_holder), CloseReason::kClosedByPeer);
    network.run_for(ListConfirmation::kLifetime);
  }
  second_node.dial(server);
  network.run_for(2s);
  second_node.host.node = nullptr;
  network.run_for(10s);
  EXPECT_EQ(dial_server(suspended_holder), CloseReason::kClosedByPeer);
  network.run_for(ListConfirmation::kLifetime);
  EXPECT_EQ(dial_server(suspended_holder), CloseReason::kRevoked);
  EXPECT_EQ(dial_server(expired_holder), CloseReason::kExpired);
  EXPECT_EQ(dial_server(expiring_holder), CloseReason::kClosedByPeer);
  EXPECT_EQ(dial_server(expired_client), CloseReason::kClosedByPeer);
}

TEST_F(ConfirmationTest, ASourceThatIsUnconfirmedItselfConfirmsNothing) {
  get_list(second_node).get_confirmation().set_sources({"third"});
  second_node.dial(server);
  network.run_for(2s);
  EXPECT_EQ(dial_server(expired_client), CloseReason::kClosedByPeer);
  TestEndpoint third_node(network, {make_test_address(7)}, issue_credentials(make_node_identity("third")));
  get_list(third_node).get_confirmation().set_sources({"second"});
  third_node.dial(second_node);
  network.run_for(1s);
  EXPECT_EQ(dial_server(expired_client), CloseReason::kExpired);
}

TEST_F(ConfirmationTest, ARevocationNeedsNoConfirmationUnlikeASuspension) {
  const std::string& serial = client.credentials.get_identity().serial;
  add_entry(server, sign_revocation({serial, CertificateState::kSuspended}));
  EXPECT_EQ(dial_server(client), CloseReason::kClosedByPeer);
  add_entry(server, sign_revocation({serial, CertificateState::kRevoked}));
  EXPECT_EQ(dial_server(client), CloseReason::kRevoked);
}

TEST_F(AmendmentTest, AClientLearnsOnlyItsOwnAmendment) {
  const Revocation other = sign_amendment_entry("0123456789abcdef", make_rights("other"), 1);
  add_entry(server, other);
  const RecordingHandler& dialler = connect();
  add_entry(server, sign_rights(client, make_rights("own")));
  dialler.connection->send_revocation_query({.subject = other.get_subject()});
  network.run_for(1s);
  EXPECT_EQ(get_list(client).get_size(), 1U);
  EXPECT_EQ(AmendedIdentity(client.credentials).get().grant.subscribe_feeds, std::vector<std::string>{"own"});
  EXPECT_EQ(server.accepted.back().connection->get_peer().grant.subscribe_feeds, std::vector<std::string>{"own"});
}

TEST_F(AmendmentTest, AClientPresentsItsAmendmentToANodeThatLacksIt) {
  add_entry(client, sign_rights(client, make_rights("own")));
  connect();
  network.run_for(1s);
  EXPECT_EQ(server.accepted.back().connection->get_peer().grant.subscribe_feeds, std::vector<std::string>{"own"});
}

TEST_F(AmendmentTest, TheLargestAmendmentsPassALossyPathWithASmallMtu) {
  for (uint64_t index = 0; index < 20; ++index)
    add_entry(server, sign_amendment_entry(fmt::format("{:016x}", index), make_rights("feed", 1h, 780), 1));
  Random random(1);
  network.filter = [&](const SentDatagram& datagram) {
    return datagram.get_type() != DatagramType::kControl ||
           (datagram.bytes.size() <= 528 && random.draw_bits() % 10 > 0);
  };
  second_node.dial(server);
  EXPECT_TRUE(network.run_until([&] { return get_list(second_node).get_size() == 20; }, 12s));
}

TEST_F(AmendmentTest, TheExchangeEndsAlthoughTheOperatorKeepsAnOlderAmendment) {
  const WallTime expiry = kTestStartWallTime + 1h;
  TestEndpoint command(network, {make_test_address(6)},
                       issue_credentials({.name = "operator", .expiry = expiry, .issue_time = expiry}));
  add_entry(command, sign_rights(client, make_rights("old"), 1));
  add_entry(server, sign_rights(client, make_rights("new"), 2));
  const RecordingHandler& dialler = command.dial(server);
  network.run_for(1s);
  EXPECT_TRUE(dialler.connection->has_delivered_revocations());
  const size_t datagram_count = network.history.size();
  network.run_for(10s);
  EXPECT_EQ(network.history.size(), datagram_count);
}

TEST_F(AmendmentTest, ANodeWithFourSourcesReceivesAnImportOnce) {
  constexpr size_t kEntryCount = 500;
  std::vector<Revocation> entries;
  entries.reserve(kEntryCount);
  for (uint64_t index = 0; index < kEntryCount; ++index)
    entries.push_back(sign_amendment_entry(fmt::format("{:016x}", index), make_rights("feed", 1h, 12), 1));
  std::list<TestEndpoint> sources;
  for (uint8_t index = 0; index < 4; ++index) {
    sources.emplace_back(network, std::vector{make_test_address(10 + index)},
                         issue_credentials(make_node_identity(fmt::format("source-{}", index))));
    ASSERT_TRUE(get_list(sources.back()).add_entries(entries));
    second_node.dial(sources.back());
  }
  network.run_for(3s);
  EXPECT_EQ(get_list(second_node).get_size(), kEntryCount);
  const size_t entry_bytes = encode_message(EntryFrame{entries[0]}).size() + kControlOverheadBytes;
  const auto is_entry = [&](const SentDatagram& datagram) {
    return datagram.get_type() == DatagramType::kControl && datagram.bytes.size() == entry_bytes;
  };
  EXPECT_EQ(std::ranges::count_if(network.history, is_entry), kEntryCount);
}

}  // namespace
}  // namespace feedrelay
