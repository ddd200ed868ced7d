// Measures whether other threads and processes leave this one enough CPU time.
#pragma once

#include <sched.h>

#include <functional>
#include <istream>
#include <optional>

#include "core/base/units.h"

namespace feedrelay {

// Clock ticks since boot. Time that a hypervisor has taken counts as busy.
struct CpuTicks {
  uint64_t idle_count = 0;
  uint64_t total_count = 0;
  uint64_t stolen_count = 0;
};

// Sums the lines of `cores` in the text of /proc/stat.
CpuTicks parse_cpu_ticks(std::istream& text, const cpu_set_t& cores);
CpuTicks read_core_ticks(const cpu_set_t& cores);
// Of the cores that the calling thread may run on.
CpuTicks read_cpu_ticks();
double compute_busy_fraction(const CpuTicks& start, const CpuTicks& end);

// The busy share of the time for which the hypervisor has run the cores. A limit of the hypervisor that the work
// exceeds leaves none of that idle. Its stalls leave the share as it is, and no reduction of the work would end them.
class GrantedTimeMeter {
 public:
  explicit GrantedTimeMeter(const CpuTicks& ticks) : start_(ticks), previous_(ticks) {}

  // Repeats its last result until the cores have run for half of the time since the previous call, so that the few
  // ticks next to a stall make no sample.
  double measure_busy_fraction(const CpuTicks& ticks);

 private:
  CpuTicks start_;  // Of the current sample.
  CpuTicks previous_;
  double busy_fraction_ = 0;
};

// Of one thread, since it started.
struct ThreadTimes {
  Instant time;
  Duration run_time{};
  Duration run_queue_time{};  // It has waited for a core.
};

// Of the calling thread.
ThreadTimes read_thread_times(Instant now);

// Tells a thread how busy the cores are that it competes for.
class HostLoadMeter {
 public:
  // How many threads like this one may share the host.
  void set_peer_count(size_t peer_count) { peer_count_ = peer_count; }
  // Returns their busy fraction, or 0 unless the thread waits for them, and needs a considerable share of one alone or
  // a whole one with its peers. Work of a lower priority can fill the cores without harm, and a thread that needs
  // little still gets it. Only then is `read_ticks` called.
  double measure_load(const ThreadTimes& times, const std::function<CpuTicks()>& read_ticks);
  // True if the last call of measure_load has found the thread competing for the cores.
  bool is_competing() const { return ticks_.has_value(); }

 private:
  ThreadTimes times_{.time = kLongAgo};
  Instant contention_time_ = kLongAgo;
  Instant wait_time_ = kLongAgo;  // When it last waited for a considerable part of the time that it ran.
  double run_fraction_ = 0;       // A mean.
  size_t peer_count_ = 1;
  std::optional<CpuTicks> ticks_;
  Instant ticks_time_ = kLongAgo;
  double load_ = 0;
};

}  // namespace feedrelay
