#include "lab/check/saturation_monitor.h"

#include <algorithm>

#include "lab/check/capacity_check.h"

namespace feedrelay::lab {
namespace {

// Of the workers of the running edges, on average.
constexpr double kSaturatedBusyFraction = 0.7;
// Of the cores that the edges share with the rest of the lab.
constexpr double kSaturatedHostBusyFraction = 0.85;
// Of an edge's CPU time. A busy host does not limit an edge that waits less for its cores.
constexpr double kMinRunQueueRatio = 0.03;
constexpr size_t kContentionSampleSize = 8;  // Edges per region.
constexpr Duration kTimeTolerance = 2s;

bool has_nearby_time(const std::vector<Duration>& times, Duration time) {
  const auto first = std::lower_bound(times.begin(), times.end(), time - kTimeTolerance);
  return first != times.end() && *first <= time + kTimeTolerance;
}

}  // namespace

SaturationMonitor::SaturationMonitor(const Plan& plan, size_t edge_worker_count)
    : plan_(plan),
      edge_worker_count_(edge_worker_count),
      cpu_times_(plan.scenario.topology.regions),
      saturated_times_(cpu_times_.size()),
      no_reserve_times_(cpu_times_.size()) {}

void SaturationMonitor::sample_edges(Duration time, double host_busy_fraction,
                                     const std::function<NodeUsage(size_t node_index)>& get_usage) {
  std::vector<Duration> cpu_times(cpu_times_.size());
  std::vector<size_t> worker_counts(cpu_times_.size());
  std::vector<bool> has_contention(cpu_times_.size());
  for (size_t index = 0; index < plan_.nodes.size(); ++index) {
    const PlannedNode& node = plan_.nodes[index];
    if (node.role != Role::kEdge) continue;
    const NodeUsage usage = get_usage(index);
    cpu_times[node.region] += usage.cpu_time;
    if (!usage.is_running) continue;
    worker_counts[node.region] += edge_worker_count_;
    if (worker_counts[node.region] <= kContentionSampleSize * edge_worker_count_ && sample_contention(index, usage))
      has_contention[node.region] = true;
  }
  const Duration elapsed = time - std::exchange(sample_time_, time);
  const bool is_host_saturated = host_busy_fraction >= kSaturatedHostBusyFraction;
  for (size_t region = 0; region < cpu_times.size() && elapsed > 0s; ++region) {
    const Duration threshold =
        scale_duration(elapsed, kSaturatedBusyFraction * static_cast<double>(worker_counts[region]));
    if ((is_host_saturated && has_contention[region]) || cpu_times[region] - cpu_times_[region] > threshold)
      saturated_times_[region].push_back(time);
    const double remaining_cores = static_cast<double>(worker_counts[region]) - static_cast<double>(edge_worker_count_);
    const double used_cores = to_seconds(cpu_times[region] - cpu_times_[region]) / to_seconds(elapsed);
    if ((kHeadroomFactor * host_busy_fraction > 1 && has_contention[region]) ||
        kHeadroomFactor * used_cores > remaining_cores)
      no_reserve_times_[region].push_back(time);
  }
  cpu_times_ = std::move(cpu_times);
}

bool SaturationMonitor::sample_contention(size_t node_index, const NodeUsage& usage) {
  if (!usage.read_run_queue_time) return false;
  const EdgeTimes times{usage.cpu_time, usage.read_run_queue_time()};
  const EdgeTimes previous = std::exchange(edge_times_[node_index], times);
  return times.run_queue_time - previous.run_queue_time >
         scale_duration(times.cpu_time - previous.cpu_time, kMinRunQueueRatio);
}

bool SaturationMonitor::is_saturated(size_t region, Duration time) const {
  return has_nearby_time(saturated_times_[region], time);
}

// Once the feeds have ended, the edges' CPU time no longer shows what their subscriptions cost.
bool SaturationMonitor::lacks_reserve(size_t region, Duration time) const {
  return has_nearby_time(no_reserve_times_[region], std::min(time, plan_.scenario.duration));
}

}  // namespace feedrelay::lab
