// Measures how much of the CPU time that this process could get is in use.
#pragma once

#include <optional>
#include <utility>

#include "platform/cpu_quota.h"
#include "platform/host_load.h"

namespace feedrelay {

class CpuUtilizationMeter {
 public:
  // The busy or stolen share of the calling thread's cores since the previous call, or 1 if the control group's
  // quota has stopped the process meanwhile.
  double measure_utilization() {
    const CpuTicks previous_ticks = std::exchange(ticks_, read_cpu_ticks());
    // A quota may be set while the process runs.
    if (!quota_) quota_ = CpuQuota::find();
    const int64_t previous_count = std::exchange(throttle_count_, quota_ ? quota_->read_throttle_count() : 0);
    return throttle_count_ > previous_count ? 1 : compute_busy_fraction(previous_ticks, ticks_);
  }

 private:
  CpuTicks ticks_ = read_cpu_ticks();
  std::optional<CpuQuota> quota_;
  int64_t throttle_count_ = 0;
};

}  // namespace feedrelay
