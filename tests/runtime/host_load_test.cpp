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

TEST(HostLoadTest, ReadsTheKernelsCounters) {
  const CpuTicks ticks = read_cpu_ticks();
  EXPECT_GT(ticks.total_count, ticks.idle_count);
}

}  // namespace
}  // namespace feedrelay
