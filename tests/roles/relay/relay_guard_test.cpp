// A relay with a client that is authenticated, but does not follow the protocol.
#include <gtest/gtest.h>

#include "control/admission/protocol/admission_messages.h"
#include "roles/protocol/publish_messages.h"
#include "roles/relay/relay.h"
#include "tests/support/test_endpoint.h"

namespace feedrelay {
namespace {

class RelayGuardTest : public testing::Test {
 protected:
  void connect_to(Role role) {
    const SocketAddress address = make_test_address(2);
    const auto config =
        std::make_shared<const NetworkConfig>(NetworkConfig{.nodes = {{"relay", role, "region", "venue", {address}}},
                                                            .feeds = {{"feed", "venue", DataRate::from_mbps(1)}}});
    TestNetwork::Host& host = network_.add_host({address});
    relay_.emplace(std::vector{make_environment(host, issue_credentials(make_node_identity("relay")))}, config,
                   nullptr);
    host.node = &relay_->get_worker(0);
    handler_ = &client_.dial(DialOptions{.peer_name = "relay", .routes = {{.remote = address}}});
    network_.run_for(1s);
    ASSERT_TRUE(handler_->connect_time);
  }
  void send_messages(const Buffer& message, size_t count) {
    for (size_t index = 0; index < count; ++index) handler_->connection->send_message(0, message);
    network_.run_for(100ms);
  }
  uint64_t count_invalid_messages() const { return relay_->get_status(network_.get_time(), 0).invalid_messages; }

