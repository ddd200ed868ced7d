// The reasons that a subscriber reports while gateways are down, outdated or partly connected.
#include <gtest/gtest.h>

#include "tests/control/admission/subscriber_group.h"

namespace feedrelay {
namespace {

bool has_exited(const FakeHost& subscriber, const std::string& reason) {
  return !subscriber.verdicts.empty() && subscriber.verdicts.back().second.is_final_refusal() &&
         subscriber.verdicts.back().second.reason == reason;
}

void remove_feeds(FakeRegion& region, FakeHost& node) {
  auto config = std::make_shared<NetworkConfig>(region.get_config());
  config->feeds.clear();
  static_cast<RelayAdmissionService&>(*node.service).set_config(region.get_time(), config);
}

TEST(FinalRefusal, NeedsNoAnswerFromAGatewayThatIsDown) {
  FakeRegion region({.gateway_count = 3, .edge_count = 2});
  const FakeHost& running = region.add_subscriber("feed-0");
  region.run_for(5s);
  region.kill_host(region.get_gateway(1));
  for (FakeHost* node : {&region.get_gateway(0), &region.get_gateway(2), &region.get_edge(0), &region.get_edge(1)}) {
    node->rejection = CloseReason::kRevoked;
    region.close_subscriber_links(*node, CloseReason::kRevoked);
  }
  const FakeHost& started = region.add_subscriber("feed-0");
  region.run_for(10s);
  EXPECT_TRUE(has_exited(running, "certificate_revoked"));
  EXPECT_TRUE(has_exited(started, "certificate_revoked"));
  EXPECT_FALSE(has_reported(started, "gateway_unreachable"));
}

TEST(FinalRefusal, OfOneOutdatedGatewayEndsNoSubscriber) {
  FakeRegion region({.edge_count = 2});
  remove_feeds(region, region.get_gateway(0));
  const SubscriberGroup group = add_group(region, 8);
  region.run_for(2s);
  EXPECT_EQ(count_served(group), 8);
  for (const bool is_other_gateway_down : {false, true}) {
    if (is_other_gateway_down) region.kill_host(region.get_gateway(1));
    cut_group(region, {&region.get_edge(0), &region.get_edge(1)}, 10s);
    region.run_for(3s);
    EXPECT_EQ(count_accepted(group), 8);
    EXPECT_EQ(count_served(group), 8);
  }
}

TEST(FinalRefusal, IsNotConfirmedByAnOutageOfTheSubscribersLink) {
  // Some of these outages start after the first refusal.
  for (Duration outage_start = 0ms; outage_start <= 200ms; outage_start += 25ms) {
    FakeRegion region({.edge_count = 2});
    remove_feeds(region, region.get_gateway(0));
    region.run_for(5s);
    std::vector<FakeHost*> subscribers(8);
    for (FakeHost*& subscriber : subscribers) subscriber = &region.add_subscriber("feed-0");
    region.run_for(outage_start);
    for (FakeHost* subscriber : subscribers)
      subscriber->unreachable_hosts = {&region.get_gateway(0), &region.get_gateway(1)};
    region.run_for(5s);
    for (FakeHost* subscriber : subscribers) subscriber->unreachable_hosts = {&region.get_gateway(1)};
    region.run_for(700ms);
    for (FakeHost* subscriber : subscribers) subscriber->unreachable_hosts.clear();
    region.run_for(10s);
    EXPECT_EQ(std::ranges::count_if(subscribers, &FakeHost::is_accepted), 8) << outage_start / 1ms;
  }
}

TEST(FinalRefusal, OfAnUnknownFeedEndsANewSubscriberWhileAGatewayIsDown) {
  FakeRegion region({});
  region.kill_host(region.get_gateway(0));
  const FakeHost& subscriber = region.add_subscriber("feed-99");
  region.run_for(6s);
  EXPECT_TRUE(has_exited(subscriber, "unknown_feed"));
}

TEST(RefusalReason, BecomesGatewayUnreachableWhenTheGatewaysFail) {
  FakeRegion region({});
  const SubscriberGroup group = add_group(region, 2, 0, 1);
  ASSERT_TRUE(has_reported(*group[1], "subscription_limit"));
  for (size_t index = 0; index < 2; ++index) region.kill_host(region.get_gateway(index));
  region.run_for(8s);
  EXPECT_EQ(group[1]->verdicts.back().second.reason, "gateway_unreachable");
}

TEST(RefusalReason, QueuedRequestsFindTheLastGatewayPromptly) {
  FakeRegion region({.gateway_count = 6, .edge_count = 2, .uplink_mbps = 100});
  region.add_subscribers(8, 1ms, 8);
  region.run_for(2s);
  region.add_subscribers(7, 1ms, 8);
  region.run_for(2s);
  for (size_t index = 1; index < 6; ++index) region.kill_host(region.get_gateway(index));
  region.run_for(8s);
  for (const FakeHost* subscriber : region.get_subscribers())
    EXPECT_FALSE(has_reported(*subscriber, "gateway_unreachable"));
}

TEST(RefusalReason, SilenceAfterABusyAnswerIsCalledUnreachableOnlyAfterThePause) {
  FakeRegion region({});
  for (size_t index = 0; index < 2; ++index) region.kill_host(region.get_gateway(index));
  const FakeHost& subscriber = region.add_subscriber("feed-0");
  region.run_for(100ms);
  dynamic_cast<EdgeSelector&>(*subscriber.service).mark_busy(region.get_time(), subscriber.links.begin()->first);
  region.run_for(8s);
  EXPECT_TRUE(has_reported(subscriber, "cpu_saturated"));
  EXPECT_FALSE(has_reported(subscriber, "gateway_unreachable"));
  region.run_for(25s);
  EXPECT_TRUE(has_reported(subscriber, "gateway_unreachable"));
}

TEST(RefusalReason, SlowJoinIsNotCalledUnreachable) {
  for (const Duration round_trip : {320ms, 450ms, 600ms}) {
    FakeRegion region({.round_trip = round_trip});
    const FakeHost& subscriber = region.add_subscriber("feed-0");
    region.run_for(6s);
    EXPECT_TRUE(subscriber.is_accepted());
    EXPECT_LT(subscriber.verdicts.at(0).first - subscriber.start_time, 2s);
    EXPECT_FALSE(has_reported(subscriber, "edge_unreachable") || has_reported(subscriber, "gateway_unreachable"));
  }
}

TEST(RefusalReason, IsEdgeUnreachableIfOnlyTheGatewaysAnswer) {
  FakeRegion region({.edge_count = 2});
  FakeHost& subscriber = region.add_subscriber("feed-0");
  subscriber.unreachable_hosts = {&region.get_edge(0), &region.get_edge(1)};
  region.run_for(20s);
  ASSERT_EQ(subscriber.verdicts.size(), 1);
  EXPECT_EQ(subscriber.verdicts[0].second.reason, "edge_unreachable");
}

TEST(RefusalReason, PartlyConnectedGatewayDefersToOneThatHearsMoreEdges) {
  FakeRegion region({.edge_count = 3, .uplink_mbps = 100});
  region.get_gateway(1).unreachable_hosts = {&region.get_edge(1), &region.get_edge(2)};
  for (size_t index = 1; index < 3; ++index) region.kill_host(region.get_edge(index));
  region.run_for(4s);
  add_group(region, 8);
  for (size_t index = 1; index < 3; ++index) region.start_node(region.get_edge(index));
  region.run_for(5s);
  const SubscriberGroup group = add_group(region, 8);
  region.run_for(3s);
  EXPECT_EQ(count_accepted(group), 8);
  for (const FakeHost* subscriber : group) EXPECT_FALSE(has_reported(*subscriber, "region_full"));
}

}  // namespace
}  // namespace feedrelay
