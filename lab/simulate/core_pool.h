// The cores of one simulated host, which its runnable threads share equally.
#pragma once

#include <map>

#include "lab/scenario/scenario.h"

namespace feedrelay::lab {

// `now` never decreases from one call to the next.
class CorePool {
 public:
  // It must not move, and must stay valid while the pool is used.
  struct Thread {
    double end_service = 0;  // Its work is complete when the pool's service time reaches this.
    Duration runnable_since = kForever;
    Duration runnable_time{};  // Before `runnable_since`.
  };

  // `core_count` may be fractional or infinite. One thread uses one core at most.
  explicit CorePool(double core_count) : core_count_(core_count) {}

  void add_work(Duration now, Thread& thread, Duration cpu_time);
  // Work of a higher priority, which takes the cores in the following calls of run_priority_work.
  void add_priority_work(Duration cpu_time) { priority_work_ += cpu_time; }
  // Call it every `interval`. The other threads keep a small share of that time.
  void run_priority_work(Duration now, Duration interval);
  // The hypervisor runs no thread before `end`.
  void steal_cores(Duration now, Duration end);
  // When the thread's work will be complete if the number of runnable threads stays as it is. -kForever if it has none.
  Duration predict_end_time(Duration now, const Thread& thread);
  // The time in which the thread has run or waited for a core.
  Duration read_runnable_time(Duration now, const Thread& thread);
  // The sum over the cores of the time in which they were used or stolen. The core count must be finite.
  Duration read_busy_time(Duration now);
  // The part of that which steal_cores has taken.
  Duration read_hypervisor_time(Duration now) const;

  double get_core_count() const { return core_count_; }
  Duration get_steal_end_time() const { return steal_end_time_; }

 private:
  void advance_time(Duration now);
  // The share of a core that each runnable thread gets.
  double get_thread_share() const;

  double core_count_;
  Duration time_ = -kForever;
  Duration steal_end_time_ = -kForever;
  // In seconds, because whole nanoseconds would round short steps down to no progress.
  double service_time_ = 0;  // The CPU time of a thread that is always runnable.
  double used_time_ = 0;
  Duration stolen_time_{};      // By the hypervisor, or by work of a higher priority.
  Duration hypervisor_time_{};  // Until `hypervisor_end_time_`.
  Duration hypervisor_end_time_ = -kForever;
  Duration priority_work_{};
  std::multimap<double, Thread*> runnable_threads_;  // By end_service.
};

}  // namespace feedrelay::lab
