// Moves a thread that has missed its deadline to a core that is known to run.
// A hypervisor stalls single virtual CPUs for tens of milliseconds, and the guest's scheduler does not notice. The
// timers and the waiting threads of that CPU stall with it. journal/cpu-stalls.md has the measurements.
#pragma once

#include <sys/types.h>

#include <functional>
#include <thread>

#include "platform/sleep_state.h"

namespace feedrelay {

// Watches the thread that constructs it, from a thread that stays on other cores.
class ThreadWatchdog {
 public:
  // `wake` ends the watched thread's sleep, and `on_running` is told of each check that finds it awake. Both are called
  // on the other thread.
  ThreadWatchdog(
      const SleepState& sleep, std::function<void()> wake, std::function<void()> on_running = [] {});

 private:
  void watch_deadlines(const std::stop_token& stop) const;
  cpu_set_t read_allowed_cores() const;
  void leave_core(int core) const;
  void move_thread_to(int core) const;

  const SleepState& sleep_;
  const std::function<void()> wake_;
  const std::function<void()> on_running_;
  const pid_t thread_id_;
  std::jthread thread_;
};

}  // namespace feedrelay
