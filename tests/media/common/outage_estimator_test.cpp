#include "media/common/outage_estimator.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

// After 1,000 packets, one per millisecond.
uint32_t count_loss_without_timestamps(Duration pause, uint16_t sequence) {
  OutageEstimator estimator;
  for (uint16_t index = 0; index < 1000; ++index) estimator.add_packet(Instant(index * 1ms), {1, index, 0});
  return estimator.add_packet(Instant(1s + pause), {1, sequence, 0});
}

TEST(OutageEstimator, CountsByTheArrivalTimesIfTheTimestampsAreConstant) {
  EXPECT_EQ(count_loss_without_timestamps(5s, 6000), 5000);
  EXPECT_EQ(count_loss_without_timestamps(5s, 0), 0) << "a restart";
  EXPECT_EQ(count_loss_without_timestamps(10ms, 6000), 0) << "a step without a pause";
}

}  // namespace
}  // namespace feedrelay
