#include "platform/cpu_quota.h"

#include <gtest/gtest.h>

#include <fstream>

#include "tests/support/temporary_directory.h"

namespace feedrelay {
namespace {

class CpuQuotaTest : public testing::Test {
 protected:
  void write_file(const std::string& name, const std::string& text) const {
    const std::filesystem::path path = root_.get_path() / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text << '\n';
  }
  std::optional<CpuQuota> find_quota() const { return CpuQuota::find(root_.get_path()); }
  double find_core_count() const { return find_quota().value().get_core_count(); }

 private:
  TemporaryDirectory root_;
};

TEST_F(CpuQuotaTest, FindsTheLowestQuotaOfAGroupAndItsAncestors) {
  EXPECT_FALSE(find_quota());
  write_file("proc/self/cgroup", "0::/system.slice/relay.service");
  write_file("sys/fs/cgroup/system.slice/relay.service/cpu.max", "max 100000");
  EXPECT_FALSE(find_quota());
  write_file("sys/fs/cgroup/system.slice/cpu.max", "250000 100000");
  EXPECT_EQ(find_core_count(), 2.5);
  write_file("sys/fs/cgroup/system.slice/relay.service/cpu.max", "25000 50000");
  EXPECT_EQ(find_core_count(), 0.5);
}

TEST_F(CpuQuotaTest, FindsTheVersion1QuotaOfAContainer) {
  write_file("proc/self/cgroup", "5:cpuset:/other\n4:cpu,cpuacct:/docker/abc\n0::/");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1");
  EXPECT_FALSE(find_quota());
  write_file("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "150000");
  EXPECT_EQ(find_core_count(), 1.5);
}

TEST_F(CpuQuotaTest, CountsThrottledPeriodsWithoutTheAccountingController) {
  write_file("proc/self/cgroup", "2:cpuacct:/\n1:cpu:/");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "50000");
  write_file("sys/fs/cgroup/cpu/cpu.stat", "nr_periods 90\nnr_throttled 7\nthrottled_time 1000");
  EXPECT_EQ(find_quota().value().read_throttle_count(), 7);
}

TEST_F(CpuQuotaTest, MeasuresTheUsedShareOfAQuotaThatChanges) {
  write_file("proc/self/cgroup", "0::/");
  write_file("sys/fs/cgroup/cpu.max", "200000 100000");
  CpuQuota quota = find_quota().value();
  int seconds = 1000;
  const auto use_one_core = [&] {
    double usage = 0;
    for (const int end = seconds + 10; seconds < end; ++seconds) {
      write_file("sys/fs/cgroup/cpu.stat", fmt::format("usage_usec {}000000\nuser_usec 5", seconds));
      usage = quota.measure_usage(Instant{std::chrono::seconds(seconds)});
    }
    return usage;
  };
  EXPECT_NEAR(use_one_core(), 0.5, 0.01);
  write_file("sys/fs/cgroup/cpu.max", "100000 100000");
  EXPECT_NEAR(use_one_core(), 1, 0.01);
  write_file("sys/fs/cgroup/cpu.max", "max 100000");
  EXPECT_EQ(use_one_core(), 0);
}

}  // namespace
}  // namespace feedrelay
