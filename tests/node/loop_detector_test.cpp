#include "node/loop_detector.h"

#include <gtest/gtest.h>

#include "node/input_history.h"

namespace feedrelay {
namespace {

class LoopDetectorTest : public testing::Test {
 protected:
  LoopStatus add_input(Duration duration, Duration period = 24h) {
    for (const Duration end = time_ + duration; time_ < end; time_ += 5ms)
      detector_.add_fingerprint(Instant{time_}, static_cast<uint64_t>((period + time_ % period).count()));
    return detector_.get_status();
  }

  LoopDetector detector_;
  Duration time_{};
};

TEST_F(LoopDetectorTest, RulesOutOnlyPeriodsThatItsInputCovers) {
  EXPECT_EQ(detector_.get_status().min_period, 0s);
  EXPECT_NEAR(to_seconds(add_input(3s).min_period), 2.8, 0.01);
  EXPECT_EQ(add_input(1min).min_period, kMaxInputLag);
  time_ += 5s;
  EXPECT_LT(add_input(1s).min_period, 1s);
  EXPECT_FALSE(detector_.get_status().is_looping);
}

TEST_F(LoopDetectorTest, ReportsALoopForAsLongAsItLasts) {
  for (const Duration period : {35ms, 515ms, 12'000ms}) {
    add_input(period + 200ms, period);
    for (int step = 0; step < 700; ++step) {
      const LoopStatus status = add_input(100ms, period);
      ASSERT_TRUE(status.is_looping);
      ASSERT_EQ(status.min_period, period);
    }
    EXPECT_FALSE(add_input(2s).is_looping);
  }
}

}  // namespace
}  // namespace feedrelay
