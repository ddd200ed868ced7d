#include <gtest/gtest.h>

#include "tests/support/test_endpoint.h"
#include "tests/support/test_revocation.h"

namespace feedrelay {
namespace {

Revocation sign_state(const TestEndpoint& target, CertificateState state, uint64_t version = 0) {
  const Identity& identity = target.credentials.get_identity();
  return sign_revocation({identity.serial, state, identity.is_node, version});
}

RevocationList& get_list(const TestEndpoint& endpoint) { return endpoint.credentials.get_revocations(); }

void add_entry(const TestEndpoint& endpoint, const Revocation& entry) {
  ASSERT_TRUE(get_list(endpoint).add_entries({&entry, 1}));
}

class RevocationTest : public testing::Test, public EndpointPair {
 protected:
  TestEndpoint second_node{network, {make_test_address(4)}, issue_credentials(make_node_identity("second"))};
  TestEndpoint third_node{network, {make_test_address(5)}, issue_credentials(make_node_identity("third"))};
};

TEST_F(RevocationTest, ClientLeavesARevokedNodeThatAnotherNodeReports) {
  const RecordingHandler& to_server = connect();
  const RecordingHandler& to_revoked = client.dial(second_node);
  third_node.dial(server);
  network.run_for(1s);
  add_entry(third_node, sign_state(second_node, CertificateState::kRevoked));
  network.run_for(3 * network.one_way_delay);
  EXPECT_EQ(to_revoked.close_reason, CloseReason::kPeerRevoked);
  EXPECT_FALSE(to_server.close_reason);

  const RecordingHandler& retry = client.dial(second_node);
  network.run_for(1s);
  EXPECT_FALSE(retry.connect_time);
  EXPECT_EQ(second_node.accepted.size(), 1U);
}

// The client cannot tell this from a failure of all other nodes. Its status shows the number of sources.
TEST_F(RevocationTest, ClientThatReachesOnlyARevokedNodeHasOneSourceOfRevocations) {
  add_entry(server, sign_state(second_node, CertificateState::kRevoked));
  const RecordingHandler& to_revoked = client.dial(second_node);
  network.run_for(5s);
  EXPECT_EQ(client.credentials.get_revocations().count_sources(), 1);
  client.dial(server);
  network.run_for(1s);
  EXPECT_EQ(client.credentials.get_revocations().count_sources(), 2);
  EXPECT_EQ(to_revoked.close_reason, CloseReason::kPeerRevoked);
}

TEST_F(RevocationTest, RevokedClientCanSendOnlyAFewLastMessagesAndGetsNothing) {
  const RecordingHandler& dialler = connect();
  add_entry(server, sign_state(client, CertificateState::kRevoked));
  network.run_for(1s);
  ASSERT_EQ(dialler.close_reason, CloseReason::kRevoked);
  size_t datagram_count = 0;
  network.filter = [&](const SentDatagram&) { return ++datagram_count > 0; };
  client.endpoint->send_last_message(Buffer{'a'});
  const size_t sent_count = datagram_count;
  network.run_for(1s);
  const RecordingHandler& acceptor = server.accepted.back();
  ASSERT_FALSE(acceptor.last_messages.empty());
  EXPECT_EQ(acceptor.last_messages.front(), "a");
  EXPECT_EQ(datagram_count, sent_count);
  for (int count = 0; count < 100; ++count) client.endpoint->send_last_message(Buffer{'b'});
  network.run_for(1s);
  EXPECT_EQ(acceptor.last_messages.size(), 64U);
  EXPECT_TRUE(acceptor.messages.empty());
}

TEST_F(RevocationTest, RevokedClientsLastMessageIsIgnoredAfterTheTimeout) {
  connect();
  add_entry(server, sign_state(client, CertificateState::kRevoked));
  network.run_for(11s);
  client.endpoint->send_last_message(Buffer{'a'});
  network.run_for(1s);
  EXPECT_TRUE(server.accepted.back().last_messages.empty());
}

TEST_F(RevocationTest, LongListReachesNodesThroughLossAndClientsGetOnlyTheNodesEntries) {
  for (uint64_t index = 0; index < 200; ++index)
    add_entry(server, sign_revocation({.serial = fmt::format("{:016x}", index), .concerns_node = index % 8 == 0}));
  connect();
  second_node.dial(server);
  Random random(1);
  network.filter = [&](const SentDatagram& datagram) {
    EXPECT_LE(datagram.bytes.size(), datagram.get_type() == DatagramType::kControl ? 528U : SIZE_MAX);
    return datagram.get_type() != DatagramType::kControl || random.draw_bits() % 2 == 0;
  };
  EXPECT_TRUE(network.run_until([&] { return get_list(second_node).get_size() == 200; }));
  EXPECT_EQ(get_list(client).get_size(), 25U);
}

TEST_F(RevocationTest, NothingIsSentOnceBothEndsAreUpToDate) {
  add_entry(server, sign_state(second_node, CertificateState::kRevoked));
  const RecordingHandler& dialler = connect();
  network.run_for(1s);
  EXPECT_TRUE(dialler.connection->has_delivered_revocations());
  EXPECT_TRUE(server.accepted.back().connection->has_delivered_revocations());
  const size_t datagram_count = network.history.size();
  network.run_for(10s);
  EXPECT_EQ(network.history.size(), datagram_count);
}

TEST_F(RevocationTest, SuspensionEndsWithAResumptionAndCannotBeReplayed) {
  const RecordingHandler& first = connect();
  const Revocation suspension = sign_state(client, CertificateState::kSuspended, 1);
  add_entry(server, suspension);
  network.run_for(1s);
  EXPECT_EQ(first.close_reason, CloseReason::kRevoked);

  add_entry(server, sign_state(client, CertificateState::kResumed, 2));
  add_entry(second_node, suspension);
  second_node.dial(server);
  network.run_for(1s);
  const RecordingHandler& to_server = client.dial(server);
  const RecordingHandler& to_second_node = client.dial(second_node);
  network.run_for(1s);
  EXPECT_TRUE(to_server.connect_time && !to_server.close_reason);
  EXPECT_TRUE(to_second_node.connect_time && !to_second_node.close_reason);
}

TEST_F(RevocationTest, ResumptionDoesNotUndoARevocationInEitherOrder) {
  const std::array entries{sign_state(client, CertificateState::kRevoked, 1),
                           sign_state(client, CertificateState::kResumed, 2)};
  for (size_t index = 0; index < entries.size(); ++index) {
    add_entry(server, entries[index]);
    add_entry(second_node, entries[1 - index]);
  }
  EXPECT_TRUE(get_list(server).is_denied(entries[0].serial));
  EXPECT_TRUE(get_list(second_node).is_denied(entries[0].serial));
}

TEST_F(RevocationTest, AlteredOrForeignEntryIsRejected) {
  const Revocation valid = sign_state(client, CertificateState::kSuspended);
  std::vector<Revocation> entries(6, valid);
  entries[5].name = "server";
  entries[0].serial = server.credentials.get_identity().serial;
  entries[1].state = CertificateState::kRevoked;
  entries[2].concerns_node = true;
  entries[3].version = 1;
  entries[4] = sign_revocation(valid, Authority::generate());
  for (const Revocation& entry : entries) EXPECT_FALSE(get_list(server).add_entries({&entry, 1}));
  EXPECT_EQ(get_list(server).get_size(), 0U);
}

TEST_F(RevocationTest, NodeCountsAsCheckedOnlyOnceAnotherHasSentItsList) {
  connect();
  EXPECT_FALSE(get_list(client).has_source_other_than("server"));
  client.dial(second_node);
  network.run_for(1s);
  EXPECT_TRUE(get_list(client).has_source_other_than("server"));
}

TEST_F(RevocationTest, TheNewestEntryOfALongListArrivesFirstAndTheRestWithinAFewRoundTrips) {
  for (const Revocation& entry : sign_revocations(1000)) add_entry(server, entry);
  add_entry(server, sign_state(client, CertificateState::kRevoked));
  second_node.dial(server);
  EXPECT_TRUE(network.run_until([&] { return get_list(second_node).is_denied(client.credentials.get_identity()); },
                                7 * network.one_way_delay));
  EXPECT_TRUE(network.run_until([&] { return get_list(second_node).get_size() == 1001; }, 24 * network.one_way_delay));
}

TEST_F(RevocationTest, EqualListsAreNotSentAgain) {
  std::vector<Revocation> entries = sign_revocations(200);
  ASSERT_TRUE(get_list(server).add_entries(entries));
  std::ranges::reverse(entries);
  ASSERT_TRUE(get_list(second_node).add_entries(entries));
  const RecordingHandler& dialler = second_node.dial(server);
  network.run_for(1s);
  EXPECT_TRUE(dialler.connection->has_delivered_revocations());
  EXPECT_LT(std::ranges::count(network.history, DatagramType::kControl, &SentDatagram::get_type), 60);
}

TEST_F(RevocationTest, AnEntryOfANameRefusesOnlyTheCertificatesIssuedUpToItEvenWithATicket) {
  Identity identity = make_client_identity("client");
  identity.issue_time = kTestStartWallTime + 1s;
  TestEndpoint successor(network, {make_test_address(6)}, issue_credentials(identity));
  successor.restart();  // For other connection IDs than those of `client`.
  for (TestEndpoint* dialler : {&client, &successor}) dialler->dial(server);
  network.run_for(1s);
  add_entry(server, sign_revocation({.version = to_version(kTestStartWallTime), .name = "client"}));
  const RecordingHandler& refused = client.dial(server);
  const RecordingHandler& accepted = successor.dial(server);
  network.run_for(1s);
  EXPECT_EQ(refused.close_reason, CloseReason::kRevoked);
  EXPECT_TRUE(accepted.connect_time && !accepted.close_reason);
  EXPECT_GT(successor.get_counters().resumed_handshakes, 0U);
}

}  // namespace
}  // namespace feedrelay
