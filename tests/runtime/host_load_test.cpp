#include "runtime/host_load.h"

#include <gtest/gtest.h>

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

TEST(HostLoadTest, ReportsABusyHostOnlyWhileTheThreadWaits) {
  CpuTicks ticks;
  const auto read_ticks = [&] { return ticks = {ticks.idle_count + 5, ticks.total_count + 100}; };
  HostLoadMeter meter;
  EXPECT_EQ(meter.measure_load({Instant{100ms}, 1ms}, read_ticks), 0);
  EXPECT_EQ(meter.measure_load({Instant{200ms}, 2ms}, read_ticks), 0);
  EXPECT_EQ(ticks.total_count, 0U);
  meter.measure_load({Instant{300ms}, 100ms}, read_ticks);
  EXPECT_DOUBLE_EQ(meter.measure_load({Instant{400ms}, 200ms}, read_ticks), 0.95);
  EXPECT_DOUBLE_EQ(meter.get_run_queue_fraction(), 1);
  EXPECT_EQ(meter.measure_load({Instant{500ms}, 201ms}, read_ticks), 0);
}

TEST(HostLoadTest, KeepsReportingForAWhileAfterTheWaitHasShortened) {
  CpuTicks ticks;
  const auto read_ticks = [&] { return ticks = {ticks.idle_count + 20, ticks.total_count + 100}; };
  HostLoadMeter meter;
  meter.measure_load({Instant{1s}, 500ms}, read_ticks);
  EXPECT_DOUBLE_EQ(meter.measure_load({Instant{2s}, 600ms}, read_ticks), 0.8);
  EXPECT_EQ(meter.measure_load({Instant{32s}, 3600ms}, read_ticks), 0);
}

TEST(HostLoadTest, ReadsTheKernelsCounters) {
  const CpuTicks ticks = read_cpu_ticks();
  EXPECT_GT(ticks.total_count, ticks.idle_count);
}

}  // namespace
}  // namespace feedrelay
