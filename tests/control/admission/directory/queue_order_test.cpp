#include <gtest/gtest.h>

#include <array>

#include "tests/control/admission/subscriber_group.h"

namespace feedrelay {
namespace {

// Both gateways send their first request to the edge that has room, and the coordinator grants only one.
TEST(QueueOrder, ARequestThatItsEdgeDeniesKeepsItsPosition) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    FakeRegion region({.edge_count = 2, .uplink_mbps = 100, .round_trip = 10ms, .seed = seed});
    const SubscriberGroup existing = add_group(region, 8);
    region.run_for(2s);
    std::array<SubscriberGroup, 2> queues;
    for (size_t index = 0; index < 8; ++index) {
      FakeHost& subscriber = region.add_subscriber("feed-0");
      subscriber.unreachable_hosts = {&region.get_gateway(1 - index % 2)};
      queues.at(index % 2).push_back(&subscriber);
      region.run_for(500ms);
    }
    for (size_t index = 0; index < 6; ++index) {
      region.remove_subscriber(*existing[index]);
      region.run_for(1600ms);
      for (const SubscriberGroup& queue : queues)
        EXPECT_TRUE(std::ranges::is_partitioned(queue, &FakeHost::is_accepted)) << "seed " << seed << ", " << index;
    }
    EXPECT_EQ(count_accepted(queues[0]) + count_accepted(queues[1]), 6);
  }
}

TEST(QueueOrder, ARequestThatCanNeverFitBlocksNoLowerPriority) {
  for (const size_t edge_count : {2U, 4U}) {
    FakeRegion region({.edge_count = edge_count, .uplink_mbps = 25, .bitrate_mbps = 0.5});
    region.change_config([](NetworkConfig& config) { config.feeds[1].bitrate = DataRate::from_mbps(30); });
    region.run_for(4s);
    const FakeHost& oversized = region.add_subscriber("feed-1", {.subscribe_feeds = {"*"}, .priority = 1});
    region.run_for(2s);
    EXPECT_TRUE(has_reported(oversized, "region_full"));
    EXPECT_EQ(count_accepted(add_group(region, 1)), 1);
  }
}

}  // namespace
}  // namespace feedrelay
