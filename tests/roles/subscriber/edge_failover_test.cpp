// A subscriber leaves an edge of which only one line fails: that to the gateway, or that to the subscriber.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "roles/publisher/publisher.h"
#include "roles/relay/relay.h"
#include "roles/subscriber/subscriber.h"
#include "tests/support/test_credentials.h"
#include "tests/support/test_network.h"

namespace feedrelay {
namespace {

constexpr Duration kPacketInterval = 20ms;
// The last byte of each host's address. The edges follow kFirstEdgeHost.
enum HostNumber : uint8_t { kPublisherHost = 1, kSubscriberHost, kIngestHost, kGatewayHost, kFirstEdgeHost };

class FailoverRegion : private SubscriberListener {
 public:
  explicit FailoverRegion(uint8_t edge_count, int seed = 0) : seed_(seed) {
    NetworkConfig config{.delay = 2500ms,
                         .nodes = {{"ingest", Role::kIngest, "region", "venue", {make_test_address(kIngestHost)}},
                                   {"gateway", Role::kGateway, "region", "", {make_test_address(kGatewayHost)}}},
                         .feeds = {{"feed", "venue", DataRate::from_mbps(1)}}};
    for (uint8_t index = 0; index < edge_count; ++index) {
      config.nodes.push_back(
          {fmt::format("edge-{}", index), Role::kEdge, "region", "", {make_test_address(kFirstEdgeHost + index)}});
    }
    config_ = std::make_shared<const NetworkConfig>(config);
    for (const NodeConfig& node : config.nodes) {
      TestNetwork::Host& host = network.add_host(node.addresses);
      relay_hosts[node.name] = &host;
      const Environment environment = create_environment(host, make_node_identity(node.name));
      host.node = &relays_.emplace_back(std::vector{environment}, config_, nullptr).get_worker(0);
    }
    Identity client = make_client_identity("client");
    client.grant.publish_feeds = client.grant.subscribe_feeds = {"*"};
    TestNetwork::Host& publisher_host = network.add_host({make_test_address(kPublisherHost)});
    publisher_host.node = &publisher_.emplace(create_environment(publisher_host, client),
                                              PublisherOptions{.feed = "feed",
                                                               .ingests = {{"ingest", config.nodes[0].addresses}},
                                                               .on_verdict = [](Instant, const Verdict&) {}});
    TestNetwork::Host& subscriber_host = network.add_host({make_test_address(kSubscriberHost)});
    subscriber_host.node = &subscriber_.emplace(create_environment(subscriber_host, client),
                                                SubscriberOptions{"feed", {{"gateway", config.nodes[1].addresses}}},
                                                static_cast<SubscriberListener&>(*this));
    network.run_for(4s);
    publish_for(4s);
  }

  void publish_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kPacketInterval) {
      const std::array<uint8_t, 1316> payload{static_cast<uint8_t>(published_count++)};
      ASSERT_TRUE(publisher_->add_input(network.get_time(), {network.get_time(), payload, true, true}));
      network.run_for(kPacketInterval);
      for (const SentDatagram& datagram : std::exchange(network.history, {})) {
        if (datagram.destination == make_test_address(kSubscriberHost) && datagram.get_type() == DatagramType::kMedia)
          serving_edge = datagram.source;
      }
    }
  }
  // Drops `loss_percent` of what the gateway sends to the serving edge.
  void impair_gateway_line(int loss_percent) {
    network.filter = [edge = serving_edge, loss_percent, index = 0](const SentDatagram& datagram) mutable {
      const bool is_on_line = datagram.source == make_test_address(kGatewayHost) && datagram.destination == edge;
      return !is_on_line || ++index * 37 % 100 >= loss_percent;
    };
  }
  size_t count_missed_packets() {
    network.run_for(config_->delay + 1s);
    return published_count - released_count_;
  }

  TestNetwork network;
  std::map<std::string, TestNetwork::Host*> relay_hosts;
  SocketAddress serving_edge;  // The source of the subscriber's latest packet.
  size_t published_count = 0;

