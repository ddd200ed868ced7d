#include "control/routing/churn_limiter.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

constexpr Duration kDelay = 2500ms;
constexpr Duration kStep = 50ms;

class ChurnLimiterTest : public testing::Test {
 protected:
  // A damped node changes nothing. Returns the share of the time in which it is not damped.
  double run_for(Duration duration, size_t changes_per_step, size_t live_feed_count) {
    Duration search_time{};
    for (const Instant end = now_ + duration; now_ < end; now_ += kStep) {
      limiter_.update(now_, {limiter_.is_damped(now_) ? 0 : changes_per_step, live_feed_count, kDelay, is_congested_});
      if (!limiter_.is_damped(now_)) search_time += kStep;
    }
    return to_seconds(search_time) / to_seconds(duration);
  }

  ChurnLimiter limiter_;
  Instant now_{1h};
  bool is_congested_ = true;
};

TEST_F(ChurnLimiterTest, AFailoverOfEveryFeedOncePerDelayIsNotDamped) {
  for (int fault_index = 0; fault_index < 20; ++fault_index) {
    EXPECT_EQ(run_for(kStep, 64 * 8, 64), 1);
    EXPECT_EQ(run_for(kDelay, 0, 64), 1);
  }
}

TEST_F(ChurnLimiterTest, LastingChurnDecaysAndIsForgottenAfterItsEnd) {
  const double early_share = run_for(4 * kDelay, 50, 8);
  const double late_share = run_for(80 * kDelay, 50, 8);
  EXPECT_LT(early_share, 0.1);
  EXPECT_LT(late_share, early_share / 2);
  EXPECT_GT(late_share, 0);
  run_for(16 * kDelay, 0, 8);
  EXPECT_EQ(run_for(kStep, 1000, 8), 0);
  run_for(2 * kDelay, 0, 8);
  EXPECT_FALSE(limiter_.is_damped(now_));
}

TEST_F(ChurnLimiterTest, WithoutCongestionOnlyLastingChurnIsDamped) {
  is_congested_ = false;
  for (int fault_index = 0; fault_index < 20; ++fault_index) {
    EXPECT_EQ(run_for(1s, 1000, 8), 1);
    EXPECT_EQ(run_for(kDelay, 0, 8), 1);
  }
  run_for(2 * kDelay, 50, 8);
  EXPECT_LT(run_for(40 * kDelay, 50, 8), 0.02);
}

}  // namespace
}  // namespace feedrelay
