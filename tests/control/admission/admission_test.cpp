// New subscriptions: placement, the regional budget, grants and the queue.
#include <gtest/gtest.h>

#include <algorithm>

#include "tests/control/admission/fake_region.h"

namespace feedrelay {
namespace {

const Verdict& get_last_verdict(const FakeHost& subscriber) {
  return subscriber.verdicts.at(subscriber.verdicts.size() - 1).second;
}

std::vector<Duration> sort_answer_times(const FakeRegion& region) {
  std::vector<Duration> times;
  for (const FakeHost* subscriber : region.get_subscribers()) {
    times.push_back(subscriber->verdicts.at(0).first - subscriber->start_time);
  }
  std::ranges::sort(times);
  return times;
}

TEST(Admission, SubscriberEndsWithAPrimaryAStandbyAndNoGatewayConnection) {
  FakeRegion region({});
  FakeHost& subscriber = region.add_subscriber("feed-0");
  region.run_for(20s);
  ASSERT_EQ(subscriber.verdicts.size(), 1);
  EXPECT_TRUE(subscriber.is_accepted());
  EXPECT_EQ(subscriber.count_links(Role::kEdge), 2);
  EXPECT_EQ(subscriber.count_links(Role::kGateway), 0);
  EXPECT_EQ(subscriber.dial_count, 3);
  EXPECT_EQ(region.get_gateway(0).get_status().region_load, DataRate::from_mbps(10));
}

TEST(Admission, FeedOutsideTheGrantOrTheConfigurationIsRefusedFinally) {
  FakeRegion region({});
  FakeHost& forbidden = region.add_subscriber("feed-0", Grant{.subscribe_feeds = {"feed-1"}});
  FakeHost& unknown = region.add_subscriber("feed-99");
  region.run_for(1s);
  EXPECT_EQ(get_last_verdict(forbidden).reason, "forbidden");
  EXPECT_EQ(get_last_verdict(unknown).reason, "unknown_feed");
  EXPECT_TRUE(get_last_verdict(forbidden).is_final_refusal());
  EXPECT_TRUE(get_last_verdict(unknown).is_final_refusal());
  EXPECT_TRUE(forbidden.links.empty());
}

TEST(Admission, SlowestPercentIsAnsweredWithin500MillisecondsAtOnePercentLoss) {
  FakeRegion region({.edge_count = 6, .uplink_mbps = 10000, .loss_fraction = 0.01});
  region.add_subscribers(1000, 2s, 1);
  region.run_for(2s);
  EXPECT_EQ(region.count_accepted(), 1000);
  EXPECT_LT(sort_answer_times(region)[989], 500ms);
}

TEST(Admission, StartsWhileOnlyOneGatewayRuns) {
  FakeRegion region({.gateway_count = 4});
  for (size_t index = 0; index < 3; ++index) region.kill_host(region.get_gateway(index));
  region.add_subscribers(40, 1s, 8);
  region.run_for(2s);
  EXPECT_EQ(region.count_accepted(), 40);
  EXPECT_LT(sort_answer_times(region).back(), 1s);
}

TEST(Admission, WithoutGatewaysTheRequestIsQueuedThenRefusedAndStartsWhenOneReturns) {
  FakeRegion region({.gateway_count = 1});
  region.kill_host(region.get_gateway(0));
  FakeHost& subscriber = region.add_subscriber("feed-0");
  region.run_for(2s);
  EXPECT_EQ(get_last_verdict(subscriber).decision, Decision::kQueued);
  EXPECT_EQ(get_last_verdict(subscriber).reason, "gateway_unreachable");
  region.run_for(28s);
  EXPECT_EQ(get_last_verdict(subscriber).decision, Decision::kRefused);
  region.start_node(region.get_gateway(0));
  region.run_for(2s);
  EXPECT_TRUE(subscriber.is_accepted());
}

TEST(Admission, NoEdgeAvailableIsReportedOnlyIfEveryGatewaySaysSo) {
  FakeRegion region({.edge_count = 1});
  region.kill_host(region.get_gateway(0));
  region.start_node(region.get_gateway(0));  // The edge redials it a second later.
  region.add_subscribers(10, 10ms, 8);
  region.run_for(1s);
  for (const FakeHost* subscriber : region.get_subscribers()) EXPECT_EQ(subscriber->verdicts.size(), 1);
  EXPECT_EQ(region.count_accepted(), 10);

  region.kill_host(region.get_edge(0));
  region.run_for(2s);
  FakeHost& late = region.add_subscriber("feed-0");
  region.run_for(1s);
  EXPECT_EQ(get_last_verdict(late).reason, "no_edge_available");
}

TEST(Admission, ConnectsAtARoundTripOf600Milliseconds) {
  FakeRegion region({.round_trip = 600ms, .loss_fraction = 0.05});
  region.add_subscribers(30, 1s, 8);
  region.run_for(12s);
  EXPECT_EQ(region.count_accepted(), 30);
  EXPECT_EQ(region.get_gateway(0).get_status().region_load, DataRate::from_mbps(300));
}

TEST(Placement, EachFeedStaysOnFewEdges) {
  FakeRegion region({.edge_count = 4, .uplink_mbps = 1e8, .feed_count = 32});
  region.add_subscribers(320, 1ms, 32);
  region.run_for(2s);
  size_t feed_count = 0;
  for (const EdgeLoadStatus& edge : region.get_gateway(0).get_status().edges) {
    feed_count += edge.feed_count;
    EXPECT_LT(edge.subscription_count, 120);
  }
  EXPECT_LE(feed_count, 56);  // A random choice gives about 118.
}

TEST(Placement, EdgesOfAPopularFeedKeepHalfOfTheMeanRoom) {
  FakeRegion region({.edge_count = 12, .uplink_mbps = 500, .feed_count = 64});
  for (int round = 0; round < 60; ++round) {
    region.add_subscribers(2, 300ms, 1);
    region.add_subscribers(2, 300ms, 64);
  }
  region.run_for(2s);
  EXPECT_EQ(region.count_accepted(), 240);
  // The mean is 20, and the budget 40.
  for (const EdgeLoadStatus& edge : region.get_gateway(0).get_status().edges)
    EXPECT_LE(edge.subscription_count, 31) << edge.name;
}

TEST(Placement, BurstForOneFeedSpreadsEvenlyAlthoughFourGatewaysPlaceIt) {
  FakeRegion region({.gateway_count = 4, .edge_count = 6, .uplink_mbps = 10000});
  region.add_subscribers(900, 100ms, 1);
  region.run_for(2s);
  for (const EdgeLoadStatus& edge : region.get_gateway(0).get_status().edges) {
    EXPECT_LE(edge.subscription_count, 180) << edge.name;  // The mean, plus the tolerated imbalance.
  }
}

TEST(Placement, EdgeWithoutGatewaysOrWithASaturatedCpuGetsNoNewcomers) {
  FakeRegion region({});
  region.get_edge(0).is_cut = true;
  region.get_edge(1).utilization = 1;
  region.run_for(3s);
  region.add_subscribers(40, 1s, 8);
  region.run_for(1s);
  EXPECT_EQ(region.count_accepted(), 40);
  EXPECT_EQ(region.get_edge(0).get_status().accepted_requests + region.get_edge(1).get_status().accepted_requests, 0);
}

TEST(Admission, OnlySustainedCpuSaturationDelaysNewcomers) {
  FakeRegion region({.edge_count = 1});
  region.get_edge(0).utilization = 1;
  FakeHost& early = region.add_subscriber("feed-0");
  region.run_for(3s);
  FakeHost& late = region.add_subscriber("feed-0");
  region.run_for(1s);
  EXPECT_TRUE(early.is_accepted());
  EXPECT_EQ(get_last_verdict(late).reason, "cpu_saturated");
  region.get_edge(0).utilization = 0.5;
  region.run_for(2s);
  EXPECT_TRUE(late.is_accepted());
}

void set_edge_utilization(FakeRegion& region, double utilization) {
  for (size_t index = 0; index < RegionOptions{}.edge_count; ++index) region.get_edge(index).utilization = utilization;
}

TEST(Admission, SaturationMakesNoExistingSubscriberDial) {
  FakeRegion region({});
  region.add_subscribers(100, 1s, 8);
  region.run_for(6s);
  const size_t dial_count = region.count_dials();
  set_edge_utilization(region, 1);
  region.run_for(5s);
  region.get_edge(0).utilization = 0.5;
  region.run_for(5s);
  EXPECT_EQ(region.count_dials(), dial_count);
}

TEST(Admission, SaturatedEdgesTakeFailoversAndStandbys) {
  FakeRegion region({});
  region.add_subscribers(100, 1s, 8);
  region.run_for(6s);
  set_edge_utilization(region, 1);
  region.run_for(2s);
  region.kill_host(region.get_edge(0));
  region.kill_host(region.get_edge(1));
  region.run_for(10s);
  EXPECT_LT(region.get_longest_outage(), 1s);
  for (const FakeHost* subscriber : region.get_subscribers()) EXPECT_EQ(subscriber->count_links(Role::kEdge), 2);
}

// Each subscription takes `cost` of its edge's CPU time, which is measured four times a second. Returns the peak.
double run_with_cpu_cost(FakeRegion& region, double cost, Duration duration) {
  double peak_utilization = 0;
  for (Duration elapsed{}; elapsed < duration; elapsed += 250ms) {
    for (size_t index = 0; index < RegionOptions{}.edge_count; ++index) {
      FakeHost& edge = region.get_edge(index);
      edge.utilization = 0.3 + cost * static_cast<double>(edge.get_status().edges[0].subscription_count);
      peak_utilization = std::max(peak_utilization, edge.utilization);
    }
    region.run_for(250ms);
  }
  return peak_utilization;
}

TEST(Admission, QueueIsReleasedOnlyAsFarAsTheCpusAllow) {
  FakeRegion region({});
  set_edge_utilization(region, 1);
  region.run_for(4s);
  region.add_subscribers(200, 1s, 8);
  region.run_for(1s);
  EXPECT_EQ(region.count_accepted(), 0);
  EXPECT_LT(run_with_cpu_cost(region, 0.02, 10s), 0.95);
  EXPECT_GE(region.count_accepted(), 110);  // Of the 120 that make the utilization 0.9.
  run_with_cpu_cost(region, 0, 2s);
  EXPECT_EQ(region.count_accepted(), 200);
}

TEST(Admission, IdleEdgesAdmitTheQueueAtOnceAfterAStarvation) {
  FakeRegion region({});
  set_edge_utilization(region, 1);
  region.run_for(4s);
  region.add_subscribers(200, 1s, 8);
  region.run_for(1s);
  set_edge_utilization(region, 0.02);
  region.run_for(2500ms);
  EXPECT_EQ(region.count_accepted(), 200);
}

TEST(Budget, QueuedRequestIsNotRefusedForSubscribersThatHaveLeftSilently) {
  FakeRegion region({.edge_count = 2, .uplink_mbps = 100});
  region.add_subscribers(8, 1s, 8);
  region.run_for(3s);
  const FakeHost& queued = region.add_subscriber("feed-0");
  region.run_for(16s);
  ASSERT_EQ(get_last_verdict(queued).reason, "region_full");
  region.kill_host(*region.get_subscribers()[0]);
  region.run_for(6s);
  EXPECT_TRUE(queued.is_accepted());
  for (const auto& [time, verdict] : queued.verdicts) EXPECT_NE(verdict.decision, Decision::kRefused);
}

TEST(Admission, AQueueThatOutlastsTheSaturationIsNotRefused) {
  FakeRegion region({});
  set_edge_utilization(region, 1);
  region.run_for(4s);
  region.add_subscribers(100, 1s, 8);
  region.run_for(18s);
  set_edge_utilization(region, 0.3);
  region.run_for(3s);
  EXPECT_EQ(region.count_accepted(), 100);
}

TEST(Budget, SimultaneousRequestsFillItExactly) {
  FakeRegion region({.gateway_count = 3, .edge_count = 4});
  region.add_subscribers(600, 1ms, 8);
  region.run_for(4s);
  EXPECT_EQ(region.count_accepted(), 240);
  EXPECT_LT(sort_answer_times(region).back(), 2s);
}

TEST(Budget, SingleEdgeAdmitsUpToFourFifthsOfItsUplink) {
  FakeRegion region({.edge_count = 1});
  region.add_subscribers(100, 1s, 8);
  region.run_for(3s);
  EXPECT_EQ(region.count_accepted(), 80);
}

TEST(Budget, ManySmallEdgesDoNotFragmentIt) {
  FakeRegion region({.edge_count = 30, .uplink_mbps = 60});
  region.add_subscribers(200, 1s, 8);
  region.run_for(5s);
  EXPECT_EQ(region.count_accepted(), 139);  // 29 edges of 48 Mbit/s, although only four feeds fit in 48.
}

TEST(Budget, RestartsOfEdgesAndGatewaysDoNotHandOutTheReserve) {
  FakeRegion region({});
  region.add_subscribers(400, 1s, 8);
  region.run_for(3s);
  for (FakeHost* node : {&region.get_edge(1), &region.get_gateway(0), &region.get_edge(2)}) {
    region.kill_host(*node);
    region.run_for(node == &region.get_edge(2) ? 20ms : 4s);
    region.start_node(*node);
    region.run_for(6s);
    EXPECT_EQ(region.count_accepted(), 240) << node->name;
  }
}

TEST(Budget, AddedEdgeRaisesIt) {
  FakeRegion region({.edge_count = 2});
  region.add_subscribers(200, 1s, 8);
  region.run_for(2s);
  EXPECT_EQ(region.count_accepted(), 80);
  region.add_edge();
  region.run_for(3s);
  EXPECT_EQ(region.count_accepted(), 160);
}

TEST(Queue, RequestIsRefusedWithin30SecondsAndRetriesWithoutAHandshake) {
  FakeRegion region({.edge_count = 1, .uplink_mbps = 15});
  FakeHost& first = region.add_subscriber("feed-0");
  region.run_for(1s);
  FakeHost& second = region.add_subscriber("feed-0");
  region.run_for(30s);
  ASSERT_GE(second.verdicts.size(), 2);
  EXPECT_EQ(second.verdicts[0].second.decision, Decision::kQueued);
  EXPECT_EQ(second.verdicts[1].second.decision, Decision::kRefused);
  EXPECT_EQ(second.verdicts[1].second.reason, "region_full");
  EXPECT_TRUE(second.verdicts[1].second.retry_after);
  EXPECT_EQ(second.dial_count, 1);
  region.remove_subscriber(first);
  region.run_for(1s);
  EXPECT_TRUE(second.is_accepted());
}

TEST(Queue, CapacityOfAVanishedSubscriberIsFreedWithinTenSeconds) {
  FakeRegion region({.edge_count = 1, .uplink_mbps = 15});
  FakeHost& first = region.add_subscriber("feed-0");
  region.run_for(1s);
  FakeHost& second = region.add_subscriber("feed-0");
  region.kill_host(first);
  region.run_for(10s);
  EXPECT_TRUE(second.is_accepted());
}

TEST(Queue, HigherPriorityGoesFirstWhicheverGatewayItAsked) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    FakeRegion region({.gateway_count = 3, .edge_count = 2, .uplink_mbps = 100, .seed = seed});
    region.add_subscribers(8, 1ms, 8);
    region.run_for(2s);
    region.add_subscribers(20, 1s, 8);
    FakeHost& contracted = region.add_subscriber("feed-0", Grant{.subscribe_feeds = {"*"}, .priority = 5});
    region.run_for(2s);
    region.remove_subscriber(*region.get_subscribers()[0]);
    region.run_for(2s);
    EXPECT_TRUE(contracted.is_accepted()) << "seed " << seed;
    region.remove_subscriber(*region.get_subscribers()[0]);
    region.run_for(3s);
    EXPECT_EQ(region.count_accepted(), 8) << "seed " << seed;
  }
}

