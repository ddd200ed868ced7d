// Limits the CPU time of another process with SIGSTOP and SIGCONT, which unlike a cgroup needs no privilege and has no
// minimum quota.
#pragma once

#include <thread>
#include <vector>

#include "lab/run/child_process.h"

namespace feedrelay::lab {

// What a throttle reads and controls: a process and the time.
class ThrottleTarget {
 public:
  virtual ~ThrottleTarget() = default;
  virtual Instant read_clock() = 0;
  // Returns early if the throttle ends.
  virtual void sleep_until(Instant time) = 0;
  virtual bool has_throttle_ended() = 0;
  virtual Duration read_cpu_time() = 0;
  virtual std::vector<pid_t> list_threads() = 0;
  // Returns 0 for a thread that has ended.
  virtual Duration read_thread_cpu_time(pid_t thread_id) = 0;
  virtual void send_signal(int signal_number) = 0;
};

class ProcessThrottleTarget final : public ThrottleTarget {
 public:
  ProcessThrottleTarget(const ChildProcess& process, std::stop_token stop)
      : process_(process), stop_(std::move(stop)) {}

  Instant read_clock() override;
  void sleep_until(Instant time) override;
  bool has_throttle_ended() override { return stop_.stop_requested(); }
  Duration read_cpu_time() override { return process_.read_cpu_time(); }
  std::vector<pid_t> list_threads() override;
  Duration read_thread_cpu_time(pid_t thread_id) override;
  void send_signal(int signal_number) override;

 private:
  const ChildProcess& process_;
  std::stop_token stop_;
};

// The process gets `cores` times kThrottlePeriod of CPU time in each period. What it leaves unused is lost, except
// after an early stop, and what it overdraws is taken from the next periods. What the signals cost its idle threads
// does not count, up to a limit per thread. Returns when the throttle ends, and leaves the process running.
void run_throttle(ThrottleTarget& target, double cores);

// Calls run_throttle on a thread of its own, until its destruction.
class CpuThrottle {
 public:
  // `process` outlives the throttle.
  CpuThrottle(const ChildProcess& process, double cores);

 private:
  std::jthread thread_;
};

}  // namespace feedrelay::lab
