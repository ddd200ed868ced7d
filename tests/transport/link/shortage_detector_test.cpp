#include "transport/link/shortage_detector.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

constexpr DataRate kDemand = DataRate::from_mbps(8);

class ShortageDetectorTest : public testing::Test {
 protected:
  // The peer receives `rate_factor` times the demand, and reports every 100 ms.
  void run_for(Duration duration, double rate_factor) {
    for (const Instant end = now_ + duration; now_ < end;) {
      received_bytes_ += static_cast<uint64_t>((kDemand * rate_factor).get_bytes(100ms));
      detector_.add_report(now_ += 100ms, received_bytes_, kDemand, 2500ms);
    }
  }

  ShortageDetector detector_;
  Instant now_{1h};
  uint64_t received_bytes_ = 0;
};

TEST_F(ShortageDetectorTest, ALinkIsShortUntilItDelivers) {
  run_for(200ms, 0);
  const Instant start = now_;
  run_for(2s, 1);
  EXPECT_EQ(detector_.get_shortage_time(), start);
}

TEST_F(ShortageDetectorTest, AShortageLastsUntilTheRateReturns) {
  run_for(1min, 1);
  run_for(2s, 0.4);
  const Instant end = now_;
  EXPECT_EQ(detector_.get_shortage_time(), end);
  run_for(1s, 1.1);
  EXPECT_EQ(detector_.get_shortage_time(), end);
}

TEST_F(ShortageDetectorTest, APauseDuringACatchUpIsNoShortage) {
  run_for(2s, 0.4);
  const Instant end = now_;
  run_for(700ms, 1.15);
  run_for(300ms, 0);
  EXPECT_EQ(detector_.get_shortage_time(), end);
}

TEST_F(ShortageDetectorTest, TheFirstReportAfterAnOutageShowsIt) {
  run_for(2s, 1);
  // The streams have timed out.
  detector_.add_report(now_ += 4s, received_bytes_, DataRate{}, 1h);
  EXPECT_EQ(detector_.get_shortage_time(), now_);
}

}  // namespace
}  // namespace feedrelay
