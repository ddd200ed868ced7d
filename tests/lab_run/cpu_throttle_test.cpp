#include "lab/run/cpu_throttle.h"

#include <gtest/gtest.h>

#include "runtime/clock.h"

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

TEST(CpuThrottleTest, StoppingIdleThreadsTakesNothingFromTheBusyOne) {
  const char* const program =
      "import threading, time\n"
      "for _ in range(8): threading.Thread(target=time.sleep, args=(60,)).start()\n"
      "while True: pass\n";
  const auto process =
      ChildProcess::start({.arguments = {"/usr/bin/python3", "-c", program}, .log_path = "/dev/null"}).value();
  const std::string main_thread = fmt::format("/proc/{0}/task/{0}", process->get_pid());
  for (const Instant deadline = read_monotonic_clock() + 10s; process->read_cpu_time() < 200ms;) {
    ASSERT_LT(read_monotonic_clock(), deadline);
    std::this_thread::sleep_for(10ms);
  }
  const CpuThrottle throttle(*process, 0.1);
  const Instant start = read_monotonic_clock();
  const Duration start_cpu_time = read_thread_cpu_time(main_thread);
  std::this_thread::sleep_for(2s);
  const Duration cpu_time = read_thread_cpu_time(main_thread) - start_cpu_time;
  const double cores = to_seconds(cpu_time) / to_seconds(read_monotonic_clock() - start);
  RecordProperty("cores", std::to_string(cores));
  EXPECT_NEAR(cores, 0.1, 0.03);
}

}  // namespace
}  // namespace feedrelay::lab
