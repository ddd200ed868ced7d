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
  explicit StopCostMeter(ThrottleTarget& target) : target_(target) {
    const Duration max_cpu_time = scale_duration(target.read_cpu_time(), kMaxIdleThreadShare);
    for (const pid_t thread_id : target.list_threads()) {
      const Duration cpu_time = target.read_thread_cpu_time(thread_id);
      if (cpu_time < max_cpu_time) idle_threads_.emplace_back(thread_id, cpu_time);
    }
  }

  // Call it once per period. A thread is credited with the lower median at most, so one that does work is charged for
  // it.
  Duration take_cost() {
    std::vector<Duration> costs;
    for (auto& [thread_id, previous_time] : idle_threads_) {
      const Duration cpu_time = target_.read_thread_cpu_time(thread_id);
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
  ThrottleTarget& target_;
  std::vector<std::pair<pid_t, Duration>> idle_threads_;
};

// Lets the process run until its CPU clock reaches `cpu_limit`, or until `deadline`.
void wait_for_limit(ThrottleTarget& target, Duration cpu_limit, Instant deadline) {
  for (Instant now = target.read_clock();
       now < deadline && !target.has_throttle_ended() && target.read_cpu_time() < cpu_limit;
       now = target.read_clock()) {
    target.sleep_until(std::min(now + kPollInterval, deadline));
  }
}

}  // namespace

Instant ProcessThrottleTarget::read_clock() { return read_monotonic_clock(); }

void ProcessThrottleTarget::sleep_until(Instant time) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_, time - read_clock(), [] { return false; });
}

std::vector<pid_t> ProcessThrottleTarget::list_threads() {
  std::vector<pid_t> thread_ids;
  std::error_code error;  // A process that has exited has no threads.
  for (const auto& entry : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process_.get_pid()), error))
    thread_ids.push_back(std::stoi(entry.path().filename()));
  return thread_ids;
}

Duration ProcessThrottleTarget::read_thread_cpu_time(pid_t thread_id) {
  int64_t run_ns = 0;
  std::ifstream(fmt::format("/proc/{}/task/{}/schedstat", process_.get_pid(), thread_id)) >> run_ns;
  return Duration{run_ns};
}

void ProcessThrottleTarget::send_signal(int signal_number) { kill(process_.get_pid(), signal_number); }

// The kernel advances the CPU clock of a running thread only at scheduler ticks, which may be longer than the quota.
// So a process that has used up its last quota is stopped by time too, at the rate at which it then used CPU time.
void run_throttle(ThrottleTarget& target, double cores) {
  const Duration quota = scale_duration(kThrottlePeriod, cores);
  StopCostMeter stop_costs(target);
  Duration cpu_limit = target.read_cpu_time();
  Duration run_start_cpu_time = cpu_limit;
  Duration limited_run_time{};  // Of the last period in which the process ran, if it was then stopped.
  bool is_stopped = false;
  for (Instant end = target.read_clock() + kThrottlePeriod; !target.has_throttle_ended(); end += kThrottlePeriod) {
    const Duration cpu_time = target.read_cpu_time();
    // A process that was stopped too early has not left its quota unused.
    const Duration stop_cost = stop_costs.take_cost();
    cpu_limit =
        quota + (is_stopped ? std::min(cpu_limit, cpu_time + quota) + stop_cost : std::min(cpu_limit, cpu_time));
    const Instant start = target.read_clock();
    if (cpu_time < cpu_limit && start < end) {
      const Duration used_time = cpu_time - std::exchange(run_start_cpu_time, cpu_time);
      Instant deadline = end;
      if (is_stopped && used_time > 0s) {
        deadline = std::min(
            end, start + scale_duration(limited_run_time, to_seconds(cpu_limit - cpu_time) / to_seconds(used_time)));
      }
      if (is_stopped) target.send_signal(SIGCONT);
      wait_for_limit(target, cpu_limit, deadline);
      limited_run_time = target.read_clock() - start;
      is_stopped = start + limited_run_time < end;
      if (is_stopped) target.send_signal(SIGSTOP);
    } else if (cpu_time >= cpu_limit && !std::exchange(is_stopped, true)) {
      target.send_signal(SIGSTOP);
    }
    target.sleep_until(end);
  }
  target.send_signal(SIGCONT);
}

CpuThrottle::CpuThrottle(const ChildProcess& process, double cores)
    : thread_([&process, cores](const std::stop_token& stop) {
        set_up_thread("cpu-throttle");
        set_priority(Priority::kRealTime);
        ProcessThrottleTarget target(process, stop);
        run_throttle(target, cores);
      }) {}

}  // namespace feedrelay::lab
