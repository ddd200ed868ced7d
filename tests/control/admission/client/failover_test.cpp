// Existing subscriptions: failover, draining and recovery.
#include <gtest/gtest.h>

#include <algorithm>

#include "control/admission/protocol/admission_policy.h"
#include "tests/control/admission/fake_region.h"

namespace feedrelay {
namespace {

void add_settled_subscribers(FakeRegion& region, size_t count) {
  region.add_subscribers(count, 1s, 8);
  region.run_for(4s);
}

// With kAmpleDelay, the standby has to answer first.
TEST(Failover, UsesTheStandbyAndReportsNoVerdict) {
  for (const Duration delay : {1500ms, 2500ms}) {
    FakeRegion region({.delay = delay});
    add_settled_subscribers(region, 100);
    region.kill_host(region.get_edge(0));
    region.run_for(5s);
    EXPECT_LT(region.get_longest_outage(), 220ms);
    for (const FakeHost* subscriber : region.get_subscribers()) {
      EXPECT_EQ(subscriber->verdicts.size(), 1);
      EXPECT_EQ(subscriber->count_links(Role::kEdge), 2);
    }
  }
}

TEST(Failover, OpensEachFeedOfAFailedEdgeOnFewOthers) {
  FakeRegion region({.edge_count = 6, .uplink_mbps = 10'000, .feed_count = 48});
  region.add_subscribers(480, 4s, 48);
  region.run_for(5s);
  const auto count_feed_copies = [&] {
    size_t copy_count = 0;
    for (const EdgeLoadStatus& edge : region.get_gateway(0).get_status().edges) copy_count += edge.feed_count;
    return copy_count;
  };
  const size_t previous_count = count_feed_copies();
  const size_t moved_count = region.get_gateway(0).get_status().edges.at(0).feed_count;
  region.kill_host(region.get_edge(0));
  region.run_for(3s);
  // Independent standbys would open each feed on about four of the five other edges.
  EXPECT_LT(count_feed_copies(), previous_count + moved_count);
}

TEST(Failover, FindsAThirdEdgeWhenTheStandbyFailsToo) {
  for (const Duration delay : {1500ms, 2500ms}) {
    FakeRegion region({.edge_count = 40, .uplink_mbps = 300, .loss_fraction = 0.03, .delay = delay});
    add_settled_subscribers(region, 300);
    for (size_t index = 0; index < 16; ++index) region.kill_host(region.get_edge(index));
    region.run_for(5s);
    EXPECT_LT(region.get_longest_outage(), 900ms);
    EXPECT_EQ(region.get_gateway(0).get_status().region_load, DataRate::from_mbps(3000));
  }
}

void pause_edges(FakeRegion& region, size_t edge_count, Duration duration) {
  for (size_t index = 0; index < edge_count; ++index) region.get_edge(index).is_paused = true;
  region.run_for(duration);
  for (size_t index = 0; index < edge_count; ++index) region.get_edge(index).is_paused = false;
}

TEST(Failover, ShortStallOfAllEdgesCausesNoDialsAndFewFailovers) {
  FakeRegion region({.edge_count = 8});
  add_settled_subscribers(region, 100);
  region.run_for(2s);
  const size_t dial_count = region.count_dials();
  pause_edges(region, 8, 350ms);
  region.run_for(3s);
  EXPECT_EQ(region.count_dials(), dial_count);
  uint64_t failover_count = 0;
  for (size_t index = 0; index < 8; ++index) failover_count += region.get_edge(index).get_status().failover_requests;
  EXPECT_LT(failover_count, 20);  // Their standbys answered first.
}

TEST(Failover, LongStallOfAllEdgesCausesFewDials) {
  FakeRegion region({.edge_count = 20});
  add_settled_subscribers(region, 100);
  // Late answers raise the estimate of the round trip.
  pause_edges(region, 20, 2s);
  region.run_for(100ms);
  const size_t dial_count = region.count_dials();
  pause_edges(region, 20, 5s);
  EXPECT_LT(region.count_dials() - dial_count, 100 * 17);
  region.run_for(1s);
  EXPECT_LT(region.get_longest_outage(), 5400ms);
}

TEST(Failover, RepeatedStallsOfAllEdgesCauseFewHandshakes) {
  FakeRegion region({.edge_count = 20});
  add_settled_subscribers(region, 100);
  const size_t handshake_count = region.count_handshakes();
  for (int round = 0; round < 5; ++round) {
    pause_edges(region, 20, 600ms);
    region.run_for(600ms);
  }
  EXPECT_LT(region.count_handshakes() - handshake_count, 100);
}

TEST(Failover, SearchIsFastAgainAfterALongCut) {
  FakeRegion region({.edge_count = 4});
  add_settled_subscribers(region, 60);
  for (FakeHost* subscriber : region.get_subscribers()) subscriber->is_cut = true;
  region.run_for(17s);
  for (FakeHost* subscriber : region.get_subscribers()) subscriber->is_cut = false;
  region.run_for(600ms);
  for (FakeHost* subscriber : region.get_subscribers()) subscriber->longest_outage = 0s;
  for (size_t index = 0; index < 3; ++index) region.kill_host(region.get_edge(index));
  region.run_for(3s);
  EXPECT_LT(region.get_longest_outage(), 600ms);
}

TEST(Failover, SearchStaysFastWhileEdgesFailInARowAfterACut) {
  for (const Duration delay : {1500ms, 2500ms}) {
    FakeRegion region({.edge_count = 12, .uplink_mbps = 10'000, .delay = delay});
    add_settled_subscribers(region, 60);
    for (FakeHost* subscriber : region.get_subscribers()) subscriber->is_cut = true;
    region.run_for(delay);
    for (FakeHost* subscriber : region.get_subscribers()) subscriber->is_cut = false;
    region.run_for(600ms);
    for (FakeHost* subscriber : region.get_subscribers()) subscriber->longest_outage = 0s;
    for (size_t index = 0; index < 11; ++index) {
      region.kill_host(region.get_edge(index));
      region.run_for(200ms);
    }
    region.run_for(3s);
    EXPECT_LT(region.get_longest_outage(), delay * 2 / 3);
  }
}

TEST(Failover, FindsTheOnlyEdgeThatReturnsFromALongOutage) {
  for (const Duration duration : {4s, 11s, 20s}) {
    FakeRegion region({.edge_count = 20});
    add_settled_subscribers(region, 50);
    for (size_t index = 0; index < 20; ++index) region.get_edge(index).is_cut = true;
    region.run_for(duration);
    region.get_edge(7).is_cut = false;
    region.run_for(3s);
    EXPECT_LT(region.get_longest_outage(), duration + 1500ms);
  }
}

TEST(Failover, FindsTheLastEdgesOfALargeRegion) {
  FakeRegion region({.edge_count = 160});
  add_settled_subscribers(region, 100);
  region.run_for(10s);
  for (size_t index = 4; index < 160; ++index) region.kill_host(region.get_edge(index));
  region.run_for(4s);
  EXPECT_LT(region.get_longest_outage(), 1200ms);
}

TEST(Failover, NeedsNoDirectory) {
  FakeRegion region({});
  add_settled_subscribers(region, 60);
  region.kill_host(region.get_gateway(0));
  region.kill_host(region.get_gateway(1));
  region.run_for(20s);
  EXPECT_LT(region.get_longest_outage(), 50ms);
  region.kill_host(region.get_edge(0));
  region.kill_host(region.get_edge(1));
  region.run_for(3s);
  EXPECT_LT(region.get_longest_outage(), 600ms);
}

TEST(Failover, InAFullRegionOutranksTheQueueAndSpreadsOverTheRemainingEdges) {
  FakeRegion region({.loss_fraction = 0.01});
  add_settled_subscribers(region, 400);
  for (size_t index = 0; index < 3; ++index) {
    region.kill_host(region.get_edge(index));
    region.run_for(6s);
    for (const EdgeLoadStatus& edge : region.get_gateway(0).get_status().edges) {
      EXPECT_LE(edge.load / edge.uplink_rate, kTargetFill) << edge.name;
    }
    region.start_node(region.get_edge(index));
    region.run_for(2s);
  }
  EXPECT_EQ(region.count_accepted(), 240);
  EXPECT_LT(region.get_longest_outage(), 900ms);
  EXPECT_LE(region.get_peak_fill(), kMaxFill);
}

TEST(Failover, IsNotHinderedByTheSubscriptionLimit) {
  FakeRegion region({});
  for (int index = 0; index < 12; ++index) {
    region.add_subscriber("feed-0", Grant{.subscribe_feeds = {"*"}, .max_subscriptions = 12});
  }
  for (int round = 0; round < 3; ++round) {
    region.run_for(2s);
    region.kill_host(*region.get_subscribers()[0]->find_pulled_edge());
  }
  region.run_for(5s);
  EXPECT_EQ(region.get_gateway(0).get_status().region_load, DataRate::from_mbps(120));
  EXPECT_LT(region.get_longest_outage(), 500ms);
}

TEST(Failover, RedialsTheOnlyEdgeAfterItsRestart) {
  FakeRegion region({.edge_count = 1});
  add_settled_subscribers(region, 20);
  region.kill_host(region.get_edge(0));
  region.run_for(30s);
  region.start_node(region.get_edge(0));
  region.run_for(1s);
  const AdmissionStatus status = region.get_edge(0).get_status();
  EXPECT_EQ(status.failover_requests, 20);
  EXPECT_EQ(status.accepted_requests, 0);
}

TEST(Failover, StandbyIsConnectedAgainTwoSecondsAfterItsRestart) {
  for (const Duration downtime : {20ms, 900ms, 7000ms, 30000ms}) {
    FakeRegion region({.edge_count = 2});
    add_settled_subscribers(region, 40);
    region.kill_host(region.get_edge(0));
    region.run_for(downtime);
    region.start_node(region.get_edge(0));
    region.run_for(2s);
    EXPECT_EQ(region.get_edge(0).links.size(), 40 + 2) << to_seconds(downtime);
  }
}

TEST(Failover, SubscribersKeepTheirConnectionsToEdgesThatOnlyPause) {
  FakeRegion region({.edge_count = 2});
  FakeHost& subscriber = region.add_subscriber("feed-0");
  region.run_for(3s);
  const PeerId peer = *subscriber.pulled_peer;
  region.get_edge(0).is_paused = region.get_edge(1).is_paused = true;
  region.run_for(3s);
  EXPECT_TRUE(subscriber.links.contains(peer));
  region.get_edge(0).is_paused = region.get_edge(1).is_paused = false;
  region.run_for(2s);
  EXPECT_LT(subscriber.longest_outage, 3300ms);
  EXPECT_EQ(subscriber.links.size(), 2);
}

TEST(Failover, DirectoryDoesNotCallEdgesFullBecauseTheSubscriberHasTriedThem) {
  FakeRegion region({.edge_count = 2});
  add_settled_subscribers(region, 10);
  region.get_edge(0).is_paused = region.get_edge(1).is_paused = true;
  region.run_for(3s);
  for (size_t index = 0; index < 2; ++index) {
    const AdmissionStatus status = region.get_gateway(index).get_status();
    EXPECT_GT(status.failover_requests, 0);
    EXPECT_FALSE(status.refusals.contains("edge_full"));
  }
}

TEST(Failover, SubscriberResumesInAFullRegionAfterAStallOrACut) {
  for (bool FakeHost::*fault : {&FakeHost::is_paused, &FakeHost::is_cut}) {
    for (const Duration duration : {1s, 10s, 40s}) {
      FakeRegion region({.edge_count = 2, .uplink_mbps = 100});
      FakeHost& subscriber = region.add_subscriber("feed-0");
      add_settled_subscribers(region, 12);
      subscriber.*fault = true;
      region.run_for(duration);
      subscriber.*fault = false;
      region.run_for(3s);
      EXPECT_LT(subscriber.longest_outage, duration + 1s);
      EXPECT_EQ(subscriber.verdicts.size(), 1);
    }
  }
}

TEST(Draining, RollingRestartOfAFullRegionMovesEverySubscriberWithoutAnOutage) {
  FakeRegion region({});
  add_settled_subscribers(region, 240);
  for (size_t index = 0; index < 4; ++index) {
    FakeHost& edge = region.get_edge(index);
    region.set_draining(edge, true);
    region.run_for(5s);
    EXPECT_EQ(edge.get_status().edges[0].subscription_count, 0) << edge.name;
    region.kill_host(edge);
    region.set_draining(edge, false);
    region.start_node(edge);
    region.run_for(1s);
  }
  EXPECT_LT(region.get_longest_outage(), 50ms);
}

TEST(Draining, EdgeThatIsRemovedFromTheConfigurationHandsOverItsSubscribers) {
  FakeRegion region({});
  add_settled_subscribers(region, 100);
  region.change_config([](NetworkConfig& config) { config.nodes.pop_back(); });
  region.run_for(5s);
  EXPECT_EQ(region.get_edge(3).get_status().edges[0].subscription_count, 0);
  EXPECT_LT(region.get_longest_outage(), 50ms);
}

TEST(Draining, LastEdgeKeepsItsSubscribers) {
  FakeRegion region({.edge_count = 1});
  add_settled_subscribers(region, 10);
  region.set_draining(region.get_edge(0), true);
  region.run_for(10s);
  EXPECT_EQ(region.get_edge(0).get_status().edges[0].subscription_count, 10);
}

size_t count_dials_of_starved_subscriber(double source_utilization, double other_utilization) {
  const RegionOptions options;
  FakeRegion region(options);
  FakeHost& subscriber = region.add_subscriber("feed-0");
  region.run_for(5s);
  for (size_t index = 0; index < options.edge_count; ++index) region.get_edge(index).utilization = other_utilization;
  subscriber.links.at(subscriber.pulled_peer.value_or(PeerId{})).remote->utilization = source_utilization;
  region.run_for(5s);
  const size_t dial_count = subscriber.dial_count;
  subscriber.has_impaired_edges = true;
  region.run_for(3s);
  return subscriber.dial_count - dial_count;
}

TEST(Failover, StarvedSubscriberSearchesForAThirdEdgeUnlessItsSourceIsSaturated) {
  EXPECT_GT(count_dials_of_starved_subscriber(0.5, 0.5), 0U);
  EXPECT_GT(count_dials_of_starved_subscriber(0.5, 0.95), 0U);
  EXPECT_EQ(count_dials_of_starved_subscriber(0.95, 0.95), 0U);
}

TEST(Failover, RemovedFeedEndsTheSubscriptionWithAFinalRefusal) {
  FakeRegion region({});
  FakeHost& subscriber = region.add_subscriber("feed-7");
  region.run_for(3s);
  region.change_config([](NetworkConfig& config) { config.feeds.pop_back(); });
  region.run_for(4s);
  EXPECT_EQ(subscriber.verdicts.back().second.reason, "unknown_feed");
}

// One node at a time is killed, paused or cut off while more subscribers ask than fit.
TEST(Failover, RandomFaultsSpareExistingSubscribersAndKeepTheBudget) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Random random(seed);
    const RegionOptions options{.gateway_count = 2 + random.draw_index(3),
                                .edge_count = 2 + random.draw_index(5),
                                .uplink_mbps = 250,
                                .round_trip = random.draw_duration(5ms, 40ms),
                                .loss_fraction = 0.03 * random.draw_fraction(),
                                .seed = seed};
    const size_t budget = 20 * (options.edge_count - 1);
    FakeRegion region(options);
    for (int round = 0; round < 6; ++round) {
      region.add_subscribers(budget / 3, random.draw_duration(1ms, 1s), 8);
      const bool is_edge = random.draw_index(3) > 0;
      FakeHost& node = is_edge ? region.get_edge(random.draw_index(options.edge_count))
                               : region.get_gateway(random.draw_index(options.gateway_count));
      const uint64_t fault = random.draw_index(3);
      node.is_paused = fault == 0;
      node.is_cut = fault == 1;
      if (fault == 2) region.kill_host(node);
      region.run_for(random.draw_duration(50ms, 6s));
      node.is_paused = node.is_cut = false;
      if (fault == 2) region.start_node(node);
      region.run_for(2s);
    }
    region.run_for(12s);
    EXPECT_LT(region.get_longest_outage(), 1s);
    EXPECT_GE(region.count_accepted(), budget);
    EXPECT_LE(region.count_accepted(), budget + budget / 20);
    EXPECT_LE(region.get_peak_fill(), kMaxFill);
    for (const FakeHost* subscriber : region.get_subscribers()) {
      EXPECT_LT(subscriber->verdicts.at(0).first - subscriber->start_time, 2s);
    }
  }
}

}  // namespace
}  // namespace feedrelay
