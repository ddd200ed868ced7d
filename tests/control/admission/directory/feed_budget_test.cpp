#include <gtest/gtest.h>

#include <set>

#include "tests/control/admission/subscriber_group.h"

namespace feedrelay {
namespace {

// The feeds have 10 Mbit/s, and each rate in these tests has room for four.
constexpr DataRate kNarrowRate = DataRate::from_mbps(55);

void add_remote_venue(FakeRegion& region, const std::function<void(NetworkConfig&)>& limit_rates) {
  region.change_config([&](NetworkConfig& config) {
    const std::vector addresses{SocketAddress::from_ipv4(0x7f000001, 1), SocketAddress::from_ipv4(0x7f000002, 1)};
    config.nodes.push_back({"remote-gateway", Role::kGateway, "remote", "", addresses});
    config.nodes.push_back({"remote-ingest", Role::kIngest, "remote", "venue", addresses});
    limit_rates(config);
  });
  region.run_for(4s);
}

void limit_paths(NetworkConfig& config) { config.path_rates = {kNarrowRate * 0.5, kNarrowRate * 0.5}; }

void set_uplink_rates(NetworkConfig& config, std::string_view name_prefix, DataRate rate) {
  for (NodeConfig& node : config.nodes) {
    if (node.name.starts_with(name_prefix)) node.uplink_rate = rate;
  }
}

SubscriberGroup request_feeds(FakeRegion& region, size_t feed_count, Duration interval, uint32_t priority = 0) {
  SubscriberGroup group;
  while (group.size() < feed_count) {
    const Grant grant{.subscribe_feeds = {"*"}, .priority = priority};
    group.push_back(&region.add_subscriber("feed-" + std::to_string(group.size()), grant));
    region.run_for(interval);
  }
  region.run_for(2s);
  return group;
}

TEST(FeedBudget, RefusesFeedsThatAnEarlierTierCannotCarry) {
  const std::vector<std::function<void(NetworkConfig&)>> limits{
      limit_paths, [](NetworkConfig& config) { set_uplink_rates(config, "remote-gateway", kNarrowRate); },
      [](NetworkConfig& config) { set_uplink_rates(config, "remote-ingest", kNarrowRate); },
      [](NetworkConfig& config) { set_uplink_rates(config, "gateway", kNarrowRate); }};
  for (const auto& limit_rates : limits) {
    for (const Duration interval : {0ms, 500ms}) {
      FakeRegion region({});
      add_remote_venue(region, limit_rates);
      const SubscriberGroup group = request_feeds(region, 8, interval);
      EXPECT_EQ(count_accepted(group), 4);
      for (const FakeHost* subscriber : group)
        EXPECT_TRUE(subscriber->is_accepted() || has_reported(*subscriber, "uplink_saturated"));
    }
  }
}

TEST(FeedBudget, APathWithoutARateIsUnlimited) {
  FakeRegion region({});
  add_remote_venue(region, [](NetworkConfig& config) { config.path_rates = {kNarrowRate}; });
  EXPECT_EQ(count_accepted(request_feeds(region, 8, 0s)), 8);
}

TEST(FeedBudget, ARefusedHigherPriorityDoesNotBlockTheFeedsThatFlow) {
  FakeRegion region({});
  add_remote_venue(region, limit_paths);
  EXPECT_EQ(count_accepted(request_feeds(region, 5, 500ms, 9)), 4);
  EXPECT_EQ(count_accepted(add_group(region, 10)), 10);
}

TEST(FeedBudget, TheLastSubscriberOfAFeedFreesItsShare) {
  FakeRegion region({});
  add_remote_venue(region, limit_paths);
  const SubscriberGroup group = request_feeds(region, 5, 500ms);
  EXPECT_FALSE(group.back()->is_accepted());
  region.remove_subscriber(*group.front());
  region.run_for(7s);
  EXPECT_TRUE(group.back()->is_accepted());
}

TEST(FeedBudget, FailuresOfEdgesAndGatewaysFreeNoShare) {
  FakeRegion region({});
  add_remote_venue(region, limit_paths);
  const SubscriberGroup group = request_feeds(region, 8, 500ms);
  region.kill_host(*group.front()->find_pulled_edge());
  region.run_for(7s);
  for (size_t index = 0; index < 2; ++index) {
    region.kill_host(region.get_gateway(index));
    region.start_node(region.get_gateway(index));
  }
  region.run_for(10s);
  EXPECT_EQ(count_accepted(group), 4);
  EXPECT_EQ(count_served(group), 4);
}

TEST(FeedBudget, FullGatewaysOpenNoFurtherCopy) {
  FakeRegion region({});
  add_remote_venue(region, [](NetworkConfig& config) { set_uplink_rates(config, "gateway", kNarrowRate); });
  const SubscriberGroup first = request_feeds(region, 4, 500ms);
  const SubscriberGroup newcomers = add_group(region, 60);
  EXPECT_EQ(count_accepted(newcomers), 60);
  for (const FakeHost* subscriber : newcomers)
    EXPECT_EQ(subscriber->find_pulled_edge(), first.front()->find_pulled_edge());
}

}  // namespace
}  // namespace feedrelay
