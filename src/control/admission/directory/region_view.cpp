#include "control/admission/directory/region_view.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/config/edge_activation.h"

namespace feedrelay {
namespace {

constexpr Duration kOverdueFailoverTime = kFailoverTime - kEdgeReportInterval;
// Until then, a failed edge is the one for which the reserve was kept. Afterwards the region reserves another.
constexpr Duration kReserveRenewalTime = 120s;
constexpr Duration kDepartureMemory = 1s;
// Subscribers that have had no edge at all find the first one that returns within this time.
constexpr Duration kReturnTime = 5s;
// What an edge can send of media and its headers, as a fraction of its uplink rate.
constexpr double kMaxMediaFill = 0.975;
// The progress messages and probes of one subscription, whatever its bitrate.
constexpr DataRate kSubscriptionMessageRate = DataRate::from_mbps(0.03);

std::string_view get_edge_name(const EdgeView& edge) { return edge.contact.name; }

bool contains_request(const std::vector<BudgetRequest>& requests, uint64_t id) {
  return std::ranges::any_of(requests, [id](const BudgetRequest& request) { return request.id == id; });
}

// An edge that this gateway has never heard may have been down for any time, so it is no reserve.
bool is_installed(Instant now, const EdgeView& edge) {
  return edge.has_reported() ? now - edge.report_time < kReserveRenewalTime : now < edge.unaccounted_until;
}

// Whether `load`, which includes `request`, fits with its headers. The part that no report shows yet is taken to have
// payloads like the rest, in subscriptions like `request` or larger ones.
Denial check_headers(const RegionTotals& totals, DataRate load, const BudgetRequest& request) {
  const double scale = totals.reported_load > DataRate{} ? load / totals.reported_load : 0;
  const DataRate wire_load = load + totals.header_load * scale;
  if (wire_load > totals.budget * (kMaxWireFill / kBudgetFill)) return Denial::kUplinkSaturated;
  const auto reported_count = static_cast<double>(totals.subscription_count);
  const double count = std::min(reported_count * scale,
                                reported_count + std::max(load - totals.reported_load, DataRate{}) / request.bitrate);
  const DataRate message_load = kSubscriptionMessageRate * count;
  if (wire_load + message_load > totals.budget * (kMaxMediaFill / kBudgetFill)) return Denial::kUplinkSaturated;
  // A feed that is off the air must fit once it starts. Only headers that have been measured get a reserve.
  // Another feed may be on the air, so the guess refuses it only if the uplinks could not carry both.
  const double max_fill = request.has_unmeasured_feed ? kMaxWireFill : kMaxMediaFill;
  const DataRate unmeasured_load = scale > 0 ? totals.unmeasured_load * scale : totals.load;
  return wire_load + get_header_load(unmeasured_load, kSmallPayloadBytes) > totals.serving_rate * max_fill
             ? Denial::kCapacityUnconfirmed
             : Denial::kNone;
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
  activation_order_.resize(edges_.size());
  std::iota(activation_order_.begin(), activation_order_.end(), 0);
  std::ranges::sort(activation_order_, {},
                    [this](size_t index) { return get_activation_key(edges_[index].contact.name); });
  active_indexes_.clear();
  for (size_t index = 0; index < edges_.size(); ++index) {
    if (edges_[index].is_active(now)) active_indexes_.push_back(index);
  }
}

EdgeView* RegionView::find_edge(std::string_view name) {
  const auto edge = std::ranges::lower_bound(edges_, name, {}, get_edge_name);
  return edge != edges_.end() && edge->contact.name == name ? &*edge : nullptr;
}

bool RegionView::apply_report(Instant now, EdgeView& edge, PeerId peer, EdgeReport report) {
  // Peer identifiers increase, so a lower one is a connection that the edge has replaced.
  if (edge.peer && (peer < *edge.peer || (peer == *edge.peer && report.sequence <= edge.report.sequence))) return false;
  if (!edge.is_live(now) && std::ranges::none_of(edges_, [now](const EdgeView& other) { return other.is_live(now); })) {
    // However long the outage was, nobody has failed over.
    DataRate load;
    for (const EdgeView& other : edges_) load += other.report.load + other.report.waiting_load;
    interrupted_load_ = std::max(interrupted_load_, load);
    return_deadline_ = now + kReturnTime;
  } else if (now >= return_deadline_) {
    interrupted_load_ = {};
  }
  if (edge.peer != peer) {
    // Only the load that the edge has lost is elsewhere, or on its way there.
    edge.unaccounted_load = std::max(DataRate{}, edge.report.load - report.load);
    edge.unaccounted_until = std::min(edge.due_time, now + kEdgeReportInterval) + kOverdueFailoverTime;
    edge.report.requests.clear();
  }
  if (edge.peer == peer && report.load < edge.report.load) {
    if (now - std::exchange(edge.departure_time, now) >= kDepartureMemory) edge.departed_load = {};
    edge.departed_load += edge.report.load - report.load;
  }
  std::erase_if(report.requests,
                [&](const BudgetRequest& request) { return !contains_request(edge.report.requests, request.id); });
  std::erase_if(edge.placements, [now](const RecentPlacement& placement) { return placement.expiry <= now; });
  report.uplink_rate = std::max(report.uplink_rate, DataRate{1});
  edge.peer = peer;
  edge.endorsed_load = {};
  edge.report = std::move(report);
  edge.report_time = now;
  edge.due_time = now + std::clamp(edge.report.interval, kEdgeReportInterval, kMaxDormantInterval);
  return true;
}

void RegionView::remove_connection(Instant now, EdgeView& edge) {
  edge.due_time = std::min(edge.due_time, now + kEdgeReportInterval);
  edge.peer.reset();
}

RegionTotals RegionView::compute_totals(Instant now) const {
  RegionTotals totals;
  DataRate installed_rate;
  DataRate largest_rate;
  DataRate departed_load;
  DataRate endorsed_load;
  for (const EdgeView& edge : edges_) {
    const DataRate uplink_rate = edge.report.uplink_rate;
    if (is_installed(now, edge)) {
      installed_rate += uplink_rate;
      largest_rate = std::max(largest_rate, uplink_rate);
      totals.min_uplink_rate = std::min(totals.min_uplink_rate, uplink_rate);
    }
    if (edge.is_live(now)) {
      ++totals.live_edge_count;
      totals.subscription_count += edge.report.subscription_count;
      const bool has_room = edge.report.room.bytes_per_second > static_cast<double>(edge.report.bitrates.maximum);
      if (!has_room && edge.report.bottleneck == Denial::kCpuSaturated) ++totals.cpu_saturated_edge_count;
      totals.departing_load += edge.report.silent_load;
      if (now - edge.departure_time < kDepartureMemory) departed_load += edge.departed_load;
      totals.load += edge.get_load() + edge.report.waiting_load;
      totals.bitrates.merge_set(edge.report.bitrates);
      for (const BudgetRequest& request : edge.report.requests) totals.bitrates.add_bitrate(request.bitrate);
      totals.known_edge_count = std::max(totals.known_edge_count, edge.report.known_edge_count);
      totals.has_unknown_claims |= edge.report.has_unreported_claims;
      totals.reported_load += edge.report.load;
      totals.header_load += edge.report.header_load;
      totals.unmeasured_load += edge.report.unmeasured_load;
      totals.is_coordinator |= edge.report.is_for_coordinator;
      endorsed_load += edge.endorsed_load;
      totals.placed_load += edge.get_placed_load(now);
      totals.waiting_priority = std::max(totals.waiting_priority, edge.report.waiting_priority);
      if (!edge.is_draining()) totals.serving_rate += uplink_rate;
    } else if (now - edge.due_time < kOverdueFailoverTime) {
      totals.unaccounted_load += edge.get_load() + edge.report.waiting_load;
      totals.bitrates.merge_set(edge.report.bitrates);
    }
    if (now < edge.unaccounted_until) {
      totals.unaccounted_load += edge.unaccounted_load;
      if (!edge.has_reported()) totals.serving_rate += uplink_rate;
      totals.has_unknown_claims |= !edge.has_reported();
    }
  }
  if (now < return_deadline_ && totals.load < interrupted_load_) {
    totals.unaccounted_load = std::max(totals.unaccounted_load, interrupted_load_ - totals.load);
    totals.has_unknown_claims = true;
  }
  if (totals.is_coordinator) totals.unaccounted_load += endorsed_load;
  // A single edge has no other to keep a reserve on.
  const DataRate surviving_rate = installed_rate > largest_rate ? installed_rate - largest_rate : installed_rate;
  totals.budget = std::min(surviving_rate, totals.serving_rate) * kBudgetFill;
  // As many as have just left may be on their way out. The difference to kTargetFill absorbs a wrong guess.
  totals.departing_load += std::min(departed_load, totals.budget * (kTargetFill / kBudgetFill - 1));
  return totals;
}

bool RegionView::is_feed_unmeasured(Instant now, FeedKey feed) const {
  return std::ranges::any_of(edges_, [&](const EdgeView& edge) {
    return edge.report.unmeasured_load > DataRate{} && edge.is_live(now) && edge.report.is_feed_unmeasured(feed);
  });
}

// A subscription finds no edge only if each one is above its failover threshold. Loads are multiples of the divisor.
DataRate RegionView::get_budget(Instant now, const RegionTotals& totals, DataRate bitrate) const {
  BitrateSet bitrates = totals.bitrates;
  bitrates.add_bitrate(bitrate);
  const DataRate maximum{static_cast<double>(bitrates.maximum)};
  const DataRate divisor{static_cast<double>(bitrates.divisor)};
  if (bitrates.divisor == 0 || maximum <= totals.min_uplink_rate * (kRoundedMaxFill - kBudgetFill))
    return totals.budget;
  DataRate total_load;
  DataRate largest_load;
  size_t edge_count = 0;
  for (const EdgeView& edge : edges_) {
    if (!is_installed(now, edge)) continue;
    // The least load at which the edge denies `maximum`.
    const DataRate load =
        divisor * std::max(0.0, std::floor(get_failover_threshold(edge.report.uplink_rate, maximum) / divisor) + 1);
    total_load += load;
    largest_load = std::max(largest_load, load);
    ++edge_count;
  }
  return edge_count < 2 ? totals.budget : std::min(totals.budget, total_load - largest_load + maximum - divisor);
}

Denial RegionView::check_budget(Instant now, const RegionTotals& totals, const BudgetRequest& request,
                                bool counts_departures) const {
  if (totals.live_edge_count == 0 || totals.budget == DataRate{}) return Denial::kNoEdgeAvailable;
  // One byte per second absorbs the rounding of a load that fills the budget exactly.
  const DataRate load = totals.load - (counts_departures ? totals.departing_load : DataRate{});
  const DataRate room = get_budget(now, totals, request.bitrate) - load + DataRate{1};
  if (request.bitrate > room) return Denial::kRegionFull;
  if (request.priority < totals.waiting_priority) return Denial::kHigherPriorityWaiting;
  if (const Denial denial = check_headers(totals, load + request.bitrate, request); denial != Denial::kNone)
    return denial;
  if (request.bitrate > room - totals.unaccounted_load) return Denial::kCapacityUnconfirmed;
  return request.max_subscriptions > 0 && totals.has_unknown_claims ? Denial::kCapacityUnconfirmed : Denial::kNone;
}

}  // namespace feedrelay
