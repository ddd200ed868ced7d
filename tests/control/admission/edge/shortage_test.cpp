// Existing subscriptions in a full region: who is served, what the others report, and what the reserve covers.
#include <gtest/gtest-spi.h>

#include "tests/control/admission/subscriber_group.h"

namespace feedrelay {
namespace {

// The queue has handed out all that the budget allows.
void settle_region(FakeRegion& region) { region.run_for(5s); }

TEST(Shortage, HighestRanksAreServedAndTheOthersAreSuspendedUntilEdgesReturn) {
  FakeRegion region({.edge_count = 3, .uplink_mbps = 100});
  const SubscriberGroup oldest = add_group(region, 2);
  const SubscriberGroup newest = add_group(region, 8);
  const SubscriberGroup premium = add_group(region, 6, 9);
  const SubscriberGroup queued = add_group(region, 4, 20);
  for (size_t index = 0; index < 2; ++index) {
    region.kill_host(region.get_edge(index));
    region.run_for(10s);
  }
  EXPECT_LT(get_longest_outage(premium), 1s);
  EXPECT_LT(get_longest_outage(oldest), 1s);
  EXPECT_EQ(count_suspended(newest, "region_full"), 8);

  // Waiting costs no handshakes, and outlasts a ticket.
  const auto count_handshakes = [&] {
    size_t count = 0;
    for (const FakeHost* subscriber : newest) count += subscriber->handshake_count;
    return count;
  };
  const size_t handshake_count = count_handshakes();
  region.run_for(6min);
  EXPECT_EQ(count_handshakes(), handshake_count);
  for (size_t index = 0; index < 2; ++index) region.start_node(region.get_edge(index));
  region.run_for(3s);
  EXPECT_EQ(count_served(newest), 8);
  EXPECT_EQ(count_suspended(newest, ""), 8);
  EXPECT_EQ(count_accepted(queued), 0);
}

TEST(Shortage, ReturningSubscribersDisplaceTheNewcomersThatTookTheirRoom) {
  FakeRegion region({.edge_count = 1, .uplink_mbps = 100});
  const SubscriberGroup site = add_group(region, 3);
  const SubscriberGroup others = add_group(region, 5);
  const SubscriberGroup newcomers = add_group(region, 3);
  cut_group(region, site, 12s);
  ASSERT_EQ(count_served(newcomers), 3);
  region.run_for(3s);
  EXPECT_EQ(count_served(site), 3);
  EXPECT_LT(get_longest_outage(others), 50ms);
  EXPECT_EQ(count_suspended(newcomers, "region_full"), 3);
  region.remove_subscriber(*others[0]);
  region.run_for(1s);
  EXPECT_EQ(count_served(newcomers), 1);
}

TEST(Shortage, ReserveStillCoversTheOlderSubscriptionsWhileNewerOnesUseIt) {
  FakeRegion region({.edge_count = 2, .uplink_mbps = 200});
  const SubscriberGroup existing = add_group(region, 16);
  const SubscriberGroup newcomers = add_group(region, 4);
  cut_group(region, {existing.begin(), existing.begin() + 4}, 12s);
  region.run_for(20s);
  ASSERT_EQ(count_served(region.get_subscribers()), 20);
  for (FakeHost* subscriber : existing) subscriber->longest_outage = 0s;
  region.kill_host(*existing[0]->find_pulled_edge());
  region.run_for(10s);
  EXPECT_LT(get_longest_outage(existing), 500ms);
  EXPECT_EQ(count_suspended(newcomers, "region_full"), 3);
}

TEST(Shortage, OutageOfAllEdgesGivesTheQueueNothing) {
  FakeRegion region({.uplink_mbps = 100});
  const SubscriberGroup existing = add_group(region, 24);
  const SubscriberGroup queued = add_group(region, 12, 9);
  for (size_t index = 0; index < 4; ++index) region.kill_host(region.get_edge(index));
  region.run_for(8s);
  for (size_t index = 0; index < 4; ++index) region.start_node(region.get_edge(index));
  region.run_for(15s);
  EXPECT_EQ(count_served(existing), 24);
  EXPECT_EQ(count_accepted(queued), 0);
}

TEST(Shortage, RevocationOfAGatewayGivesTheQueueNothing) {
  FakeRegion region({.edge_count = 1, .uplink_mbps = 100, .round_trip = 100ms});
  const SubscriberGroup existing = add_group(region, 8);
  const SubscriberGroup queued = add_group(region, 4, 9);
  region.close_subscriber_links(region.get_edge(0), CloseReason::kIssuerRevoked);
  region.run_for(60ms);
  cut_group(region, existing, 1s);  // The queue is faster than their handshakes.
  region.run_for(15s);
  EXPECT_LT(get_longest_outage(existing), 2s);
  EXPECT_EQ(count_accepted(queued), 0);
}

// The sums of the rates allow nine and five. Five subscriptions take 87.5% of a first edge, and three 93% of a second.
TEST(Reserve, CountsWholeSubscriptions) {
  for (const auto& [uplink_mbps, bitrate_mbps, expected_count] : {std::tuple{200.0, 35.0, 9U}, {110.0, 34.0, 4U}}) {
    FakeRegion region({.edge_count = 3, .uplink_mbps = uplink_mbps, .bitrate_mbps = bitrate_mbps});
    const SubscriberGroup group = add_group(region, 10);
    settle_region(region);
    EXPECT_EQ(count_accepted(group), expected_count);
    region.kill_host(region.get_edge(0));
    region.run_for(5s);
    EXPECT_EQ(count_served(group), expected_count);
  }
}

TEST(Reserve, CoversFeedsOfDifferentBitrates) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    FakeRegion region({.edge_count = 3 + seed % 3, .uplink_mbps = 150, .feed_count = 3, .seed = seed});
    region.change_config([](NetworkConfig& config) {
      config.feeds[1].bitrate = DataRate::from_mbps(24);
      config.feeds[2].bitrate = DataRate::from_mbps(38);
    });
    region.add_subscribers(30, 10s, 3);
    settle_region(region);
    region.kill_host(region.get_edge(seed % 3));
    region.run_for(8s);
    EXPECT_EQ(count_served(region.get_subscribers()), region.count_accepted()) << "seed " << seed;
  }
}