  TestNetwork network_;
  TestEndpoint client_{network_, {make_test_address(1)}, issue_credentials(make_client_identity("client"))};
  std::optional<Relay> relay_;
  RecordingHandler* handler_ = nullptr;
};

TEST_F(RelayGuardTest, EdgeDropsAndCountsClaimsBeyondTheRateLimit) {
  connect_to(Role::kEdge);
  send_messages(encode_message(Claim{.feed = "feed"}), 1000);
  EXPECT_EQ(handler_->messages.size(), 100);
  EXPECT_EQ(count_invalid_messages(), 900);
}

TEST_F(RelayGuardTest, IngestCountsTheInvalidMessagesOfAPublisher) {
  connect_to(Role::kIngest);
  send_messages(encode_message(PublishRequest{"feed", EpochId{1}}), 1);
  EXPECT_EQ(count_invalid_messages(), 0);
  send_messages(encode_message(LinkProgress{.send_time = kLongAgo}), 3);
  EXPECT_EQ(count_invalid_messages(), 3);
}

TEST(RelayTest, DisconnectsANodeHalfAMinuteAfterItsRemovalFromTheConfiguration) {
  TestNetwork network;
  const SocketAddress address = make_test_address(2);
  NetworkConfig config{
      .nodes = {{"gateway", Role::kGateway, "region", "", {address}}, {"edge", Role::kEdge, "region"}}};
  TestNetwork::Host& host = network.add_host({address});
  Relay relay({make_environment(host, issue_credentials(make_node_identity("gateway")))},
              std::make_shared<NetworkConfig>(config), nullptr);
  host.node = &relay.get_worker(0);
  TestEndpoint edge(network, {make_test_address(1)}, issue_credentials(make_node_identity("edge")));
  const RecordingHandler& handler = edge.dial(DialOptions{.peer_name = "gateway", .routes = {{.remote = address}}});
  network.run_for(1s);
  config.nodes.pop_back();
  for (int step = 0; step < 5; ++step) {
    ASSERT_FALSE(handler.close_reason) << step;
    relay.set_config(network.get_time(), std::make_shared<NetworkConfig>(config));
    handler.connection->send_message(0, encode_message(LinkReport{}));
    network.run_for(7s);
  }
  EXPECT_EQ(handler.close_reason, CloseReason::kClosedByPeer);
}

TEST(RelayTest, AnIdleEdgeConnectsToAGatewayThatStartsAfterItsDialHasTimedOut) {
  TestNetwork network;
  const auto config = std::make_shared<const NetworkConfig>(
      NetworkConfig{.nodes = {{"gateway", Role::kGateway, "region", "", {make_test_address(1)}},
                              {"edge", Role::kEdge, "region", "", {make_test_address(2)}}}});
  TestNetwork::Host& gateway_host = network.add_host({make_test_address(1)});
  TestNetwork::Host& edge_host = network.add_host({make_test_address(2)});
  Relay edge({make_environment(edge_host, issue_credentials(make_node_identity("edge")))}, config, nullptr);
  edge_host.node = &edge.get_worker(0);
  uint64_t seed = 1;
  // The edge still has its silent connection after the second outage, and none after the third.
  for (const Duration outage : {17s, 40s, 140s}) {
    network.run_for(outage);
    Relay gateway({make_environment(gateway_host, issue_credentials(make_node_identity("gateway")), ++seed)}, config,
                  nullptr);
    gateway_host.node = &gateway.get_worker(0);
    network.run_for(2s);
    EXPECT_EQ(gateway.get_status(network.get_time(), 0).links.size(), 1) << to_seconds(outage);
    gateway_host.node = nullptr;
  }
}

TEST(RelayTest, AnswersAQueuedRequestOnThePathsThatItTakes) {
  TestNetwork network;
  const std::vector addresses{make_test_address(2), make_test_address(3)};
  const NetworkConfig config{.nodes = {{"gateway", Role::kGateway, "region", "", addresses}},
                             .feeds = {{"feed", "venue", DataRate::from_mbps(16)}}};
  TestNetwork::Host& host = network.add_host(addresses);
  Relay relay({make_environment(host, issue_credentials(make_node_identity("gateway")))},
              std::make_shared<NetworkConfig>(config), nullptr);
  host.node = &relay.get_worker(0);
  Identity identity = make_client_identity("client");
  identity.grant.subscribe_feeds = {"*"};
  TestEndpoint client(network, {make_test_address(1)}, issue_credentials(identity));
  RecordingHandler& handler =
      client.dial(DialOptions{.peer_name = "gateway", .routes = {{.remote = addresses[0]}, {.remote = addresses[1]}}});
  network.run_for(1s);
  const auto count_replies = [&](std::initializer_list<size_t> path_indexes) {
    handler.messages.clear();
    for (const size_t index : path_indexes)
      handler.connection->send_message(index, encode_message(PlacementRequest{.sequence = 1, .feed = "feed"}));
    network.run_for(500ms);
    return handler.messages.size();
  };
  count_replies({0, 1});
  EXPECT_EQ(count_replies({0, 1}), 2);
  EXPECT_EQ(count_replies({1}), 1);
  EXPECT_EQ(count_replies({0, 1}), 2);
}

TEST(RelayTest, LiftsThePathRatesThatAReloadHasRemoved) {
  TestNetwork network;
  const SocketAddress address = make_test_address(2);
  NetworkConfig config{.nodes = {{"gateway", Role::kGateway, "region", "", {address}},
                                 {"remote", Role::kGateway, "other", "", {make_test_address(1)}}},
                       .feeds = {{"feed", "venue", DataRate::from_mbps(16)}}};
  config.path_rates = {DataRate::from_mbps(4)};
  TestNetwork::Host& host = network.add_host({address});
  Relay relay({make_environment(host, issue_credentials(make_node_identity("gateway")))},
              std::make_shared<NetworkConfig>(config), nullptr);
  host.node = &relay.get_worker(0);
  TestEndpoint remote(network, {make_test_address(1)}, issue_credentials(make_node_identity("remote")));
  const RecordingHandler& handler = remote.dial(DialOptions{.peer_name = "gateway", .routes = {{.remote = address}}});
  network.run_for(1s);
  // Returns whether the gateway then calls the link narrow.
  const auto pull_feed = [&] {
    LinkProgress last;
    for (int step = 0; step < 20; ++step) {
      LinkReport report{.send_time = network.get_time(), .entries = {{.feed = "feed", .mode = PullMode::kLive}}};
      if (step > 0) report.echo = Echo{last.send_time, last.send_time};
      handler.connection->send_message(0, encode_message(report));
      network.run_for(100ms);
      for (const auto& message : handler.messages)
        last = decode_message<LinkProgress>(Buffer(message.begin(), message.end())).value_or(last);
    }
    return last.is_narrow;
  };
  EXPECT_TRUE(pull_feed());
  config.path_rates.clear();
  relay.set_config(network.get_time(), std::make_shared<NetworkConfig>(config));
  EXPECT_FALSE(pull_feed());
}

}  // namespace
}  // namespace feedrelay
