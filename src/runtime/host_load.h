// Measures whether other threads and processes leave this one enough CPU time.
#pragma once

#include <sched.h>

#include <istream>

#include "base/units.h"

namespace feedrelay {

// Clock ticks since boot. Time that a hypervisor has taken counts as busy.
struct CpuTicks {
  uint64_t idle_count = 0;
  uint64_t total_count = 0;
};

// Sums the lines of `cores` in the text of /proc/stat.
CpuTicks parse_cpu_ticks(std::istream& text, const cpu_set_t& cores);
// Of the cores that the calling thread may run on.
CpuTicks read_cpu_ticks();
double compute_busy_fraction(const CpuTicks& start, const CpuTicks& end);

// How long the calling thread has waited for a core since it started.
Duration read_run_queue_time();

}  // namespace feedrelay