TEST(Reserve, DrainingEdgeTakesTheFailoversOfSubscribersThatJoinedDuringTheDrain) {
  FakeRegion region({.edge_count = 2, .uplink_mbps = 100});
  region.set_draining(region.get_edge(0), true);
  region.run_for(2s);
  const SubscriberGroup group = add_group(region, 4);
  settle_region(region);
  region.kill_host(region.get_edge(1));
  region.run_for(5s);
  EXPECT_LT(get_longest_outage(group), 300ms);
}

TEST(Reserve, RestartedGatewayDoesNotCountAnEdgeThatItHasNeverHeard) {
  FakeRegion region({.edge_count = 3, .uplink_mbps = 100});
  region.kill_host(region.get_edge(2));
  region.run_for(122s);
  const SubscriberGroup group = add_group(region, 12);
  for (size_t index = 0; index < 2; ++index) {
    region.kill_host(region.get_gateway(index));
    region.start_node(region.get_gateway(index));
    region.run_for(3s);
  }
  region.run_for(10s);
  EXPECT_EQ(count_accepted(group), 8);
}

TEST(TicketLoss, ReplacingTheKeyOfTheOnlyEdgeKeepsItsSubscriptions) {
  FakeRegion region({.edge_count = 1, .uplink_mbps = 100});
  const SubscriberGroup existing = add_group(region, 8);
  const SubscriberGroup queued = add_group(region, 4, 9);
  region.replace_key(region.get_edge(0));
  region.start_node(region.get_edge(0));
  region.run_for(15s);
  EXPECT_LT(get_longest_outage(existing), 1500ms);
  EXPECT_EQ(count_accepted(queued), 0);
}

TEST(TicketLoss, EdgeThatTakesOverReplacesTheTicketsOfARevokedOne) {
  FakeRegion region({.edge_count = 2, .uplink_mbps = 100});
  const SubscriberGroup group = add_group(region, 8);
  settle_region(region);
  region.replace_key(region.get_edge(0));
  region.start_node(region.get_edge(0));
  region.run_for(10s);
  // No ledger can stand in for the tickets.
  for (FakeHost* node : {&region.get_gateway(0), &region.get_gateway(1), &region.get_edge(1)}) region.kill_host(*node);
  region.run_for(5s);
  EXPECT_LT(get_longest_outage(group), 500ms);
}

