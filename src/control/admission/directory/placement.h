// A directory's choice of edges for a subscriber.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "control/admission/directory/region_view.h"
#include "core/base/random.h"

namespace feedrelay {

struct PlacementQuery {
  Instant now;
  FeedKey feed = 0;
  DataRate bitrate;
  std::span<const std::string> excluded_edges;
  const std::set<PeerId>* eligible_edges = nullptr;  // For the primary edge. Null: all.
};

// The edge that should serve a new subscription, or null if none has room. Prefers an edge that carries the feed,
// unless that edge is well above the region's mean cost or mean load, or lacks measured room. A busy edge opens
// a further copy of a feed only with the room for its start. Linear in the number of edges.
EdgeView* select_primary_edge(RegionView& region, const PlacementQuery& query);
// The load that select_primary_edge can place, in subscriptions of at least query.bitrate.
DataRate sum_edge_room(const RegionView& region, const PlacementQuery& query);
// Why select_primary_edge has returned null.
Denial explain_missing_edge(const RegionView& region, const PlacementQuery& query);

// The draws below name draining edges last. They take failovers, and are part of the reserve.

// Up to `count` standbys for a subscriber of `primary`, such that the failure of `primary` does not multiply the copies
// of the feed. They are drawn by room from the edges that carry the feed, and from as many of those that follow
// `primary` in the feed's order as `copy_load`, that of its subscribers there, needs. Every gateway has the same order.
std::vector<NodeContact> draw_standby_edges(const RegionView& region, const EdgeView& primary, DataRate copy_load,
                                            const PlacementQuery& query, size_t count, Random& random);
// Draws independently and in constant time, from a sample of the edges, and without those that have much less room than
// the others.
std::vector<NodeContact> sample_roomy_edges(const RegionView& region, const PlacementQuery& query, size_t count,
                                            Random& random);
// Draws independently, for a subscriber whose edges have failed. Leaves out edges whose report is overdue. Those that
// have just reported come first, and the excluded ones last. Full ones follow, where it may displace a lower rank.
std::vector<NodeContact> draw_failover_edges(const RegionView& region, const PlacementQuery& query, size_t count,
                                             Random& random);
// The edges with the most free rate, and those that serve the lowest ranks. Linear in the number of edges.
std::vector<Vacancy> list_vacancies(const RegionView& region, const PlacementQuery& query);

}  // namespace feedrelay
