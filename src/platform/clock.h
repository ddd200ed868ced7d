// The host's clocks.
#pragma once

#include "core/base/host_clock.h"
#include "core/base/units.h"

namespace feedrelay {

// CLOCK_MONOTONIC through a SlewFilter. They differ once the process has seen a fast slew or a suspend.
Instant read_monotonic_clock();
// read_monotonic_clock minus CLOCK_MONOTONIC. It changes only in steps of over a millisecond.
Duration read_monotonic_clock_lead();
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