TEST(TicketLoss, JumpOfTheRegionClockDoesNotHinderAFailover) {
  FakeRegion region({.edge_count = 2, .uplink_mbps = 100});
  const SubscriberGroup group = add_group(region, 8);
  settle_region(region);
  FakeHost& gateway = region.get_gateway(1);
  region.kill_host(gateway);
  region.run_for(4s);
  gateway.clock_error = 1h;
  region.start_node(gateway);
  region.run_for(600ms);
  region.kill_host(*group[0]->find_pulled_edge());
  region.run_for(5s);
  EXPECT_LT(get_longest_outage(group), 500ms);
}

TEST(TicketLoss, AnotherGatewayConfirmsWhatARestartedCoordinatorHasForgotten) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    FakeRegion region({.edge_count = 2, .uplink_mbps = 100, .seed = seed});
    const SubscriberGroup group = add_group(region, 8);
    add_group(region, 4, 9);
    settle_region(region);
    FakeHost& absent = *group.front();
    absent.is_cut = true;
    region.run_for(12s);
    FakeHost& coordinator = region.get_gateway(0);
    region.kill_host(coordinator);
    coordinator.clock_error = 1h;  // It expires every ticket.
    region.start_node(coordinator);
    settle_region(region);
    absent.is_cut = false;
    region.run_for(5s);
    EXPECT_TRUE(absent.is_served()) << "seed " << seed << ": " << absent.get_suspension_reason();
  }
}

TEST(TicketLoss, RanksSurviveARestartOfAllNodesWithAnEarlierClock) {
  FakeRegion region({.gateway_count = 1, .edge_count = 1, .uplink_mbps = 100});
  for (const Duration clock_error : {1h, 0h}) {
    for (FakeHost* node : {&region.get_gateway(0), &region.get_edge(0)}) region.kill_host(*node);
    for (FakeHost* node : {&region.get_gateway(0), &region.get_edge(0)}) {
      node->clock_error = clock_error;
      region.start_node(*node);
    }
    settle_region(region);
    add_group(region, clock_error > 0h ? 8 : 1);
  }
  FakeHost* oldest = region.get_subscribers().front();
  cut_group(region, {oldest}, 12s);
  region.run_for(3s);
  EXPECT_EQ(region.get_subscribers().back()->get_suspension_reason(), "region_full");
}

TEST(Failover, SubscribersLearnTheNewAddressOfAnEdge) {
  FakeRegion region({.edge_count = 2});
  const SubscriberGroup group = add_group(region, 4);
  settle_region(region);
  FakeHost& moved = region.get_edge(0);
  region.kill_host(moved);
  region.run_for(3s);
  moved.addresses = {SocketAddress::from_ipv4(0x7f000002, 1)};
  region.change_config([&](NetworkConfig& config) {
    std::ranges::find(config.nodes, moved.name, &NodeConfig::name)->addresses = moved.addresses;
  });
  region.start_node(moved);
  region.run_for(4s);
  EXPECT_EQ(moved.links.size(), group.size() + 2);
}

// Each remaining edge serves 80 Mbit/s of a higher priority, and 5 Mbit/s of a lower one.
TEST(Shortage, LowerRanksThatFreeTooLittleAreNoVacancy) {
  FakeRegion region({.edge_count = 4, .uplink_mbps = 100, .feed_count = 3});
  region.change_config([](NetworkConfig& config) { config.feeds[1].bitrate = DataRate::from_mbps(20); });
  region.change_config([](NetworkConfig& config) { config.feeds[2].bitrate = DataRate::from_mbps(2); });
  const SubscriberGroup premium = add_group(region, 16, 9);
  const FakeHost& large = region.add_subscriber("feed-1", {.subscribe_feeds = {"*"}, .priority = 5});
  for (int index = 0; index < 4; ++index) region.add_subscriber("feed-2");
  settle_region(region);
  ASSERT_EQ(region.count_accepted(), 21);
  for (size_t index = 0; index < 2; ++index) region.kill_host(region.get_edge(index));
  region.run_for(15s);
  ASSERT_EQ(count_served(premium), 16);
  ASSERT_EQ(count_served(region.get_subscribers()), 20);
  EXPECT_EQ(large.get_suspension_reason(), "region_full");
}

