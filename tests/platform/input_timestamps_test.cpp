#include "platform/input_timestamps.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

constexpr ClockPair kEmptyTime{Instant{100s}, WallTime{1'800'000'000s}};

ClockPair advance_clocks(Duration elapsed, Duration step = {}) {
  return {kEmptyTime.monotonic_time + elapsed, kEmptyTime.wall_time + elapsed + step};
}

TEST(InputTimestamps, GiveTheWaitSinceTheArrival) {
  EXPECT_EQ(compute_input_wait(kEmptyTime.wall_time + 5ms, kEmptyTime, advance_clocks(20ms)), 15ms);
  EXPECT_EQ(compute_input_wait(kEmptyTime.wall_time, kEmptyTime, advance_clocks(1h)), 1h);
}

TEST(InputTimestamps, AreIgnoredIfTheyAreFromAnotherClock) {
  for (const Duration offset : std::initializer_list<Duration>{-1h, -10ms, 20ms, 1h})
    EXPECT_EQ(compute_input_wait(kEmptyTime.wall_time + 5ms + offset, kEmptyTime, advance_clocks(20ms)), 0s);
}

TEST(InputTimestamps, AreIgnoredAfterAStepOfTheWallClock) {
  for (const Duration step : std::initializer_list<Duration>{-1h, -3ms, 3ms, 1h})
    EXPECT_EQ(compute_input_wait(kEmptyTime.wall_time + 5ms, kEmptyTime, advance_clocks(20ms, step)), 0s);
}

}  // namespace
}  // namespace feedrelay
