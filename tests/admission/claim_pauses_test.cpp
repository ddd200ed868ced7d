#include "admission/claim_pauses.h"

#include <gtest/gtest.h>

#include "tests/admission/subscriber_group.h"

namespace feedrelay {
namespace {

TEST(ClaimPauses, OnlyARenewalOfTheEndedClaimExtendsThePauseToOneLease) {
  for (const ClaimKind kind : {ClaimKind::kRepair, ClaimKind::kPrimary}) {
    const Instant now;
    const SubscriptionKey key{};
    ClaimPauses pauses(8s);
    pauses.add_pause(now, key, ClaimKind::kPrimary, now + 2s);
    EXPECT_TRUE(pauses.deny_claim(key, kind));
    pauses.expire_pauses(now + 7s);
    EXPECT_EQ(pauses.deny_claim(key, kind), kind == ClaimKind::kPrimary);
    pauses.expire_pauses(now + 8s);
    EXPECT_FALSE(pauses.deny_claim(key, kind));
  }
}

TEST(ClaimPauses, ASubscriberCanReturnToEitherEdgeAfterTwoFailovers) {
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

}  // namespace
}  // namespace feedrelay
