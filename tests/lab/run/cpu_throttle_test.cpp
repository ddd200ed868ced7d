#include "lab/run/cpu_throttle.h"

#include <gtest/gtest.h>

#include <csignal>
#include <numeric>

#include "core/base/random.h"
#include "platform/clock.h"

namespace feedrelay::lab {
namespace {

TEST(CpuThrottleTest, HoldsABusyProcessToItsLimitAndLeavesItRunning) {
  const auto process =
      ChildProcess::start({.arguments = {"/bin/sh", "-c", "while :; do :; done"}, .log_path = "/dev/null"}).value();
  const Instant start = read_monotonic_clock();
  {
    const CpuThrottle throttle(*process, 0.1);
    std::this_thread::sleep_for(2s);
  }
  const Duration cpu_time = process->read_cpu_time();
  const double cores = to_seconds(cpu_time) / to_seconds(read_monotonic_clock() - start);
  RecordProperty("cores", std::to_string(cores));
  EXPECT_LT(cores, 0.15);
  EXPECT_GT(cores, 0.01);
  for (const Instant deadline = read_monotonic_clock() + 10s; process->read_cpu_time() < cpu_time + 20ms;) {
    ASSERT_LT(read_monotonic_clock(), deadline);
    std::this_thread::sleep_for(10ms);
  }
}

TEST(CpuThrottleTest, ReadsTheCpuTimeOfEachThread) {
  const std::string program =
      "import threading, time\n"
      "for _ in range(5): threading.Thread(target=time.sleep, args=(60,)).start()\n"
      "while True: pass\n";
  const auto process =
      ChildProcess::start({.arguments = {"/usr/bin/python3", "-c", program}, .log_path = "/dev/null"}).value();
  ProcessThrottleTarget target(*process, {});
  const Instant deadline = read_monotonic_clock() + 60s;
  while (target.list_threads().size() < 6 || target.read_thread_cpu_time(process->get_pid()) < 200ms) {
    ASSERT_LT(read_monotonic_clock(), deadline);
    std::this_thread::sleep_for(10ms);
  }
  Duration total_time{};
  for (const pid_t thread_id : target.list_threads()) total_time += target.read_thread_cpu_time(thread_id);
  EXPECT_GT(total_time, 200ms);
  EXPECT_LE(total_time, target.read_cpu_time());
}

// A process in virtual time, because what a signal costs a real thread depends on the load of the host. As in Linux,
// the CPU clock of a running thread advances only at scheduler ticks.
class SimulatedProcess final : public ThrottleTarget {
 public:
  static constexpr Duration kThrottleDuration = 1500ms;

  // Thread 0 has used CPU time before. The thread `busy_thread_id` never sleeps, and all others always do.
  SimulatedProcess(size_t thread_count, pid_t busy_thread_id)
      : busy_thread_id_(busy_thread_id), cpu_times_(thread_count) {
    cpu_times_[0] = kInitialCpuTime;
  }

  double get_thread_cores(pid_t thread_id) const { return to_cores(cpu_times_.at(thread_id)); }
  double get_process_cores() { return to_cores(read_cpu_time()); }

  Instant read_clock() override { return now_; }
  void sleep_until(Instant time) override {
    now_ = std::max(now_, time);
    record_run_time(now_ - now_.time_since_epoch() % kTickInterval);
  }
  bool has_throttle_ended() override { return now_ >= Instant{kThrottleDuration}; }
  Duration read_cpu_time() override { return std::reduce(cpu_times_.begin(), cpu_times_.end()); }
  std::vector<pid_t> list_threads() override {
    std::vector<pid_t> thread_ids(cpu_times_.size());
    std::iota(thread_ids.begin(), thread_ids.end(), 0);
    return thread_ids;
  }
  Duration read_thread_cpu_time(pid_t thread_id) override { return cpu_times_.at(thread_id); }
  void send_signal(int signal_number) override {
    record_run_time(now_);
    recorded_time_ = signal_number == SIGSTOP ? kNever : now_;
    for (const pid_t thread_id : list_threads()) {
      if (thread_id != busy_thread_id_) cpu_times_[thread_id] += 60us + scale_duration(20us, random_.draw_fraction());
    }
  }

 private:
  static constexpr Duration kInitialCpuTime = 200ms;
  static constexpr Duration kTickInterval = 4ms;

  static double to_cores(Duration cpu_time) {
    return to_seconds(cpu_time - kInitialCpuTime) / to_seconds(kThrottleDuration);
  }
  void record_run_time(Instant end_time) {
    if (end_time > recorded_time_) cpu_times_[busy_thread_id_] += end_time - std::exchange(recorded_time_, end_time);
  }

  pid_t busy_thread_id_;
  std::vector<Duration> cpu_times_;
  Instant now_;
  Instant recorded_time_;  // Up to which the busy thread's time is recorded. kNever while the process is stopped.
  Random random_{1};
};

TEST(CpuThrottleTest, StoppingIdleThreadsTakesNothingFromTheBusyOne) {
  SimulatedProcess process(6, 0);
  run_throttle(process, 0.1);
  EXPECT_NEAR(process.get_thread_cores(0), 0.1, 0.01);
}

TEST(CpuThrottleTest, AnIdleThreadThatStartsToWorkIsCharged) {
  SimulatedProcess process(3, 1);
  run_throttle(process, 0.1);
  // Beyond the quota, the stops of two threads.
  EXPECT_LT(process.get_process_cores(), 0.135);
}

}  // namespace
}  // namespace feedrelay::lab
