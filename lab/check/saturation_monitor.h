// Records, from outside, when a region's edges are near CPU saturation, and when they lack the reserve that admission
// keeps.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "lab/scenario/plan.h"

namespace feedrelay::lab {

class SaturationMonitor {
 public:
  struct NodeUsage {
    Duration cpu_time{};
    bool is_running = false;
    // Returns the cumulative time that its threads have waited for a core. Called for a few running edges only.
    std::function<Duration()> read_run_queue_time{};
  };

  SaturationMonitor(const Plan& plan, size_t edge_worker_count);

  // Call it about once a second. `host_busy_fraction` is of the cores that edges share with others, since the last
  // call.
  void sample_edges(Duration time, double host_busy_fraction,
                    const std::function<NodeUsage(size_t node_index)>& get_usage);
  bool is_saturated(size_t region, Duration time) const;
  // True if 1.25 times the edges' CPU time would exceed what they have with one edge down, which justifies refusals.
  bool lacks_reserve(size_t region, Duration time) const;

 private:
  struct EdgeTimes {
    Duration cpu_time{};
    Duration run_queue_time{};
  };

  // Returns true if the edge has waited for cores since its previous sample.
  bool sample_contention(size_t node_index, const NodeUsage& usage);

  const Plan& plan_;
  size_t edge_worker_count_;
  Duration sample_time_{};
  std::vector<Duration> cpu_times_;                      // By region.
  std::vector<std::vector<Duration>> saturated_times_;   // By region.
  std::vector<std::vector<Duration>> no_reserve_times_;  // By region.
  std::map<size_t, EdgeTimes> edge_times_;               // By node index.
};

}  // namespace feedrelay::lab
