// Limits the CPU time of another process with SIGSTOP and SIGCONT, which unlike a cgroup needs no privilege and has no
// minimum quota.
#pragma once

#include <thread>

#include "lab/run/child_process.h"

namespace feedrelay::lab {

// `task_directory` is /proc/PID/task/TID. Returns 0 for a thread that has ended.
Duration read_thread_cpu_time(const std::filesystem::path& task_directory);

// The process gets `cores` times kThrottlePeriod of CPU time in each period. What it leaves unused is lost, except
// after an early stop, and what it overdraws is taken from the next periods. What the signals cost its idle threads
// does not count.
class CpuThrottle {
 public:
  // `process` outlives the throttle, whose destruction leaves it running.
  CpuThrottle(const ChildProcess& process, double cores);

 private:
  void run_periods(const std::stop_token& stop) const;
  // Lets the process run until its CPU clock reaches `cpu_limit`, or until `deadline`.
  void wait_for_limit(Duration cpu_limit, Instant deadline, const std::stop_token& stop) const;

  const ChildProcess& process_;
  Duration quota_;
  std::jthread thread_;
};

}  // namespace feedrelay::lab
