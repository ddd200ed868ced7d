// Measures how much of the CPU time that this process could get is in use.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "platform/cpu_quota.h"
#include "platform/host_load.h"

namespace feedrelay {

class CpuUtilizationMeter {
 public:
  // The busy or stolen share of the calling thread's cores since the previous call, or the used share of the control
  // group's quota if that is higher.
  double measure_utilization(Instant now) {
    const CpuTicks previous_ticks = std::exchange(ticks_, read_cpu_ticks());
    // A quota may be set while the process runs.
    if (!quota_) quota_ = CpuQuota::find();
    return std::max(compute_busy_fraction(previous_ticks, ticks_), quota_ ? quota_->measure_usage(now) : 0);
  }

 private:
  CpuTicks ticks_ = read_cpu_ticks();
  std::optional<CpuQuota> quota_;
};

}  // namespace feedrelay
