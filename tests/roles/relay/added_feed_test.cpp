// A feed that is missing from one relay's configuration, as after a rejected or missed reload.
#include <gtest/gtest.h>

#include <deque>

#include "roles/publisher/publisher.h"
#include "roles/relay/relay.h"
#include "roles/subscriber/subscriber.h"
#include "tests/support/test_credentials.h"
#include "tests/support/test_network.h"

namespace feedrelay {
namespace {

constexpr Duration kDelay = 2500ms;
// From the subscription to the first packet: before the first pause of SearchBackoff, during it, and during the second.
constexpr std::array kWaitingTimes{1000ms, 5500ms, 14500ms};

// Two regions and a subscriber of "feed". The nodes whose names begin with `stale_prefix` start without that feed.
class AddedFeedNetwork final : private SubscriberListener {
 public:
  explicit AddedFeedNetwork(std::string_view stale_prefix) {
    network_.one_way_delay = 2ms;
    const auto stale_config = std::make_shared<NetworkConfig>(*config_);
    stale_config->feeds.clear();
    for (const NodeConfig& node : config_->nodes) {
      TestNetwork::Host& host = network_.add_host(node.addresses);
      Relay& relay = relays_.emplace_back(std::vector{create_environment(host, make_node_identity(node.name))},
                                          node.name.starts_with(stale_prefix) ? stale_config : config_, nullptr);
      host.node = &relay.get_worker(0);
    }
    run_for(4s);
    TestNetwork::Host& host = network_.add_host({make_test_address(10)});
    host.node = &subscriber_.emplace(create_client_environment(host),
                                     SubscriberOptions{"feed", {get_contact("west-0"), get_contact("west-1")}},
                                     static_cast<SubscriberListener&>(*this));
  }

  void run_for(Duration duration) {
    network_.run_for(duration);
    network_.history.clear();
  }
  void reload_relays() {
    for (Relay& relay : relays_) relay.set_config(network_.get_time(), config_);
  }
  // Starts the publisher, and returns after the last slot.
  void publish_packets(size_t packet_count) {
    TestNetwork::Host& host = network_.add_host({make_test_address(11)});
    host.node = &publisher_.emplace(
        create_client_environment(host),
        PublisherOptions{.feed = "feed", .ingests = {get_contact("ingest-0"), get_contact("ingest-1")}});
    run_for(100ms);
    const std::array<uint8_t, 188> payload{};
    for (size_t index = 0; index < packet_count; ++index) {
      const Instant now = network_.get_time();
      ASSERT_TRUE(publisher_->add_input(now, {now, payload, index % 50 == 0, true}));
      run_for(20ms);
    }
    run_for(kDelay);
  }
  NodeStatus get_edge_status() const { return relays_.back().get_status(network_.get_time(), 0); }
  size_t get_released_count() const { return released_count_; }

 private:
  NodeContact get_contact(const std::string& name) const { return {name, config_->find_node(name)->addresses}; }
  Environment create_environment(TestNetwork::Host& host, const Identity& identity) {
    Environment environment = make_environment(host, issue_credentials(identity), ++host_count_);
    environment.start_wall_time += network_.get_time() - environment.start_time;
    environment.start_time = network_.get_time();
    return environment;
  }
  Environment create_client_environment(TestNetwork::Host& host) {
    Identity client = make_client_identity("client");
    client.grant.publish_feeds = client.grant.subscribe_feeds = {"*"};
    return create_environment(host, client);
  }
  void on_release(Instant /*now*/, Instant /*deadline*/, std::span<const Packet* const> packets,
                  const MediaKey& /*key*/) override {
    released_count_ += packets.size();
  }
  void on_gap(Instant /*now*/, EpochId /*epoch*/, SequenceRange /*range*/) override {}
  void on_epoch_changed(Instant /*now*/, EpochId /*epoch*/) override {}
  void on_signal_changed(Instant /*now*/, bool /*has_signal*/) override {}
  void on_verdict(Instant /*now*/, const Verdict& /*verdict*/) override {}

  const std::shared_ptr<const NetworkConfig> config_ = std::make_shared<const NetworkConfig>(
      NetworkConfig{.delay = kDelay,
                    .nodes = {{"ingest-0", Role::kIngest, "east", "venue", {make_test_address(1)}},
                              {"ingest-1", Role::kIngest, "east", "venue", {make_test_address(2)}},
                              {"east-0", Role::kGateway, "east", "", {make_test_address(3)}},
                              {"east-1", Role::kGateway, "east", "", {make_test_address(4)}},
                              {"west-0", Role::kGateway, "west", "", {make_test_address(5)}},
                              {"west-1", Role::kGateway, "west", "", {make_test_address(6)}},
                              {"edge", Role::kEdge, "west", "", {make_test_address(7)}}},
                    .feeds = {{"feed", "venue", DataRate::from_mbps(1)}}});
  TestNetwork network_;
  std::deque<Relay> relays_;
  std::optional<Subscriber> subscriber_;
  std::optional<Publisher> publisher_;
  uint64_t host_count_ = 0;
  size_t released_count_ = 0;
};

class AddedFeedTest : public testing::TestWithParam<std::string> {};

TEST_P(AddedFeedTest, AWaitingSubscriberGetsEveryPacketThroughTheSiblingOfARelayThatLacksTheFeed) {
  for (const Duration waiting_time : kWaitingTimes) {
    AddedFeedNetwork network(GetParam());
    network.run_for(waiting_time);
    network.publish_packets(200);
    EXPECT_EQ(network.get_released_count(), 200) << "waiting_time: " << to_seconds(waiting_time) << " s";
  }
}

TEST_P(AddedFeedTest, TheLinksOfTheEdgeStayHealthyWhileTheFeedIsOffAir) {
  AddedFeedNetwork network(GetParam());
  network.run_for(1s);
  for (int step = 0; step < 700; ++step) {
    network.run_for(20ms);
    for (const LinkStatus& link : network.get_edge_status().links)
      ASSERT_TRUE(link.is_healthy) << link.peer << ", step " << step;
  }
}

INSTANTIATE_TEST_SUITE_P(StaleNodes, AddedFeedTest,
                         testing::Values("east-0", "east-1", "ingest-0", "ingest-1", "west-0", "west-1"));

TEST(LateReloadTest, GatewaysServeTheWaitingPullsOfAnAddedFeed) {
  for (const Duration waiting_time : kWaitingTimes) {
    AddedFeedNetwork network("east");
    network.run_for(waiting_time);
    network.reload_relays();
    network.publish_packets(200);
    EXPECT_EQ(network.get_released_count(), 200) << "waiting_time: " << to_seconds(waiting_time) << " s";
  }
}

}  // namespace
}  // namespace feedrelay
