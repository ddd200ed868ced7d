// Measures how much of the CPU time that this process could get is in use.
#pragma once

#include <optional>
#include <utility>

#include "platform/cpu_quota.h"
#include "platform/host_load.h"

namespace feedrelay {

class CpuUtilizationMeter {
 public:
  // As in GrantedTimeMeter for the calling thread's cores, or 1 if the control group's quota has stopped the process
  // since the previous call.
  double measure_utilization() {
    const double busy_fraction = cores_.measure_busy_fraction(read_cpu_ticks());
    // A quota may be set while the process runs.
    if (!quota_) quota_ = CpuQuota::find();
    const int64_t previous_count = std::exchange(throttle_count_, quota_ ? quota_->read_throttle_count() : 0);
    return throttle_count_ > previous_count ? 1 : busy_fraction;
  }

 private:
  GrantedTimeMeter cores_{read_cpu_ticks()};
  std::optional<CpuQuota> quota_;
  int64_t throttle_count_ = 0;
};

}  // namespace feedrelay
