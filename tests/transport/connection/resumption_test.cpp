#include "transport/connection/resumption.h"

#include <gtest/gtest.h>

#include "tests/support/test_endpoint.h"
#include "tests/support/test_revocation.h"
#include "transport/connection/handshake_acceptor.h"

namespace feedrelay {
namespace {

// The client holds its gateway's tickets for both edges. A round trip takes 40 ms.
class ResumptionTest : public testing::Test {
 protected:
  ResumptionTest() {
    gateway.delegated_keys = std::make_shared<DelegatedKeys>();
    gateway.restart();
    for (TestEndpoint* node : {&edge, &other_edge}) {
      node->delegates_resumption = true;
      node->restart();
      node->dial(gateway);
    }
    network.run_for(1s);
    fetch_tickets(client);
  }

  void fetch_tickets(TestEndpoint& dialler, bool accepts_delegated_tickets = true) {
    DialOptions options = TestEndpoint::make_dial_options(gateway);
    options.accepts_delegated_tickets = accepts_delegated_tickets;
    dialler.dial(options);
    network.run_for(200ms);
    gateway.accepted.back().connection->send_tickets(std::vector<std::string>{"edge", "unknown", "other-edge"});
    network.run_for(200ms);
  }
  // Connects, and returns whether the handshake was resumed.
  bool connect_resumed(TestEndpoint& dialler, TestEndpoint& node) {
    const uint64_t completed_count = node.get_counters().completed_handshakes;
    const uint64_t resumed_count = node.get_counters().resumed_handshakes;
    dialler.dial(node);
    network.run_for(1s);
    EXPECT_EQ(node.get_counters().completed_handshakes, completed_count + 1);
    return node.get_counters().resumed_handshakes > resumed_count;
  }
  void revoke_at(TestEndpoint& endpoint, const TestEndpoint& revoked) {
    endpoint.endpoint->set_revoked_serials(network.get_time(), {revoked.credentials.get_identity().serial});
  }
  static void revoke_node_name(const Credentials& credentials, const std::string& name) {
    const Revocation entry =
        sign_revocation({.concerns_node = true, .version = to_version(kTestStartWallTime), .name = name});
    ASSERT_TRUE(credentials.get_revocations().add_entries({&entry, 1}));
  }

