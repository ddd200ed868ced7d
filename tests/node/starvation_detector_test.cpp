#include "node/starvation_detector.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace feedrelay {
namespace {

constexpr Duration kStep = 50ms;

class StarvationDetectorTest : public testing::Test {
 protected:
  // Changes the margin by `slope` seconds per second. Returns for how long the subscription was starved.
  Duration run_for(Duration duration, double slope, bool has_impaired_edge, bool is_stalled = false) {
    Duration starved_time{};
    for (const Instant end = now_ + duration; now_ < end; now_ += kStep) {
      margin_ = std::clamp<Duration>(margin_ + scale_duration(kStep, slope), 0s, 2400ms);
      detector_.update(now_, {2500ms, margin_, to_seconds(2400ms - margin_) / 0.8, has_impaired_edge, is_stalled});
      if (detector_.is_starved()) starved_time += kStep;
    }
    return starved_time;
  }

 private:
  StarvationDetector detector_;
  Instant now_;
  Duration margin_ = 2400ms;
};

TEST_F(StarvationDetectorTest, IgnoresALagOfAllEdges) { EXPECT_EQ(run_for(5s, -1, false), 0s); }

TEST_F(StarvationDetectorTest, IgnoresTheFirstRepairRoundAfterAStall) {
  EXPECT_EQ(run_for(1200ms, -1, false, true), 0s);
  EXPECT_EQ(run_for(200ms, -1, true), 0s);
  EXPECT_EQ(run_for(3s, 0.5, true), 0s);
}

TEST_F(StarvationDetectorTest, IgnoresMarginThatIsLostBetweenImpairments) {
  EXPECT_EQ(run_for(100ms, -1, true), 0s);
  EXPECT_EQ(run_for(900ms, -1, false), 0s);
  EXPECT_EQ(run_for(100ms, -1, true), 0s);
}

TEST_F(StarvationDetectorTest, ReportsAFallingMarginUntilItRecovers) {
  EXPECT_GT(run_for(1200ms, -1, true), 0s);
  EXPECT_LT(run_for(3s, 0.5, true), 400ms);
}

TEST_F(StarvationDetectorTest, BacksOffIfNoEdgeHelps) {
  Duration starved_time{};
  for (int cycle = 0; cycle < 100; ++cycle) {
    starved_time += run_for(2s, -1, true);
    starved_time += run_for(kStep, 25, true);
  }
  EXPECT_LT(starved_time, 15s);
}

}  // namespace
}  // namespace feedrelay
