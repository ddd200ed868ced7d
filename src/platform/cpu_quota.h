// The CPU quota of this process's control group, as containers and systemd's CPUQuota set it.
#pragma once

#include <filesystem>
#include <optional>

#include "core/base/units.h"

namespace feedrelay {

class CpuQuota {
 public:
  // The lowest quota of the group and its ancestors, in cgroup v1 or v2. Nullopt if none has one.
  static std::optional<CpuQuota> find(const std::filesystem::path& root = "/");

  double get_core_count() const { return core_count_; }
  // The share of the quota that all processes of the group use, averaged over the recent calls. It follows changes of
  // the quota.
  double measure_usage(Instant now);
  // The number of periods so far in which the kernel has stopped the group because its quota was used up.
  int64_t read_throttle_count() const;

 private:
  CpuQuota(std::filesystem::path directory, double core_count)
      : directory_(std::move(directory)), core_count_(core_count) {}

  std::filesystem::path directory_;
  double core_count_;
  Instant sample_time_ = kLongAgo;
  Duration cpu_time_{};  // At sample_time_.
  double usage_ = 0;
};

}  // namespace feedrelay
