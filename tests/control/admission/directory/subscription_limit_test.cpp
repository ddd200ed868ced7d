// A grant's max_subscriptions while edges and gateways fail.
#include <gtest/gtest.h>

#include "tests/control/admission/subscriber_group.h"

namespace feedrelay {
namespace {

FakeHost& add_limited_subscriber(FakeRegion& region, uint32_t limit = 1) {
  return region.add_subscriber("feed-0", {.subscribe_feeds = {"*"}, .max_subscriptions = limit}, "limited");
}

void restart_node(FakeRegion& region, FakeHost& node) {
  region.kill_host(node);
  region.start_node(node);
}

TEST(SubscriptionLimit, SuspendsAReplacedSubscriberWhoseEdgeHasRestarted) {
  FakeRegion region({});
  FakeHost& replaced = add_limited_subscriber(region);
  region.run_for(5s);
  replaced.is_cut = true;
  restart_node(region, *replaced.find_pulled_edge());
  region.run_for(12s);
  const FakeHost& successor = add_limited_subscriber(region);
  region.run_for(2s);
  replaced.is_cut = false;
  region.run_for(5s);
  EXPECT_FALSE(replaced.is_served());
  EXPECT_EQ(replaced.get_suspension_reason(), "subscription_limit");
  EXPECT_LT(successor.longest_outage, 50ms);
}

// The first gateway still hears 90% of the edges, and stays their coordinator.
TEST(SubscriptionLimit, HoldsWhileTheCoordinatorDoesNotHearTheHoldersEdge) {
  FakeRegion region({.edge_count = 10});
  const FakeHost& first = add_limited_subscriber(region);
  region.run_for(5s);
  first.find_pulled_edge()->unreachable_hosts = {&region.get_gateway(0)};
  region.run_for(8s);
  for (int index = 0; index < 4; ++index) add_limited_subscriber(region);
  region.run_for(30s);
  EXPECT_EQ(region.count_accepted(), 1);
  EXPECT_LT(first.longest_outage, 50ms);
}

TEST(SubscriptionLimit, SuspendsAReplacedSubscriberWhoseCoordinatorDoesNotHearTheSuccessor) {
  FakeRegion region({.edge_count = 10});
  FakeHost& replaced = add_limited_subscriber(region);
  region.run_for(5s);
  replaced.is_cut = true;
  region.run_for(12s);
  const FakeHost& successor = add_limited_subscriber(region);
  region.run_for(2s);
  successor.find_pulled_edge()->unreachable_hosts = {&region.get_gateway(0), &replaced};
  region.run_for(8s);
  replaced.is_cut = false;
  region.run_for(10s);
  EXPECT_FALSE(replaced.is_served());
  EXPECT_EQ(replaced.get_suspension_reason(), "subscription_limit");
  EXPECT_LT(successor.longest_outage, 50ms);
}

TEST(SubscriptionLimit, SuspendedSubscriberAsksOneEdgeAFewTimesASecond) {
  FakeRegion region({});
  FakeHost& replaced = add_limited_subscriber(region);
  region.run_for(5s);
  add_limited_subscriber(region);
  cut_group(region, {&replaced}, 20s);
  region.run_for(5s);
  ASSERT_EQ(replaced.get_suspension_reason(), "subscription_limit");
  const auto count_denials = [&] {
    uint64_t count = 0;
    for (size_t index = 0; index < 4; ++index)
      count += region.get_edge(index).get_status().refusals["subscription_limit"];
    return count;
  };
  const uint64_t denial_count = count_denials();
  region.run_for(10s);
  EXPECT_LT(count_denials() - denial_count, 50);
}

TEST(SubscriptionLimit, HoldsThroughAnOutageOfAllGateways) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    FakeRegion region({.seed = seed});
    const FakeHost& running = add_limited_subscriber(region);
    region.run_for(2s);
    for (int index = 0; index < 6; ++index) add_limited_subscriber(region);
    for (size_t index = 0; index < 2; ++index) region.kill_host(region.get_gateway(index));
    region.run_for(6s);
    // The edge of the running subscription is the last to reconnect.
    running.find_pulled_edge()->unreachable_hosts = {&region.get_gateway(0), &region.get_gateway(1)};
    for (size_t index = 0; index < 2; ++index) region.start_node(region.get_gateway(index));
    region.run_for(2s);
    running.find_pulled_edge()->unreachable_hosts.clear();
    region.run_for(10s);
    EXPECT_EQ(region.count_accepted(), 1) << "seed " << seed;
  }
}

TEST(SubscriptionLimit, AuditSuspendsASubscriptionThatWasAdmittedWhileAnEdgeWasCutOff) {
  FakeRegion region({});
  const FakeHost& first = add_limited_subscriber(region);
  region.run_for(5s);
  FakeHost& edge = *first.find_pulled_edge();
  edge.unreachable_hosts = {&region.get_gateway(0), &region.get_gateway(1)};
  region.run_for(5s);
  const FakeHost& second = add_limited_subscriber(region);
  region.run_for(2s);
  ASSERT_TRUE(second.is_served());
  edge.unreachable_hosts.clear();
  region.run_for(3s);
  EXPECT_LT(first.longest_outage, 50ms);
  EXPECT_FALSE(second.is_served());
  EXPECT_EQ(second.get_suspension_reason(), "subscription_limit");
}

TEST(SubscriptionLimit, SubscriptionThatHasFailedOverCountsOnce) {
  FakeRegion region({});
  const FakeHost& first = add_limited_subscriber(region, 2);
  region.run_for(5s);
  region.kill_host(*first.find_pulled_edge());
  region.run_for(1s);
  const FakeHost& second = add_limited_subscriber(region, 2);
  region.run_for(1s);
  EXPECT_TRUE(second.is_accepted());
  EXPECT_FALSE(has_reported(second, "subscription_limit"));
}

TEST(SubscriptionLimit, ClaimAtACrashedEdgeDoesNotCountAgainstALaterSubscription) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    FakeRegion region({.edge_count = 2, .uplink_mbps = 100, .seed = seed});
    FakeHost& first = add_limited_subscriber(region);
    region.run_for(5s);
    restart_node(region, *first.find_pulled_edge());
    region.run_for(6s);
    region.remove_subscriber(first);
    region.run_for(1s);
    FakeHost& second = add_limited_subscriber(region);
    add_group(region, 9);
    cut_group(region, {&second}, 12s);
    region.run_for(5s);
    EXPECT_TRUE(second.is_served()) << "seed " << seed;
    EXPECT_EQ(second.get_suspension_reason(), "");
  }
}

TEST(SubscriptionLimit, ReplacedSubscriberThatReturnsFirstAfterARestartOfAllEdgesYieldsToItsReplacement) {
  FakeRegion region({});
  FakeHost& replaced = add_limited_subscriber(region);
  region.run_for(5s);
  replaced.is_cut = true;
  region.run_for(12s);
  FakeHost& successor = add_limited_subscriber(region);
  region.run_for(2s);
  ASSERT_TRUE(successor.is_served());
  for (size_t index = 0; index < 4; ++index) restart_node(region, region.get_edge(index));
  replaced.is_cut = false;
  cut_group(region, {&successor}, 4s);
  region.run_for(5s);
  EXPECT_TRUE(successor.is_served());
  EXPECT_EQ(replaced.get_suspension_reason(), "subscription_limit");
}

}  // namespace
}  // namespace feedrelay
