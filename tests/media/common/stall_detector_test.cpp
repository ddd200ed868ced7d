#include "media/common/stall_detector.h"

#include <gtest/gtest.h>

#include "media/common/overdue_detector.h"

namespace feedrelay {
namespace {

TEST(StallDetector, MeasuresOnlyTheTimeInWhichInputArrivesWithoutOutput) {
  StallDetector detector;
  Instant now{1h};
  uint64_t input_count = 0;
  const auto run_for = [&](Duration duration, uint64_t input_step, uint64_t output_count) {
    Duration result{};
    for (const Instant end = now + duration; now < end;)
      result = detector.update_counts(now += 10ms, input_count += input_step, output_count);
    return result;
  };
  run_for(10ms, 1, 1);
  EXPECT_EQ(run_for(1s, 1, 1), 1s);
  EXPECT_EQ(run_for(1s, 0, 1), 1s) << "the input has stopped";
  EXPECT_EQ(run_for(1s, 0, 1), 0s) << "it has stopped for good";
  run_for(10ms, 1, 2);
  now += 1min;
  EXPECT_EQ(run_for(10ms, 1, 2), 50ms) << "the process was suspended";
  EXPECT_EQ(run_for(10ms, 1, 3), 0s);
  run_for(1400ms, 0, 3);
  EXPECT_EQ(run_for(10ms, 1, 3), 200ms) << "the sender has paused";
}

// The encoder sends every 10 ms, except in its pause. Returns the first time at which a packet is overdue.
std::optional<Duration> find_overdue_time(Duration pause_begin, Duration pause_end, Duration last_release_time) {
  constexpr Duration kLatency = 1s;
  const auto is_sending = [&](Duration time) { return time >= 0s && (time < pause_begin || time >= pause_end); };
  OverdueDetector detector;
  uint64_t received_count = 0;
  uint64_t released_count = 0;
  for (Duration time{}; time < 10s; time += 10ms) {
    received_count += is_sending(time) ? 1 : 0;
    released_count += is_sending(time - kLatency) && time <= last_release_time ? 1 : 0;
    if (detector.update_counts(Instant{1h + time}, received_count, released_count, kLatency)) return time;
  }
  return std::nullopt;
}

TEST(OverdueDetector, TellsAStalledLibraryFromAPauseWithinTheShortestInputTimeout) {
  EXPECT_EQ(find_overdue_time(2s, 2300ms, 1h), std::nullopt);
  EXPECT_EQ(find_overdue_time(2s, 5s, 1h), std::nullopt);
  EXPECT_EQ(find_overdue_time(1h, 1h, 3s), 3060ms);
}

}  // namespace
}  // namespace feedrelay
