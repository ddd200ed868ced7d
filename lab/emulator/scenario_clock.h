// Converts between the true monotonic clock and scenario time.
#pragma once

#include <atomic>

#include "platform/clock.h"

namespace feedrelay::lab {

// Threads and processes may share it. Until time zero is set, it is an hour after construction, so the cluster starts
// up at negative times.
class ScenarioClock {
 public:
  void set_zero(Instant zero) { zero_ = zero; }

  Duration to_scenario_time(Instant instant) const { return instant - zero_.load(); }
  Instant to_instant(Duration time) const { return zero_.load() + time; }
  Duration read_time() const { return to_scenario_time(read_monotonic_clock()); }

 private:
  std::atomic<Instant> zero_{read_monotonic_clock() + 1h};
};

}  // namespace feedrelay::lab
