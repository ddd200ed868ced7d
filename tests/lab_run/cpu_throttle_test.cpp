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

// Returns once the Python `program` has used so much CPU time that its sleeping threads count as idle.
std::unique_ptr<ChildProcess> start_python(const std::string& program) {
  auto process = ChildProcess::start({.arguments = {"/usr/bin/python3", "-c", "import threading, time\n" + program},
                                      .log_path = "/dev/null"})
                     .value();
  const Instant deadline = read_monotonic_clock() + 10s;
  while (process->read_cpu_time() < 200ms && read_monotonic_clock() < deadline) std::this_thread::sleep_for(10ms);
  return process;
}

template <class Function>
double measure_cores(Function read_cpu_time) {
  const Instant start = read_monotonic_clock();
  const Duration start_cpu_time = read_cpu_time();
  std::this_thread::sleep_for(1500ms);
  return to_seconds(read_cpu_time() - start_cpu_time) / to_seconds(read_monotonic_clock() - start);
}

TEST(CpuThrottleTest, StoppingIdleThreadsTakesNothingFromTheBusyOne) {
  const auto process = start_python(
      "for _ in range(5): threading.Thread(target=time.sleep, args=(60,)).start()\n"
      "while True: pass\n");
  const std::string main_thread = fmt::format("/proc/{0}/task/{0}", process->get_pid());
  const CpuThrottle throttle(*process, 0.1);
  const double cores = measure_cores([&] { return read_thread_cpu_time(main_thread); });
  RecordProperty("cores", std::to_string(cores));
  EXPECT_NEAR(cores, 0.1, 0.03);
}

TEST(CpuThrottleTest, AnIdleThreadThatStartsToWorkIsCharged) {
  const auto process = start_python(
      "start = threading.Event()\n"
      "def work():\n"
      "  start.wait()\n"
      "  while True: pass\n"
      "threading.Thread(target=work).start()\n"
      "threading.Thread(target=time.sleep, args=(60,)).start()\n"
      "while time.process_time() < 0.23: pass\n"
      "start.set()\n");
  const CpuThrottle throttle(*process, 0.1);
  // Beyond the quota, the stops of two threads.
  EXPECT_LT(measure_cores([&] { return process->read_cpu_time(); }), 0.19);
}

}  // namespace
}  // namespace feedrelay::lab
