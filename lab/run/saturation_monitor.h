// Records, from outside, when a region's edges are near CPU saturation, which justifies refusals.
#pragma once

#include <vector>

#include "lab/run/cluster.h"
#include "runtime/host_load.h"

namespace feedrelay::lab {

class SaturationMonitor {
 public:
  SaturationMonitor(const Plan& plan, size_t edge_worker_count);

  // Call it about once a second.
  void sample_edges(Duration time, Cluster& cluster);
  bool is_saturated(size_t region, Duration time) const;

 private:
  const Plan& plan_;
  size_t edge_worker_count_;
  Duration sample_time_{};
  CpuTicks host_ticks_ = read_cpu_ticks();
  std::vector<Duration> cpu_times_;                     // By region.
  std::vector<std::vector<Duration>> saturated_times_;  // By region.
};

}  // namespace feedrelay::lab