 private:
  Environment create_environment(TestNetwork::Host& host, const Identity& identity) {
    return make_environment(host, issue_credentials(identity), ++seed_);
  }
  void on_release(Instant /*now*/, Instant /*deadline*/, std::span<const Packet* const> packets,
                  const MediaKey& /*key*/) override {
    released_count_ += packets.size();
  }
  void on_gap(Instant /*now*/, EpochId /*epoch*/, SequenceRange /*range*/) override {}
  void on_epoch_changed(Instant /*now*/, EpochId /*epoch*/) override {}
  void on_signal_changed(Instant /*now*/, bool /*has_signal*/) override {}
  void on_verdict(Instant /*now*/, const Verdict& /*verdict*/) override {}

  uint64_t seed_;
  std::shared_ptr<const NetworkConfig> config_;
  std::deque<Relay> relays_;
  std::optional<Publisher> publisher_;
  std::optional<Subscriber> subscriber_;
  size_t released_count_ = 0;
};

size_t count_misses_beside_late_gateway(int loss_percent) {
  FailoverRegion large_region(32);
  large_region.relay_hosts.at("gateway")->input_wait = 200ms;
  large_region.publish_for(3s);
  large_region.impair_gateway_line(loss_percent);
  large_region.publish_for(6s);
  return large_region.count_missed_packets();
}

TEST(EdgeFailoverTest, ALateGatewayKeepsNoSubscriberAtAnIsolatedEdge) {
  EXPECT_EQ(count_misses_beside_late_gateway(100), 0);
}

TEST(EdgeFailoverTest, ALateGatewayKeepsNoSubscriberAtAnEdgeWithALossyLine) {
  EXPECT_EQ(count_misses_beside_late_gateway(70), 0);
}

TEST(EdgeFailoverTest, ALateGatewayKeepsNoSubscriberAtAnEdgeThatReceivesAlmostNothing) {
  size_t missed_count = 0;
  for (int loss_percent = 85; loss_percent < 95 && missed_count == 0; ++loss_percent)
    missed_count = count_misses_beside_late_gateway(loss_percent);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(missed_count, 0), "missed_count");
}

// All edges have late input for 300 ms in every 1.8 s. The serving edge crashes, and 3.1 s later the
// next one is cut off from the gateway.
size_t count_misses_on_late_edges(int seed) {
  FailoverRegion region(6, seed * 100);
  const auto publish_with_late_edges = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      const bool is_late = (region.network.get_time() - Instant{} + seed * 60ms) % 1800ms < 300ms;
      for (const auto& [name, host] : region.relay_hosts)
        host->input_wait = is_late && name.starts_with("edge") ? 300ms : 0ms;
      region.publish_for(100ms);
    }
  };
  publish_with_late_edges(3s);
  for (const auto& [name, host] : region.relay_hosts) {
    if (host->addresses[0] == region.serving_edge) host->node = nullptr;
  }
  publish_with_late_edges(3100ms);
  region.impair_gateway_line(100);
  publish_with_late_edges(6s);
  return region.count_missed_packets();
}

TEST(EdgeFailoverTest, TwoFaultsOnEdgesThatAreOftenLateCostNoPacket) {
  size_t missed_count = 0;
  for (int seed = 12; seed < 300 && missed_count == 0; ++seed) missed_count = count_misses_on_late_edges(seed);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(missed_count, 0), "missed_count");
}

TEST(EdgeFailoverTest, HeavyJitterOnOneEdgeAfterAnotherCostsNoPacket) {
  for (int seed = 18; seed < 78; ++seed) {
    FailoverRegion region(2, seed * 100);
    Random random(seed);
    for (int index = 0; index < 4; ++index) {
      region.network.filter = [&random, edge = region.serving_edge](SentDatagram& datagram) {
        if (std::set{datagram.source, datagram.destination} == std::set{edge, make_test_address(kSubscriberHost)})
          datagram.delay += random.draw_duration(0s, 1100ms);
        return true;
      };
      region.publish_for(9s);
      region.network.filter = nullptr;
      region.publish_for(12s);
    }
    EXPECT_EQ(region.count_missed_packets(), 0) << seed;
  }
}

}  // namespace
}  // namespace feedrelay