// With their headers, six subscriptions of 188-byte payloads take 83% of the uplink, and seven 96%.
TEST(Headers, SubscriptionsOfAFeedThatIsOffTheAirFitWhateverItsPayloads) {
  for (const auto& [payload_bytes, expected_count] : {std::pair{188.0, 6U}, {1316.0, 8U}}) {
    FakeRegion region({.edge_count = 1, .uplink_mbps = 100});
    region.get_edge(0).payload_bytes.reset();
    const SubscriberGroup group = add_group(region, 8);
    settle_region(region);
    EXPECT_EQ(count_accepted(group), 6);
    EXPECT_TRUE(has_reported(*group.back(), "capacity_unconfirmed"));
    region.get_edge(0).payload_bytes = payload_bytes;
    region.run_for(1500ms);
    EXPECT_EQ(count_accepted(group), expected_count);
  }
}

TEST(Headers, SubscribersThatWaitForOneFeedLeaveTheRestOfTheUplinkToAnother) {
  FakeRegion region({.edge_count = 1, .uplink_mbps = 100});
  region.get_edge(0).off_air_feed = "feed-0";
  const SubscriberGroup waiting = add_group(region, 7);
  SubscriberGroup others;
  while (others.size() < 3) {
    others.push_back(&region.add_subscriber("feed-1"));
    region.run_for(1s);
  }
  EXPECT_EQ(count_accepted(waiting), 6);
  // An open bug: the second one fits the budget, but would need 104% of the uplink if feed-0 started with small
  // payloads.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_accepted(others), 2), "Which is: 1");
}

// An open bug: the edge cannot tell feed-1 from the live feed above. With 96% of its uplink used, repairs do not fit.
TEST(Headers, ASecondFeedThatIsOffTheAirLeavesRoomForRepairs) {
  FakeRegion region({.edge_count = 1, .uplink_mbps = 100});
  region.get_edge(0).payload_bytes.reset();
  add_group(region, 6);
  region.add_subscriber("feed-1");
  settle_region(region);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(region.count_accepted(), 6), "count_accepted");
}

TEST(Headers, ABurstForAFeedThatIsOffTheAirFitsWhateverItsPayloads) {
  FakeRegion region({.edge_count = 1, .uplink_mbps = 100});
  region.get_edge(0).off_air_feed = "feed-0";
  region.run_for(4s);
  for (int index = 0; index < 8; ++index) region.add_subscriber("feed-0");
  settle_region(region);
  EXPECT_EQ(region.count_accepted(), 6);
}

TEST(Headers, ReserveCoversThoseThatHaveBeenMeasured) {
  for (const auto& [payload_bytes, expected_count] : {std::pair{std::optional(188.0), 6U}, {std::nullopt, 8U}}) {
    FakeRegion region({.edge_count = 2, .uplink_mbps = 100});
    for (size_t index = 0; index < 2; ++index) region.get_edge(index).payload_bytes = payload_bytes;
    const SubscriberGroup group = add_group(region, 8);
    settle_region(region);
    EXPECT_EQ(count_accepted(group), expected_count);
    EXPECT_EQ(has_reported(*group.back(), "uplink_saturated"), expected_count < 8);
  }
}

// The budget would take 20. Each needs 98 kbit/s with its messages, so 16 fit on the edge that survives.
TEST(Headers, ReserveCoversTheMessagesOfSlowFeeds) {
  FakeRegion region({.edge_count = 2, .uplink_mbps = 1.62, .bitrate_mbps = 0.064});
  const SubscriberGroup group = add_group(region, 20);
  settle_region(region);
  EXPECT_EQ(count_accepted(group), 16);
  EXPECT_TRUE(has_reported(*group.back(), "uplink_saturated"));
}

TEST(Shortage, FailoverWhoseNewClaimIsDelayedGivesTheQueueNothing) {
  FakeRegion region({.edge_count = 2, .uplink_mbps = 100, .round_trip = 10ms});
  const SubscriberGroup existing = add_group(region, 8);
  const SubscriberGroup queued = add_group(region, 3, 5);
  settle_region(region);
  FakeHost& subscriber = *existing[0];
  auto& selector = static_cast<EdgeSelector&>(*subscriber.service);
  const PeerId target = selector.get_edges()[1];
  // Only the edge that it leaves hears of the failover.
  subscriber.unreachable_hosts = {subscriber.links.at(target).remote};
  selector.set_sources(region.get_time(), target, {});
  cut_group(region, {&subscriber}, 1s);
  subscriber.unreachable_hosts.clear();
  settle_region(region);
  EXPECT_EQ(count_served(existing), 8);
  EXPECT_EQ(count_accepted(queued), 0);
}

}  // namespace
}  // namespace feedrelay
