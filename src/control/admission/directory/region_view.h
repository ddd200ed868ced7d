// A gateway's soft state about the edges of its region, and the regional budget that follows from it.
#pragma once

#include <string>
#include <vector>

#include "control/admission/directory/claim_ledger.h"
#include "control/admission/protocol/admission_messages.h"
#include "core/base/ids.h"

namespace feedrelay {

// For the transit of a report, and for a busy edge.
inline constexpr Duration kEdgeReportGrace = 100ms;

// A subscriber that this gateway has directed to an edge, and that may be missing from the edge's report.
struct RecentPlacement {
  Instant expiry;
  FeedKey feed = 0;
  DataRate bitrate;
};

struct EdgeView {
  NodeContact contact;
  bool is_configured_draining = false;
  std::optional<PeerId> peer;       // The connection that carried `report`.
  EdgeReport report;                // Its `requests` are those that this gateway has granted.
  Instant report_time;              // Before the first report, when the edge was added.
  Instant due_time;                 // Of the next report.
  Instant request_time = kLongAgo;  // Of the last ReportRequest.
  Instant active_until = kLongAgo;
  // Load that this edge had before it restarted, or may have before its first report.
  DataRate unaccounted_load;
  Instant unaccounted_until = kLongAgo;
  DataRate endorsed_load;  // Its last report's requests to another coordinator, unless this gateway has objected.
  // By how much its reports have recently shown subscribers leaving, and when last.
  DataRate departed_load;
  Instant departure_time = kLongAgo;
  std::vector<RecentPlacement> placements;  // Oldest first.

  bool is_live(Instant now) const { return peer && now - due_time < kEdgeReportTimeout; }
  bool is_active(Instant now) const { return now < active_until; }
  bool is_overdue(Instant now) const { return now - due_time >= kEdgeReportGrace; }
  bool has_reported() const { return report.sequence != 0; }
  bool is_draining() const { return is_configured_draining || report.is_draining; }
  // Reported load and granted requests.
  DataRate get_load() const;
  DataRate get_placed_load(Instant now) const;
};

struct RegionTotals {
  DataRate budget;
  DataRate load;              // Of live edges, including the subscriptions that wait there.
  DataRate unaccounted_load;  // Of edges that have just failed, and what other coordinators may be granting.
  DataRate placed_load;
  DataRate serving_rate;  // The uplinks of the edges that are up and not draining.
  // Sums of the live edges' reports.
  DataRate reported_load;
  DataRate header_load;
  DataRate unmeasured_load;
  DataRate min_uplink_rate = kUnlimitedRate;  // Of the edges that count for the reserve.
  DataRate departing_load;                    // An estimate of the part of `load` whose subscribers have left already.
  uint32_t live_edge_count = 0;
  uint32_t cpu_saturated_edge_count = 0;
  size_t subscription_count = 0;
  uint32_t waiting_priority = 0;    // The highest in the queues of the region's gateways.
  uint32_t known_edge_count = 0;    // The most live edges that any gateway of the region sees.
  BitrateSet bitrates;              // Of `load` and `unaccounted_load`.
  bool is_coordinator = false;      // Of at least one live edge.
  bool has_unknown_claims = false;  // The ledger may lack running subscriptions of grants with a limit.
};

class RegionView {
 public:
  void set_config(Instant now, const NetworkConfig& config, const std::string& region);

  std::vector<EdgeView>& get_edges() { return edges_; }
  const std::vector<EdgeView>& get_edges() const { return edges_; }
  EdgeView* find_edge(std::string_view name);
  // Both are indexes in get_edges().
  const std::vector<size_t>& get_activation_order() const { return activation_order_; }
  const std::vector<size_t>& get_active_indexes() const { return active_indexes_; }
  void set_active_indexes(std::vector<size_t> indexes) { active_indexes_ = std::move(indexes); }
  uint32_t get_gateway_count() const { return gateway_count_; }

  // Stores `report`, keeping those of its requests that were granted before. Returns false if it is outdated.
  bool apply_report(Instant now, EdgeView& edge, PeerId peer, EdgeReport report);
  static void remove_connection(Instant now, EdgeView& edge);

  // Linear in the number of edges.
  RegionTotals compute_totals(Instant now) const;
  // True if subscribers wait for the first packets of `feed` at an edge that is up.
  bool is_feed_unmeasured(Instant now, FeedKey feed) const;
  // Whether the region, whose current totals are `totals`, can take `request`. With `counts_departures`, the
  // departing load counts as room.
  Denial check_budget(Instant now, const RegionTotals& totals, const BudgetRequest& request,
                      bool counts_departures) const;
  // totals.budget, or less if subscriptions with totals.bitrates and `bitrate` might otherwise fit on no edge after the
  // loss of the largest one.
  DataRate get_budget(Instant now, const RegionTotals& totals, DataRate bitrate) const;

 private:
  std::vector<EdgeView> edges_;  // Ascending by name.
  std::vector<size_t> activation_order_;
  std::vector<size_t> active_indexes_;
  uint32_t gateway_count_ = 1;
  // After an outage of all edges: the load before it, and until when its subscribers are expected back.
  DataRate interrupted_load_;
  Instant return_deadline_ = kLongAgo;
};

}  // namespace feedrelay
