// How admitted and queued subscriptions follow an amendment, also one that some nodes lack.
#include <gtest/gtest.h>

#include "tests/control/admission/subscriber_group.h"
#include "tests/support/test_revocation.h"

namespace feedrelay {
namespace {

Rights make_rights(const std::string& feed, uint32_t priority = 0) {
  return {{{{feed}, {}, kTestStartWallTime + 1000h}}, false, priority};
}

void amend_at(const FakeHost& node, const FakeHost& subscriber, const Rights& rights, uint64_t version = 1) {
  const Revocation entry = sign_amendment_entry(subscriber.identity.serial, rights, version);
  ASSERT_TRUE(node.credentials->get_revocations().add_entries({&entry, 1}));
}

void amend_everywhere(FakeRegion& region, const FakeHost& subscriber, const Rights& rights) {
  for (const NodeConfig& node : region.get_config().nodes) {
    const size_t index = std::stoul(node.name.substr(node.name.find('-') + 1));
    amend_at(node.role == Role::kEdge ? region.get_edge(index) : region.get_gateway(index), subscriber, rights);
  }
}

FakeHost& add_holder(FakeRegion& region, const std::string& feed = "*") {
  FakeHost& subscriber = region.add_subscriber("feed-0", {.subscribe_feeds = {feed}}, "amended-holder");
  region.run_for(2s);
  return subscriber;
}

TEST(Amendment, AHigherPriorityKeepsTheNewestSubscriptionOnAirInAShortage) {
  FakeRegion region({.edge_count = 3, .uplink_mbps = 100});
  const SubscriberGroup others = add_group(region, 15);
  FakeHost& newest = add_holder(region);
  amend_everywhere(region, newest, make_rights("*", 9));
  region.run_for(3s);
  EXPECT_LT(region.get_longest_outage(), 50ms);
  for (size_t index = 0; index < 2; ++index) {
    region.kill_host(region.get_edge(index));
    region.run_for(10s);
  }
  EXPECT_TRUE(newest.is_served());
  EXPECT_EQ(count_suspended(others, "region_full"), 8);
}

TEST(Amendment, AHigherPriorityMovesAQueuedRequestToTheFront) {
  FakeRegion region({.edge_count = 2, .uplink_mbps = 100});
  const SubscriberGroup admitted = add_group(region, 8);
  const SubscriberGroup queued = add_group(region, 4);
  FakeHost& last = add_holder(region);
  amend_everywhere(region, last, make_rights("*", 9));
  region.run_for(2s);
  region.remove_subscriber(*admitted[0]);
  region.run_for(3s);
  EXPECT_TRUE(last.is_accepted());
  EXPECT_EQ(count_accepted(queued), 0);
}

TEST(Amendment, AWithdrawnFeedEndsOnlyThatSubscription) {
  FakeRegion region({});
  const SubscriberGroup others = add_group(region, 10);
  FakeHost& holder = add_holder(region);
  amend_everywhere(region, holder, make_rights("feed-1"));
  region.run_for(500ms);
  EXPECT_FALSE(holder.is_served());
  region.run_for(2s);
  EXPECT_EQ(holder.verdicts.back().second.reason, "forbidden");
  EXPECT_TRUE(holder.verdicts.back().second.is_final_refusal());
  EXPECT_LT(get_longest_outage(others), 50ms);
}

TEST(Amendment, AGatewayAndAnEdgeThatMissedItRefuseNobodyForGood) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    FakeRegion region({.seed = seed});
    FakeHost& holder = region.add_subscriber("feed-0", {.subscribe_feeds = {"feed-1"}}, "amended-holder");
    amend_at(region.get_gateway(1), holder, make_rights("*"));
    for (size_t index = 1; index < 4; ++index) amend_at(region.get_edge(index), holder, make_rights("*"));
    region.run_for(5s);
    EXPECT_TRUE(holder.is_served()) << "seed " << seed;
  }
}

TEST(Amendment, ASubscriptionAboveItsLimitEndsWithItsWindow) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    FakeRegion region({.seed = seed});
    const SubscriberGroup group{&add_holder(region), &add_holder(region), &add_holder(region)};
    const WallTime end = kTestStartWallTime + region.get_time().time_since_epoch() + 8s;
    Rights rights{{{{"*"}, {}, end}, {{"*"}, end + 24h, end + 25h}}};
    rights.max_subscriptions = 1;
    for (const FakeHost* subscriber : group) amend_everywhere(region, *subscriber, rights);
    region.run_for(7900ms);
    ASSERT_EQ(count_suspended(group, "subscription_limit"), 2) << "seed " << seed;
    region.run_for(2s);
    for (const FakeHost* subscriber : group)
      EXPECT_EQ(subscriber->verdicts.back().second.reason, "grant_not_started") << "seed " << seed;
  }
}

TEST(Amendment, AnEdgeThatMissedAnExtensionCostsOnlyAFailover) {
  FakeRegion region({});
  FakeHost& holder = add_holder(region);
  const WallTime end = kTestStartWallTime + region.get_time().time_since_epoch() + 5s;
  Rights rights{{{{"*"}, {}, end}, {{"*"}, end + 24h, end + 25h}}};
  amend_everywhere(region, holder, rights);
  region.run_for(1s);
  rights.windows[0].end += 1h;
  for (size_t index = 0; index < 4; ++index) {
    if (&region.get_edge(index) != holder.find_pulled_edge()) amend_at(region.get_edge(index), holder, rights, 2);
  }
  amend_at(region.get_gateway(1), holder, rights, 2);
  region.run_for(10s);
  EXPECT_TRUE(holder.is_served());
  EXPECT_EQ(holder.verdicts.size(), 1U);
  EXPECT_LT(holder.longest_outage, 500ms);
}

}  // namespace
}  // namespace feedrelay
