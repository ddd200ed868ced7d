// Moves a thread that has missed its deadline to a core that is known to run.
// A hypervisor stalls single virtual CPUs for tens of milliseconds, and the guest's scheduler does not notice. The
// timers and the waiting threads of that CPU stall with it. journal/cpu-stalls.md has the measurements.
#pragma once

#include <sched.h>

#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/units.h"

namespace feedrelay {

// Watches the thread that constructs it, from one thread in each half of its cores. With one core it does nothing.
class ThreadWatchdog {
 public:
  // Both functions are called on other threads. `get_deadline` returns when the watched thread's sleep has to end, or
  // kLongAgo while it runs. `wake` ends its sleep.
  ThreadWatchdog(std::function<Instant()> get_deadline, std::function<void()> wake);

 private:
  void watch_deadlines(const std::stop_token& stop);
  void move_thread_here(Instant deadline);

  const std::function<Instant()> get_deadline_;
  const std::function<void()> wake_;
  const pid_t thread_id_;
  std::mutex move_mutex_;
  Instant moved_deadline_ = kNever;  // The thread is moved once for each deadline.
  std::vector<std::jthread> threads_;
};

}  // namespace feedrelay
