#include "control/admission/edge/claim_fences.h"

#include <gtest/gtest.h>

#include "tests/control/admission/subscriber_group.h"

namespace feedrelay {
namespace {

TEST(ClaimFences, OnlyAHigherGenerationPassesWithinOneLease) {
  for (const ClaimKind max_kind : {ClaimKind::kStandby, ClaimKind::kRepair}) {
    const Instant now;
    const SubscriptionKey key{};
    ClaimFences fences;
    fences.add_fence(now, {key, 5, max_kind});
    EXPECT_EQ(fences.get_max_kind(now, key, 6), ClaimKind::kPrimary);
    fences.expire_fences(now + 7s);
    EXPECT_EQ(fences.get_max_kind(now + 7s, key, 5), max_kind);
    EXPECT_EQ(fences.get_max_kind(now + 8s, key, 5), ClaimKind::kPrimary);
  }
}

TEST(ClaimFences, EndedClaimsReturnAtALimitedRateWhateverTheirGeneration) {
  const SubscriptionKey key{};
  ClaimFences fences;
  uint32_t return_count = 0;
  for (Instant now; now < Instant{19s}; now += 50ms) {
    fences.expire_fences(now);
    if (fences.get_max_kind(now, key, return_count + 1) != ClaimKind::kStandby)
      fences.add_fence(now, {key, ++return_count, ClaimKind::kStandby});
  }
  EXPECT_EQ(return_count, 8 + 9);
}

TEST(ClaimFences, ASubscriberCanReturnToEitherEdgeAfterTwoFailovers) {
  for (size_t restored_index = 0; restored_index < 2; ++restored_index) {
    FakeRegion region({.edge_count = 3});
    FakeHost& subscriber = region.add_subscriber("feed-0");
    region.run_for(10s);
    std::vector<FakeHost*> previous_edges;
    for (const Duration interval : {4s, 2s}) {
      ASSERT_TRUE(subscriber.is_served());
      subscriber.unreachable_hosts.insert(previous_edges.emplace_back(subscriber.find_pulled_edge()));
      region.run_for(interval);
    }
    subscriber.unreachable_hosts.erase(previous_edges[restored_index]);
    region.run_for(2s);
    ASSERT_TRUE(subscriber.is_served());
    region.kill_host(*subscriber.find_pulled_edge());
    region.run_for(2s);
    EXPECT_TRUE(subscriber.is_served()) << restored_index;
  }
}

TEST(ClaimFences, ASubscriberCanReturnToItsFirstEdgeAfterQuickFailovers) {
  for (size_t edge_count = 3; edge_count <= 6; ++edge_count) {
    FakeRegion region({.edge_count = edge_count});
    FakeHost& subscriber = region.add_subscriber("feed-0");
    region.run_for(10s);
    FakeHost* first_edge = subscriber.find_pulled_edge();
    for (size_t index = 0; index < edge_count; ++index) {
      if (index + 1 == edge_count) subscriber.unreachable_hosts.erase(first_edge);
      subscriber.unreachable_hosts.insert(subscriber.find_pulled_edge());
      for (int step = 0; step < 20 && !subscriber.is_served(); ++step) region.run_for(100ms);
      ASSERT_TRUE(subscriber.is_served()) << "failover " << index << " of " << edge_count;
      region.run_for(200ms);
    }
  }
}

}  // namespace
}  // namespace feedrelay
