// The cost of a search does not grow with the number of regions, and a late feed still finds any healthy one.
#include <gtest/gtest.h>

#include "tests/control/routing/scheduler_fixture.h"

namespace feedrelay {
namespace {

constexpr Duration kDelay = SchedulerFixture::kDelay;
constexpr size_t kRegionCount = 8;

// Each region has one gateway, whose chain fails.
class SearchRegionsTest : public testing::Test {
 protected:
  SearchRegionsTest() {
    for (size_t index = 0; index < kRegionCount; ++index) {
      fixture_.candidates[index].group = index;
      fixture_.sources[index].offer.penalty = kFailingPenalty;
    }
  }

  SchedulerFixture fixture_{kRegionCount, {.own_key = SchedulerFixture::kOwnKey}};
};

TEST_F(SearchRegionsTest, AFeedThatIsOnTimeQueriesThreeRegions) {
  fixture_.run_for(kDelay);
  EXPECT_EQ(fixture_.count_pulls(PullMode::kLive), 1);
  EXPECT_EQ(fixture_.count_pulls(PullMode::kQuery), 3);
}

TEST_F(SearchRegionsTest, ABusyNodePassesAQueryOnToTwoRegions) {
  fixture_.feed.demand = {.query_end = fixture_.now + 2 * kDelay};
  fixture_.scheduler.set_share({.has_room = false});
  fixture_.run_for(kDelay);
  EXPECT_EQ(fixture_.count_pulls(PullMode::kQuery), 2);
}

TEST_F(SearchRegionsTest, RegionsBehindSuspectLinksDoNotDisplaceAHealthyOne) {
  for (size_t index = 0; index + 1 < kRegionCount; ++index) fixture_.sources[index].state.is_suspect = true;
  fixture_.sources.back().offer.penalty = 0;
  fixture_.run_for(kDelay);
  EXPECT_EQ(fixture_.scheduler.get_current_source(), &fixture_.sources.back());
}

TEST_F(SearchRegionsTest, ALateFeedOfABusyNodeFindsTheLastRegion) {
  fixture_.scheduler.set_share({.has_room = false});
  fixture_.sources.back().offer.penalty = 0;
  fixture_.run_for(kDelay);
  ASSERT_FALSE(fixture_.sources.back().was_live);
  fixture_.lag = 1h;
  fixture_.run_for(kDelay * 3 / 5);
  EXPECT_EQ(fixture_.scheduler.get_current_source(), &fixture_.sources.back());
}

}  // namespace
}  // namespace feedrelay
