#include "core/feed/source_clock.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

class SourceClockTest : public testing::Test {
 protected:
  SourceClockTest() { clock.update(Instant{}, 1000ms, 150ms); }

  SourceClock clock{1000ms, 150ms};
};

TEST_F(SourceClockTest, IgnoresTheErrorOfASampleThatWaitedInAQueue) {
  clock.update(Instant{22s}, 1040ms, 230ms);
  EXPECT_EQ(clock.get_offset(), 1000ms);
}

TEST_F(SourceClockTest, FollowsDriftOverALongerRoute) {
  clock.update(Instant{1s}, 1040ms, 300ms);
  clock.update(Instant{31s}, 1043ms, 300ms);
  EXPECT_EQ(clock.get_offset(), 1003ms);
}

TEST_F(SourceClockTest, IgnoresAJumpOfAnUncertainMeasurement) {
  clock.update(Instant{22s}, 1300ms, 900ms);
  clock.update(Instant{23s}, 960ms, 900ms);
  EXPECT_EQ(clock.get_offset(), 1000ms);
}

TEST_F(SourceClockTest, AdoptsAMeasurementOverAShorterRoundTrip) {
  clock.update(Instant{1s}, 990ms, 130ms);
  EXPECT_EQ(clock.get_offset(), 990ms);
}

TEST_F(SourceClockTest, SlewsOnceReleasesHaveBegun) {
  clock.start_slewing();
  clock.update(Instant{1s}, 990ms, 130ms);
  EXPECT_EQ(clock.get_offset(), 998ms);
}

TEST_F(SourceClockTest, NeverKeepsAKnownErrorAboveHalfTheTolerance) {
  clock.start_slewing();
  clock.update(Instant{1ms}, 1070ms, 10ms);
  EXPECT_EQ(clock.get_offset(), 1060ms);
  clock.update(Instant{2ms}, 970ms, 10ms);
  EXPECT_EQ(clock.get_offset(), 980ms);
}

TEST_F(SourceClockTest, KeepsAnOffsetThatTheWallClocksConfirmWhenOneDirectionGetsShorter) {
  clock.update(Instant{1s}, 1000ms, 150ms, {1001ms});
  clock.update(Instant{6s}, 975ms, 100ms, {1001ms});
  clock.update(Instant{7s}, 975ms, 99ms, {1001ms});
  EXPECT_EQ(clock.get_offset(), 1000ms);
}

// The first estimate is 64 ms off, and its queue drains within 4 s.
TEST(SourceClock, NoWrongWallClockHoldsAnEstimateThatPassesIt) {
  for (Duration wall_error = 5ms; wall_error < 70ms; wall_error += 1ms) {
    SourceClock clock(936ms, 278ms);
    for (int step = 0; step <= 16; ++step) {
      const Duration queue_delay = 128ms - step * 8ms;
      clock.update(Instant{step * 250ms}, 1000ms - queue_delay / 2, 150ms + queue_delay, {1000ms - wall_error});
    }
    EXPECT_EQ(clock.get_offset(), 1000ms) << to_milliseconds(wall_error);
  }
}

TEST_F(SourceClockTest, BoundsABiasedFirstEstimateBySynchronizedWallClocks) {
  clock.update(Instant{1s}, 1000ms, 150ms, {1052ms, 4ms});
  EXPECT_EQ(clock.get_offset(), 1048ms);
}

TEST_F(SourceClockTest, IgnoresWallClocksThatAreUnsynchronizedOrRefuted) {
  for (const HostClock& hosts : {HostClock{1052ms}, HostClock{1080ms, 4ms}, HostClock{17'050ms}}) {
    clock.update(Instant{1s}, 1000ms, 150ms, hosts);
    EXPECT_EQ(clock.get_offset(), 1000ms);
  }
}

}  // namespace
}  // namespace feedrelay
