#include "control/admission/directory/active_edges.h"

#include <algorithm>

#include "core/config/edge_activation.h"

namespace feedrelay {
namespace {

// An edge at the boundary does not change its state with each report.
constexpr Duration kMinActiveTime = 10s;

}  // namespace

std::vector<EdgeView*> activate_edges(Instant now, RegionView& region, DataRate load) {
  std::vector<EdgeView*> activated_edges;
  std::vector<size_t> active_indexes;
  auto missing_count = static_cast<int64_t>(kMinActiveEdgeCount);
  DataRate room;
  for (const size_t index : region.get_activation_order()) {
    EdgeView& edge = region.get_edges()[index];
    const bool is_needed = edge.peer && (missing_count > 0 || room < load);
    const bool is_used = edge.is_live(now) && (edge.report.has_clients || edge.get_placed_load(now) > DataRate{});
    if (is_needed || is_used) {
      if (!edge.is_active(now)) activated_edges.push_back(&edge);
      edge.active_until = now + kMinActiveTime;
    }
    if (edge.is_active(now)) active_indexes.push_back(index);
    if (!is_needed || !edge.is_live(now) || edge.is_draining()) continue;
    if (edge.is_overdue(now)) {
      // Two edges replace it, so that a search for the survivors of a large failure takes few rounds.
      ++missing_count;
    } else if (!edge.report.is_saturated) {
      --missing_count;
      // An edge without load has measured no capacity. On a shared host it reports hardly any room, and activating all
      // others for that would only add their reports to the host's load.
      const DataRate measured_room = edge.get_load() > DataRate{} ? edge.report.room : kUnlimitedRate;
      room += std::clamp(edge.report.uplink_rate * kTargetFill - edge.get_load(), DataRate{},
                         std::max(measured_room, DataRate{}));
    }
  }
  std::ranges::sort(active_indexes);
  region.set_active_indexes(std::move(active_indexes));
  return activated_edges;
}

}  // namespace feedrelay
