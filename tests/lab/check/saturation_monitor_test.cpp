#include "lab/check/saturation_monitor.h"

#include "tests/lab/check/test_feed.h"

namespace feedrelay::lab {
namespace {

TEST(SaturationMonitorTest, ABusyHostSaturatesOnlyEdgesThatWaitForCores) {
  const Plan plan = make_test_plan(kCheckerScenario);
  const auto is_saturated = [&](double host_busy_fraction, Duration run_queue_time) {
    SaturationMonitor monitor(plan, 1);
    monitor.sample_edges(1s, host_busy_fraction, [&](size_t /*node_index*/) {
      return SaturationMonitor::NodeUsage{300ms, true, [&] { return run_queue_time; }};
    });
    return monitor.is_saturated(0, 1s);
  };
  EXPECT_TRUE(is_saturated(0.9, 100ms));
  EXPECT_FALSE(is_saturated(0.9, 1ms));
  EXPECT_FALSE(is_saturated(0.5, 100ms));
}

TEST(SaturationMonitorTest, LacksReserveIfAQuarterMoreWouldNotFitWithOneEdgeDown) {
  const Plan plan = make_test_plan(kCheckerScenario);
  const auto lacks_reserve = [&](Duration edge_cpu_time) {
    SaturationMonitor monitor(plan, 1);
    monitor.sample_edges(1s, 0, [&](size_t /*node_index*/) {
      return SaturationMonitor::NodeUsage{edge_cpu_time, true};
    });
    return monitor.lacks_reserve(0, 1s);
  };
  // 1.25 times 0.6 cores on each of four edges is three cores.
  EXPECT_TRUE(lacks_reserve(610ms));
  EXPECT_FALSE(lacks_reserve(590ms));
}

}  // namespace
}  // namespace feedrelay::lab
