#include "platform/host_load.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <sstream>

namespace feedrelay {
namespace {

TEST(HostLoadTest, CountsOnlyThePermittedCoresAndTreatsStolenTimeAsBusy) {
  std::istringstream text(
      "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\ncpu12 10 0 20 30 5 0 15 20 7 0\nintr 1 2\n");
  cpu_set_t cores{};
  CPU_SET(12, &cores);
  const CpuTicks ticks = parse_cpu_ticks(text, cores);
  EXPECT_EQ(ticks.total_count, 100U);
  EXPECT_DOUBLE_EQ(compute_busy_fraction({}, ticks), 0.65);
}

TEST(GrantedTimeMeter, AHypervisorsStallsAreNoLoadButItsLimitIs) {
  std::array<uint64_t, 3> sums{};
  GrantedTimeMeter meter({});
  const auto add_ticks = [&](uint64_t busy_count, uint64_t idle_count, uint64_t stolen_count) {
    sums = {sums[0] + busy_count, sums[1] + idle_count, sums[2] + stolen_count};
    std::istringstream text(fmt::format("cpu0 {} 0 0 {} 0 0 0 {} 0 0\n", sums[0], sums[1], sums[2]));
    cpu_set_t cores{};
    CPU_SET(0, &cores);
    return meter.measure_busy_fraction(parse_cpu_ticks(text, cores));
  };
  EXPECT_DOUBLE_EQ(add_ticks(30, 120, 0), 0.2);
  // The cores run only to catch up after a stall, and then have idle time between further stalls.
  EXPECT_DOUBLE_EQ(add_ticks(10, 0, 140), 0.2);
  EXPECT_DOUBLE_EQ(add_ticks(25, 20, 105), 0.2);
  EXPECT_DOUBLE_EQ(add_ticks(25, 20, 105), 0.6);
  // The work needs more than the third of the time that it is granted.
  add_ticks(50, 0, 100);
  EXPECT_DOUBLE_EQ(add_ticks(50, 0, 100), 1);
}

TEST(HostLoadTest, ReadsTheKernelsCounters) {
  const CpuTicks ticks = read_cpu_ticks();
  EXPECT_GT(ticks.total_count, ticks.idle_count);
}

// Of cores that are 90% busy, after five seconds.
double measure_host_load(double run_fraction, double run_queue_fraction, size_t peer_count = 1) {
  constexpr Duration kInterval = 250ms;
  HostLoadMeter meter;
  meter.set_peer_count(peer_count);
  ThreadTimes times;
  CpuTicks ticks;
  double load = 0;
  for (int sample = 0; sample < 20; ++sample) {
    times = {times.time + kInterval, times.run_time + scale_duration(kInterval, run_fraction),
             times.run_queue_time + scale_duration(kInterval, run_queue_fraction)};
    ticks = {ticks.idle_count + 10, ticks.total_count + 100};
    load = meter.measure_load(times, [&] { return ticks; });
  }
  return load;
}

TEST(HostLoadMeter, ReportsTheHostOnlyToABusyThreadThatWaitsForCores) {
  EXPECT_NEAR(measure_host_load(0.3, 0.1), 0.9, 0.001);
  EXPECT_EQ(measure_host_load(0.3, 0.01), 0);
  EXPECT_EQ(measure_host_load(0.03, 0.5), 0);
  EXPECT_NEAR(measure_host_load(0.01, 0.5, 300), 0.9, 0.001);
}

TEST(HostLoadMeter, ReportsTheHostToAnIdleThreadWithHundredsOfPeers) {
  EXPECT_NEAR(measure_host_load(0.001, 0.001, 300), 0.9, 0.001);
  EXPECT_EQ(measure_host_load(0.001, 0.0001, 300), 0);
  EXPECT_EQ(measure_host_load(0.001, 0.001, 30), 0);
}

}  // namespace
}  // namespace feedrelay
