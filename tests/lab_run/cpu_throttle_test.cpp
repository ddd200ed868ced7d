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

}  // namespace
}  // namespace feedrelay::lab
