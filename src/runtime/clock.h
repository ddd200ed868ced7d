// The host's clocks.
#pragma once

#include "base/units.h"

namespace feedrelay {

Instant read_monotonic_clock();
WallTime read_wall_clock();
// User plus system time of the calling thread.
Duration read_thread_cpu_time();

struct ClockPair {
  Instant monotonic_time;
  WallTime wall_time;
};

// The same moment on both clocks, even if the thread is preempted between two readings.
ClockPair read_clock_pair();

}  // namespace feedrelay
