#include "media/udp/arrival_clock.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

ClockPair create_clock_pair(Duration time, Duration step = {}) {
  return {Instant(time), WallTime(1000h + time + step)};
}

TEST(ArrivalClock, ConvertsTimestampsFromBothSidesOfAStep) {
  for (const Duration step : {Duration(-1h), Duration(-300ms), Duration(300ms), Duration(1h)}) {
    ArrivalClock clock(create_clock_pair(0ms));
    EXPECT_EQ(clock.convert(WallTime(1000h + 10ms), create_clock_pair(15ms)), Instant(10ms));
    EXPECT_EQ(clock.convert(WallTime(1000h + 20ms), create_clock_pair(50ms, step)), Instant(20ms));
    EXPECT_EQ(clock.convert(WallTime(1000h + 30ms + step), create_clock_pair(50ms, step)), Instant(30ms));
    EXPECT_EQ(clock.convert(WallTime(1000h + 5s + step), create_clock_pair(5010ms, step)), Instant(5s));
  }
}

TEST(ArrivalClock, UsesThePresentForAnImpossibleTimestamp) {
  ArrivalClock clock(create_clock_pair(0ms));
  EXPECT_EQ(clock.convert(WallTime(), create_clock_pair(15ms)), Instant(15ms));
  EXPECT_EQ(clock.convert(WallTime(2000h), create_clock_pair(16ms)), Instant(16ms));
}

}  // namespace
}  // namespace feedrelay
