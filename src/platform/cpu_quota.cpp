#include "platform/cpu_quota.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <utility>
#include <vector>

namespace feedrelay {
namespace {

// Keyframes make the load swing.
constexpr Duration kAveragingTime = 1s;

// Without a quota, cpu.max starts with "max", and cpu.cfs_quota_us is -1.
std::optional<double> read_core_count(const std::filesystem::path& directory) {
  double quota_us = 0;
  double period_us = 0;
  if (std::ifstream file(directory / "cpu.max"); file) {
    file >> quota_us >> period_us;
  } else {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  }
  return quota_us > 0 && period_us > 0 ? std::optional(quota_us / period_us) : std::nullopt;
}

// Zero in cgroup v1 if cpuacct is not mounted together with cpu.
// 0 if cpu.stat lacks `name`.
int64_t read_statistic(const std::filesystem::path& directory, std::string_view name) {
  int64_t value = 0;
  std::ifstream file(directory / "cpu.stat");
  for (std::string key; file >> key >> value;) {
    if (key == name) return value;
  }
  return 0;
}

Duration read_cpu_time(const std::filesystem::path& directory) {
  int64_t value = 0;
  if (std::ifstream(directory / "cpuacct.usage") >> value) return Duration{value};
  return std::chrono::microseconds(read_statistic(directory, "usage_usec"));
}

}  // namespace

// A container may have its own group mounted as the root, and lack the directories of the path.
std::optional<CpuQuota> CpuQuota::find(const std::filesystem::path& root) {
  std::optional<CpuQuota> lowest;
  const auto consider_group = [&](const std::filesystem::path& directory) {
    const std::optional<double> core_count = read_core_count(directory);
    if (core_count && (!lowest || *core_count < lowest->core_count_)) lowest = CpuQuota(directory, *core_count);
  };
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    // The hierarchy's number, its controllers, of which v2 lists none, and the group's path.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const std::vector<std::string> controllers = absl::StrSplit(fields[1], ',');
    if (!fields[1].empty() && std::ranges::count(controllers, "cpu") == 0) continue;
    std::filesystem::path directory = root / (fields[1].empty() ? "sys/fs/cgroup" : "sys/fs/cgroup/cpu");
    consider_group(directory);
    for (const std::filesystem::path& name : std::filesystem::path(fields[2]).relative_path())
      consider_group(directory /= name);
  }
  return lowest;
}

int64_t CpuQuota::read_throttle_count() const { return read_statistic(directory_, "nr_throttled"); }

double CpuQuota::measure_usage(Instant now) {
  const std::optional<double> core_count = read_core_count(directory_);
  const Duration cpu_time = read_cpu_time(directory_);
  const Duration used_time = cpu_time - std::exchange(cpu_time_, cpu_time);
  const Instant previous_time = std::exchange(sample_time_, now);
  if (!core_count) return usage_ = 0;
  core_count_ = *core_count;
  if (previous_time == kLongAgo || now <= previous_time) return usage_;
  const double elapsed = to_seconds(now - previous_time);
  const double weight = 1 - std::exp(-elapsed / to_seconds(kAveragingTime));
  return usage_ += (to_seconds(used_time) / (elapsed * core_count_) - usage_) * weight;
}

}  // namespace feedrelay