TEST(SubscriptionLimit, HoldsAcrossEdgesAndGatewaysAndIsReleased) {
  FakeRegion region({.gateway_count = 3});
  const Grant grant{.subscribe_feeds = {"*"}, .max_subscriptions = 5};
  for (int index = 0; index < 24; ++index) region.add_subscriber("feed-" + std::to_string(index % 8), grant);
  region.run_for(3s);
  EXPECT_EQ(region.count_accepted(), 5);
  for (FakeHost* subscriber : std::vector(region.get_subscribers())) {
    if (subscriber->is_accepted()) {
      region.remove_subscriber(*subscriber);
    } else {
      EXPECT_EQ(get_last_verdict(*subscriber).reason, "subscription_limit");
    }
  }
  region.run_for(8s);
  EXPECT_EQ(region.count_accepted(), 5);
}

TEST(SubscriptionLimit, SuspendsASubscriberThatWasReplacedDuringAnOutageUntilThereIsRoom) {
  FakeRegion region({});
  const Grant grant{.subscribe_feeds = {"*"}, .max_subscriptions = 1};
  FakeHost& replaced = region.add_subscriber("feed-0", grant);
  const auto get_reason = [&] { return static_cast<EdgeSelector&>(*replaced.service).get_suspension_reason(); };
  region.run_for(5s);
  replaced.is_cut = true;
  region.run_for(11s);
  FakeHost& successor = region.add_subscriber("feed-0", grant);
  region.run_for(2s);
  ASSERT_TRUE(successor.is_accepted());
  replaced.is_cut = false;
  region.run_for(5s);
  for (int step = 0; step < 3000; ++step) {
    region.run_for(10ms);
    ASSERT_EQ(get_reason(), "subscription_limit") << step;
    for (size_t index = 0; index < 4; ++index) {
      for (const auto& [peer, link] : region.get_edge(index).links)
        ASSERT_TRUE(link.remote != &replaced || link.permitted_feed.empty()) << step;
    }
  }
  region.remove_subscriber(successor);
  region.run_for(2s);
  EXPECT_EQ(get_reason(), "");
  // Its new ticket is valid at the edges that revoked the old one.
  for (int round = 0; round < 3; ++round) {
    region.kill_host(*replaced.find_pulled_edge());
    region.run_for(2s);
    EXPECT_EQ(get_reason(), "");
    ASSERT_NE(replaced.find_pulled_edge(), nullptr);
  }
}

