#include "admission/region_view.h"

#include <algorithm>

namespace feedrelay {
namespace {

// The subscribers of a failed edge appear in other edges' reports within this time.
constexpr Duration kFailoverTime = 3s;
constexpr Duration kOverdueFailoverTime = kFailoverTime - kEdgeReportInterval;
// Until then, a failed edge is the one for which the reserve was kept. Afterwards the region reserves another.
constexpr Duration kReserveRenewalTime = 120s;
constexpr Duration kDepartureMemory = 1s;

std::string_view get_edge_name(const EdgeView& edge) { return edge.contact.name; }

bool contains_request(const std::vector<BudgetRequest>& requests, uint64_t id) {
  return std::ranges::any_of(requests, [id](const BudgetRequest& request) { return request.id == id; });
}

}  // namespace

DataRate EdgeView::get_load() const {
  DataRate load = report.load;
  for (const BudgetRequest& request : report.requests) load += request.bitrate;
  return load;
}

DataRate EdgeView::get_placed_load(Instant now) const {
  DataRate load;
  for (auto placement = placements.rbegin(); placement != placements.rend() && placement->expiry > now; ++placement) {
    load += placement->bitrate;
  }
  return load;
}

void RegionView::set_config(Instant now, const NetworkConfig& config, const std::string& region) {
  const bool is_start = edges_.empty();
  std::vector<EdgeView> edges;
  gateway_count_ = 0;
  for (const NodeConfig& node : config.nodes) {
    if (node.region != region) continue;
    if (node.role == Role::kGateway) ++gateway_count_;
    if (node.role != Role::kEdge) continue;
    const EdgeView* known = find_edge(node.name);
    EdgeView& edge = edges.emplace_back(
        known != nullptr ? *known : EdgeView{.report_time = now, .due_time = now + kEdgeReportInterval});
    edge.contact = {node.name, node.addresses};
    edge.is_configured_draining = node.is_draining;
    if (!edge.peer) edge.report.uplink_rate = node.uplink_rate;
    if (is_start) {
      edge.unaccounted_load = node.uplink_rate * kBudgetFill;
      edge.unaccounted_until = now + kFailoverTime;
    }
  }
  std::ranges::sort(edges, {}, get_edge_name);
  edges_ = std::move(edges);
}

EdgeView* RegionView::find_edge(std::string_view name) {
  const auto edge = std::ranges::lower_bound(edges_, name, {}, get_edge_name);
  return edge != edges_.end() && edge->contact.name == name ? &*edge : nullptr;
}

bool RegionView::apply_report(Instant now, EdgeView& edge, PeerId peer, EdgeReport report) {
  // Peer identifiers increase, so a lower one is a connection that the edge has replaced.
  if (edge.peer && (peer < *edge.peer || (peer == *edge.peer && report.sequence <= edge.report.sequence))) return false;
  if (edge.peer != peer) {
    // Only the load that the edge has lost is elsewhere, or on its way there.
    edge.unaccounted_load = std::max(DataRate{}, edge.report.load - report.load);
    edge.unaccounted_until = std::min(edge.due_time, now + kEdgeReportInterval) + kOverdueFailoverTime;
    edge.report.requests.clear();
    edge.holder_counts.clear();
  }
  if (edge.peer == peer && report.load < edge.report.load) {
    if (now - std::exchange(edge.departure_time, now) >= kDepartureMemory) edge.departed_load = {};
    edge.departed_load += edge.report.load - report.load;
  }
  for (const BudgetRequest& granted : edge.report.requests) {
    // The request has become a subscription. The next HolderReport confirms that.
    if (granted.max_subscriptions > 0 && !contains_request(report.requests, granted.id)) {
      ++edge.holder_counts[granted.holder];
    }
  }
  std::erase_if(report.requests,
                [&](const BudgetRequest& request) { return !contains_request(edge.report.requests, request.id); });
  std::erase_if(edge.placements, [now](const RecentPlacement& placement) { return placement.expiry <= now; });
  report.uplink_rate = std::max(report.uplink_rate, DataRate{1});
  edge.peer = peer;
  edge.report = std::move(report);
  edge.report_time = now;
  edge.due_time = now + std::clamp(edge.report.interval, kEdgeReportInterval, kMaxEdgeReportInterval);
  return true;
}

void RegionView::apply_holder_report(EdgeView& edge, const HolderReport& report) {
  if (report.sequence != edge.report.sequence || report.first > report.last) return;
  edge.holder_counts.erase(edge.holder_counts.lower_bound(report.first), edge.holder_counts.upper_bound(report.last));
  for (const HolderCount& count : report.counts) edge.holder_counts[count.holder] = count.subscription_count;
}

void RegionView::remove_connection(Instant now, EdgeView& edge) {
  edge.due_time = std::min(edge.due_time, now + kEdgeReportInterval);
  edge.peer.reset();
  edge.holder_counts.clear();
}

RegionTotals RegionView::compute_totals(Instant now) const {
  RegionTotals totals;
  DataRate installed_rate;
  DataRate largest_rate;
  DataRate serving_rate;
  DataRate departed_load;
  for (const EdgeView& edge : edges_) {
    const DataRate uplink_rate = edge.report.uplink_rate;
    if (now - edge.report_time < kReserveRenewalTime) {
      installed_rate += uplink_rate;
      largest_rate = std::max(largest_rate, uplink_rate);
    }
    if (edge.is_live(now)) {
      ++totals.live_edge_count;
      totals.departing_load += edge.report.silent_load;
      if (now - edge.departure_time < kDepartureMemory) departed_load += edge.departed_load;
      totals.load += edge.get_load();
      totals.placed_load += edge.get_placed_load(now);
      totals.waiting_priority = std::max(totals.waiting_priority, edge.report.waiting_priority);
      if (!edge.is_draining()) serving_rate += uplink_rate;
    } else if (now - edge.due_time < kOverdueFailoverTime) {
      totals.unaccounted_load += edge.get_load();
    }
    if (now < edge.unaccounted_until) {
      totals.unaccounted_load += edge.unaccounted_load;
      if (edge.report.sequence == 0) serving_rate += uplink_rate;
    }
  }
  // A single edge has no other to keep a reserve on.
  const DataRate surviving_rate = installed_rate > largest_rate ? installed_rate - largest_rate : installed_rate;
  totals.budget = std::min(surviving_rate, serving_rate) * kBudgetFill;
  // As many as have just left may be on their way out. The difference to kTargetFill absorbs a wrong guess.
  totals.departing_load += std::min(departed_load, totals.budget * (kTargetFill / kBudgetFill - 1));
  return totals;
}

Denial RegionView::check_budget(Instant now, const RegionTotals& totals, const BudgetRequest& request,
                                bool counts_departures) const {
  if (request.max_subscriptions > 0 &&
      count_subscriptions(now - kOverdueFailoverTime, request.holder) >= request.max_subscriptions) {
    return Denial::kSubscriptionLimit;
  }
  if (totals.live_edge_count == 0 || totals.budget == DataRate{}) return Denial::kNoEdgeAvailable;
  // One byte per second absorbs the rounding of a load that fills the budget exactly.
  const DataRate room =
      totals.budget - totals.load + DataRate{1} + (counts_departures ? totals.departing_load : DataRate{});
  if (request.bitrate > room) return Denial::kRegionFull;
  if (request.priority < totals.waiting_priority) return Denial::kHigherPriorityWaiting;
  if (request.bitrate > room - totals.unaccounted_load) return Denial::kCapacityUnconfirmed;
  return Denial::kNone;
}

uint64_t RegionView::count_claims(Instant now, HolderKey holder) const {
  const Instant oldest_due_time = now - kEdgeReportTimeout;
  return count_subscriptions(oldest_due_time, holder) + count_subscriptions(oldest_due_time, get_repair_key(holder));
}

uint64_t RegionView::count_subscriptions(Instant oldest_due_time, HolderKey holder) const {
  uint64_t count = 0;
  for (const EdgeView& edge : edges_) {
    if (edge.due_time <= oldest_due_time) continue;
    if (const auto entry = edge.holder_counts.find(holder); entry != edge.holder_counts.end()) count += entry->second;
    count += static_cast<uint64_t>(std::ranges::count(edge.report.requests, holder, &BudgetRequest::holder));
  }
  return count;
}

}  // namespace feedrelay
