// Measures whether other threads and processes leave this one enough CPU time.
#pragma once

#include <sched.h>

#include <functional>
#include <istream>
#include <optional>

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

// How long one thread had waited for a core by `time`, from /proc/thread-self/schedstat.
struct SchedulerTimes {
  Instant time;
  Duration run_queue_time{};
};

SchedulerTimes read_scheduler_times();

class HostLoadMeter {
 public:
  // The busy fraction of the host's cores since the previous call, or 0 if the calling thread has hardly waited for
  // one: work of a lower priority can fill them without harm. `read_ticks` is called only while the thread waits.
  double measure_load(const SchedulerTimes& times, const std::function<CpuTicks()>& read_ticks);
  // The share of the last measurement that the thread spent waiting for a core.
  double get_run_queue_fraction() const { return run_queue_fraction_; }

 private:
  double run_queue_fraction_ = 0;
  Instant long_wait_time_ = kLongAgo;
  SchedulerTimes times_;
  std::optional<CpuTicks> ticks_;
};

}  // namespace feedrelay
