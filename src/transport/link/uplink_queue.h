// Estimates the queue that a worker's own bursts build on its uplink, which its peers would report as their paths'.
#pragma once

#include <algorithm>
#include <utility>

#include "core/base/units.h"

namespace feedrelay {

class UplinkQueue {
 public:
  // `duration` is the time that the uplink takes for a burst that was sent at `now`.
  void add_burst(Instant now, Duration duration) {
    drain_time_ = std::max(drain_time_, now) + duration;
    peak_delay_ = std::max(get_peak_delay(now), drain_time_ - now);
    burst_time_ = now;
  }
  // The recent maximum, which falls by 10 ms a second.
  Duration get_peak_delay(Instant now) const { return std::max<Duration>(peak_delay_ - (now - burst_time_) / 100, 0s); }

 private:
  Instant drain_time_ = kLongAgo;
  Instant burst_time_ = kLongAgo;
  Duration peak_delay_{};
};

}  // namespace feedrelay
