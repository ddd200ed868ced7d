// Converts the kernel's receive timestamps, which are on the wall clock, to the monotonic clock.
#pragma once

#include <algorithm>
#include <utility>

#include "platform/clock.h"

namespace feedrelay {

// The wall clock may be stepped while a datagram is queued. So a timestamp is tried against the offset between the
// clocks now, and against the offset before the last step. It must lie between the previous arrival and the present.
class ArrivalClock {
 public:
  explicit ArrivalClock(const ClockPair& start)
      : offset_(get_offset(start)), previous_offset_(offset_), arrival_time_(start.monotonic_time) {}

  // `now` was read after the datagram was received.
  Instant convert(WallTime timestamp, const ClockPair& now) {
    if (std::chrono::abs(get_offset(now) - offset_) > kTolerance)
      previous_offset_ = std::exchange(offset_, get_offset(now));
    Instant result = now.monotonic_time;
    for (const Duration offset : {previous_offset_, offset_}) {
      const Instant candidate(timestamp.time_since_epoch() - offset);
      if (candidate >= arrival_time_ - kTolerance && candidate <= now.monotonic_time + kTolerance) result = candidate;
    }
    return arrival_time_ = std::clamp(result, arrival_time_, now.monotonic_time);
  }

 private:
  // Above the error of reading two clocks, and far below the accuracy promised for a release.
  static constexpr Duration kTolerance = 1ms;

  static Duration get_offset(const ClockPair& pair) {
    return pair.wall_time.time_since_epoch() - pair.monotonic_time.time_since_epoch();
  }

  Duration offset_;
  Duration previous_offset_;
  Instant arrival_time_;
};

}  // namespace feedrelay
