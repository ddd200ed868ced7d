// The range that a replaced source keeps after a move.
#include <gtest/gtest.h>

#include "tests/control/routing/scheduler_fixture.h"

namespace feedrelay {
namespace {

TEST(SourceHandoverTest, AnEdgeThatSuspectsAFaultAndSendsNothingKeepsNoLateRange) {
  SchedulerFixture fixture(2, {.has_common_last_mile = true});
  fixture.run_for(3s);
  FakeSource& isolated = fixture.sources[0];
  ASSERT_TRUE(isolated.is_live());
  isolated.offer.penalty = kSuspectPenalty;
  isolated.has_heartbeat = fixture.has_heartbeat = false;
  fixture.lag = 1h;
  while (fixture.get_margin() > SchedulerFixture::kDelay / 2) fixture.run_step();
  EXPECT_EQ(fixture.sources[1].pull, Pull{PullMode::kLive});
  EXPECT_FALSE(isolated.is_live());
}

}  // namespace
}  // namespace feedrelay