  TestNetwork network;
  const Grant grant{.subscribe_feeds = {"match-*"}, .priority = 3, .region = "eu", .not_before = kTestStartWallTime};
  TestEndpoint client{network, {make_test_address(1)}, issue_credentials(make_client_identity("client", grant))};
  TestEndpoint gateway{network, {make_test_address(2)}, issue_credentials(make_node_identity("gateway"))};
  TestEndpoint edge{network, {make_test_address(3)}, issue_credentials(make_node_identity("edge"))};
  TestEndpoint other_edge{network, {make_test_address(4)}, issue_credentials(make_node_identity("other-edge"))};
};

TEST_F(ResumptionTest, ConnectsToAnUnmetEdgeInOneRoundTripWithBothIdentities) {
  const Instant start_time = network.get_time();
  RecordingHandler& dialler = client.dial(edge);
  dialler.connect_action = [&] { dialler.send_text("request"); };
  network.run_for(60ms);
  EXPECT_EQ(dialler.reachable_count, 1);
  EXPECT_EQ(dialler.connect_time, start_time + 40ms);
  EXPECT_EQ(dialler.connection->get_peer().serial, edge.credentials.get_identity().serial);
  ASSERT_EQ(edge.accepted.size(), 1);
  EXPECT_EQ(edge.accepted[0].messages, std::vector<std::string>{"request"});
  const Identity& peer = edge.accepted[0].connection->get_peer();
  EXPECT_EQ(peer.serial, client.credentials.get_identity().serial);
  EXPECT_EQ(peer.grant.subscribe_feeds, grant.subscribe_feeds);
  EXPECT_EQ(peer.grant.region, "eu");
  EXPECT_EQ(peer.grant.not_before, kTestStartWallTime);
}

TEST_F(ResumptionTest, TicketsOutliveARestartOfTheAcceptor) {
  edge.restart();
  gateway.restart();
  EXPECT_TRUE(connect_resumed(client, edge));
  EXPECT_TRUE(connect_resumed(client, gateway));
}

TEST_F(ResumptionTest, FallsBackToCertificatesAfterANewKeyOrTheTicketsExpiry) {
  edge.credentials = issue_credentials(make_node_identity("edge"));
  edge.restart();
  EXPECT_FALSE(connect_resumed(client, edge));
  EXPECT_TRUE(connect_resumed(client, edge));
  network.run_for(24h);
  EXPECT_FALSE(connect_resumed(client, other_edge));
}

TEST_F(ResumptionTest, AnEdgeCannotPoseAsAnother) {
  DialOptions options = TestEndpoint::make_dial_options(other_edge);
  options.peer_name = "edge";
  const RecordingHandler& dialler = client.dial(options);
  network.run_for(1s);
  EXPECT_EQ(dialler.close_reason, CloseReason::kUntrusted);
}

TEST_F(ResumptionTest, DelegatedTicketsNeedTheDiallersConsentAndNeverProveANode) {
  client.restart();
  fetch_tickets(client, false);
  EXPECT_FALSE(connect_resumed(client, edge));
  fetch_tickets(other_edge);
  EXPECT_FALSE(connect_resumed(other_edge, edge));
}

TEST_F(ResumptionTest, RefusesARevokedClientAndARevokedEdge) {
  revoke_at(edge, client);
  revoke_at(client, other_edge);
  const RecordingHandler& refused = client.dial(edge);
  const RecordingHandler& refusing = client.dial(other_edge);
  network.run_for(1s);
  EXPECT_EQ(refused.close_reason, CloseReason::kRevoked);
  EXPECT_EQ(refusing.close_reason, CloseReason::kPeerRevoked);
  EXPECT_TRUE(edge.accepted.empty() && other_edge.accepted.empty());
}

TEST_F(ResumptionTest, RefusesAClientWhoseCertificateHasExpiredSinceTheTicket) {
  client.credentials = issue_credentials({.name = "client", .expiry = kTestStartWallTime + 1h});
  Environment environment = make_environment(client.host, client.credentials, 9);
  environment.start_wall_time -= 2h;
  client.endpoint.emplace(environment);
  fetch_tickets(client);
  network.run_for(1h);
  const RecordingHandler& dialler = client.dial(edge);
  network.run_for(80ms);
  EXPECT_EQ(dialler.close_reason, CloseReason::kExpired);
  EXPECT_TRUE(edge.accepted.empty());
}

TEST_F(ResumptionTest, RevokingTheGatewayEndsItsTicketsAndTheirConnections) {
  const RecordingHandler& dialler = client.dial(edge);
  network.run_for(1s);
  revoke_at(edge, gateway);
  revoke_at(client, gateway);
  network.run_for(1s);
  EXPECT_EQ(dialler.close_reason, CloseReason::kIssuerRevoked);
  EXPECT_FALSE(connect_resumed(client, other_edge));

  client.restart();
  fetch_tickets(client);
  EXPECT_FALSE(connect_resumed(client, edge));
}

TEST_F(ResumptionTest, RevokingTheGatewaysNameEndsItsTokens) {
  revoke_node_name(edge.credentials, "gateway");
  EXPECT_FALSE(connect_resumed(client, edge));
}

TEST_F(ResumptionTest, RevokingTheGatewaysNameEndsItsConnectionsWithoutTheClientsCooperation) {
  ASSERT_TRUE(connect_resumed(client, edge));
  network.filter = [](const SentDatagram& sent) { return sent.destination != make_test_address(1); };
  revoke_node_name(edge.credentials, "gateway");
  network.run_for(2s);
  EXPECT_EQ(edge.accepted.at(0).close_reason, CloseReason::kIssuerRevoked);
}

TEST_F(ResumptionTest, RevokingAnotherNameEndsOnlyTheTokensOfUnknownIssuers) {
  revoke_node_name(edge.credentials, "other-gateway");
  EXPECT_TRUE(connect_resumed(client, edge));
  EXPECT_TRUE(edge.credentials.get_revocations().may_deny_node("0123456789abcdef"));
}

TEST_F(ResumptionTest, AFailoverOvertakesTheNewcomersOfASaturatedEdge) {
  for (int report = 0; report < 4; ++report) edge.endpoint->set_utilization(1);
  TestEndpoint newcomer{network, {make_test_address(5)}, issue_credentials(make_client_identity("newcomer"))};
  for (int index = 0; index < 100; ++index) newcomer.dial(edge);
  network.run_for(100ms);
  const Instant start_time = network.get_time();
  DialOptions options = TestEndpoint::make_dial_options(edge);
  const RecordingHandler& join = client.dial(options);
  options.is_failover = true;
  const RecordingHandler& failover = client.dial(options);
  network.run_for(1s);
  EXPECT_EQ(failover.connect_time, start_time + 40ms);
  EXPECT_FALSE(join.connect_time);
}

TEST_F(ResumptionTest, ARepeatedTokenFromOtherAddressesIsLimitedAndNotAmplified) {
  network.history.clear();
  network.filter = [](const SentDatagram& /*sent*/) { return false; };
  client.dial(edge).connection->close();
  SentDatagram hello = network.history.at(0);
  network.history.clear();
  for (uint8_t index = 0; index < 100; ++index) {
    hello.source = make_test_address(9, index);
    hello.bytes[kConnectionIdOffset + 1] = index;
    network.inject_datagram(hello);
  }
  network.run_for(100ms);
  EXPECT_EQ(edge.get_counters().cookie_replies, 100 - HandshakeAcceptor::kMaxTokenUsesPerSecond);
  std::map<SocketAddress, size_t> reply_bytes;
  for (const SentDatagram& sent : network.history) reply_bytes[sent.destination] += sent.bytes.size();
  for (const auto& [address, byte_count] : reply_bytes) EXPECT_LT(byte_count, hello.bytes.size());
}

}  // namespace
}  // namespace feedrelay
