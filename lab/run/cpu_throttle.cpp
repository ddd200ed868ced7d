#include "lab/run/cpu_throttle.h"

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <fstream>
#include <vector>

#include "lab/emulator/thread_setup.h"
#include "lab/scenario/scenario.h"

namespace feedrelay::lab {
namespace {

constexpr Duration kPollInterval = 500us;
// Of the CPU time that its process has used so far.
constexpr double kMaxIdleThreadShare = 0.02;
// Per thread. 100 to 300 microseconds were measured.
constexpr Duration kMaxStopCost = 400us;

// The signals wake every thread of a process, twice per period. For a thread that would have slept, that CPU time is
// the throttle's and not the process's.
class StopCostMeter {
 public:
  explicit StopCostMeter(const ChildProcess& process) {
    const Duration max_cpu_time = scale_duration(process.read_cpu_time(), kMaxIdleThreadShare);
    std::error_code error;  // A process that has exited has no threads.
    for (const auto& entry :
         std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process.get_pid()), error)) {
      const Duration cpu_time = read_thread_cpu_time(entry.path());
      if (cpu_time < max_cpu_time) idle_threads_.emplace_back(entry.path(), cpu_time);
    }
  }

  // Call it once per period. A thread is credited with the lower median at most, so one that does work is charged for
  // it.
  Duration take_cost() {
    std::vector<Duration> costs;
    for (auto& [directory, previous_time] : idle_threads_) {
      const Duration cpu_time = read_thread_cpu_time(directory);
      costs.push_back(std::clamp<Duration>(cpu_time - std::exchange(previous_time, cpu_time), 0s, kMaxStopCost));
    }
    if (costs.size() < 2) return 0s;
    std::ranges::sort(costs);
    const Duration median = costs[(costs.size() - 1) / 2];
    Duration total{};
    for (const Duration cost : costs) total += std::min(cost, median);
    return total;
  }

 private:
  std::vector<std::pair<std::filesystem::path, Duration>> idle_threads_;
};

void sleep_until(Instant time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, time - read_monotonic_clock(), [] { return false; });
}

}  // namespace

Duration read_thread_cpu_time(const std::filesystem::path& task_directory) {
  int64_t run_ns = 0;
  std::ifstream(task_directory / "schedstat") >> run_ns;
  return Duration{run_ns};
}

CpuThrottle::CpuThrottle(const ChildProcess& process, double cores)
    : process_(process),
      quota_(scale_duration(kThrottlePeriod, cores)),
      thread_([this](const std::stop_token& stop) { run_periods(stop); }) {}

// The kernel advances the CPU clock of a running thread only at scheduler ticks, which may be longer than the quota.
// So a process that has used up its last quota is stopped by time too, at the rate at which it then used CPU time.
void CpuThrottle::run_periods(const std::stop_token& stop) const {
  set_up_thread("cpu-throttle");
  set_priority(Priority::kRealTime);
  StopCostMeter stop_costs(process_);
  Duration cpu_limit = process_.read_cpu_time();
  Duration run_start_cpu_time = cpu_limit;
  Duration limited_run_time{};  // Of the last period in which the process ran, if it was then stopped.
  bool is_stopped = false;
  for (Instant end = read_monotonic_clock() + kThrottlePeriod; !stop.stop_requested(); end += kThrottlePeriod) {
    const Duration cpu_time = process_.read_cpu_time();
    // A process that was stopped too early has not left its quota unused.
    const Duration stop_cost = stop_costs.take_cost();
    cpu_limit =
        quota_ + (is_stopped ? std::min(cpu_limit, cpu_time + quota_) + stop_cost : std::min(cpu_limit, cpu_time));
    const Instant start = read_monotonic_clock();
    if (cpu_time < cpu_limit && start < end) {
      const Duration used_time = cpu_time - std::exchange(run_start_cpu_time, cpu_time);
      Instant deadline = end;
      if (is_stopped && used_time > 0s) {
        deadline = std::min(
            end, start + scale_duration(limited_run_time, to_seconds(cpu_limit - cpu_time) / to_seconds(used_time)));
      }
      if (is_stopped) kill(process_.get_pid(), SIGCONT);
      wait_for_limit(cpu_limit, deadline, stop);
      limited_run_time = read_monotonic_clock() - start;
      is_stopped = start + limited_run_time < end;
      if (is_stopped) kill(process_.get_pid(), SIGSTOP);
    } else if (cpu_time >= cpu_limit && !std::exchange(is_stopped, true)) {
      kill(process_.get_pid(), SIGSTOP);
    }
    sleep_until(end, stop);
  }
  kill(process_.get_pid(), SIGCONT);
}

void CpuThrottle::wait_for_limit(Duration cpu_limit, Instant deadline, const std::stop_token& stop) const {
  for (Instant now = read_monotonic_clock();
       now < deadline && !stop.stop_requested() && process_.read_cpu_time() < cpu_limit; now = read_monotonic_clock()) {
    sleep_until(std::min(now + kPollInterval, deadline), stop);
  }
}

}  // namespace feedrelay::lab
