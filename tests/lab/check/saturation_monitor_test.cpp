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

TEST(SaturationMonitorTest, TheLastMeasurementOfRunningFeedsHoldsAfterTheyHaveEnded) {
  const Plan plan = make_test_plan(kCheckerScenario);
  const Duration end = plan.scenario.duration;
  // The edges are fully busy until `busy_end`, and idle afterwards.
  const auto lacks_reserve = [&](Duration busy_end, Duration query_time) {
    SaturationMonitor monitor(plan, 1);
    for (Duration time = 1s; time <= end + 4s; time += 1s) {
      monitor.sample_edges(time, 0, [&](size_t /*node_index*/) {
        return SaturationMonitor::NodeUsage{std::min(time, busy_end), true};
      });
    }
    return monitor.lacks_reserve(0, query_time);
  };
  EXPECT_TRUE(lacks_reserve(end, end + 3s));
  EXPECT_FALSE(lacks_reserve(end - 3s, end + 3s));
  EXPECT_FALSE(lacks_reserve(end - 3s, end));
}

}  // namespace
}  // namespace feedrelay::lab