TEST(SubscriptionLimit, HoldsForMoreHoldersThanFitInOneReport) {
  FakeRegion region({.edge_count = 1, .uplink_mbps = 10000});
  const Grant grant{.subscribe_feeds = {"*"}, .max_subscriptions = 1};
  for (int round = 0; round < 2; ++round) {
    for (int index = 0; index < 200; ++index) region.add_subscriber("feed-0", grant, "holder-" + std::to_string(index));
    region.run_for(2s);
    EXPECT_EQ(region.count_accepted(), 200);
  }
}

TEST(Admission, SubscriberReportsTheReasonOfTheEdgeThatDeniedIt) {
  FakeRegion region({.edge_count = 1});
  region.get_edge(0).utilization = 0.95;
  region.run_for(800ms);
  // The edge becomes saturated after the placement, and no gateway is left to queue the request.
  region.get_edge(0).is_paused = true;
  const FakeHost& subscriber = region.add_subscriber("feed-0");
  region.run_for(500ms);
  region.get_edge(0).is_paused = false;
  region.get_edge(0).is_cut = true;
  region.kill_host(region.get_gateway(0));
  region.kill_host(region.get_gateway(1));
  region.run_for(300ms);
  region.get_edge(0).is_cut = false;
  region.run_for(1s);
  EXPECT_EQ(subscriber.verdicts.at(0).second.reason, "cpu_saturated");
}

}  // namespace
}  // namespace feedrelay
