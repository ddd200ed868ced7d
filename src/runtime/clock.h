// The host's clocks.
#pragma once

#include "base/host_clock.h"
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

// The wall clock, with the error bound that the host's time service maintains. Each thread reads that bound once per
// second.
HostClock read_host_clock();

// Changes when the host reboots or is suspended, which resets or stops its monotonic clock. Zero if it is unknown.
uint64_t read_monotonic_clock_id();

}  // namespace feedrelay
