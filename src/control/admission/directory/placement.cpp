#include "control/admission/directory/placement.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <set>
#include <tuple>

namespace feedrelay {
namespace {

// An edge keeps attracting a feed that it carries until its cost exceeds its share by this factor plus
// kToleratedSubscriptions, so that a small imbalance does not open the feed on another edge.
constexpr double kToleratedImbalance = 1.1;
constexpr double kToleratedSubscriptions = 2 * kFeedCost;
// Of an edge's load, for catching up. A request may wait for room only while the edge lacks this reserve.
constexpr double kCpuReserveFraction = 0.25;
// Of a standby's uplink, for the subscribers of one copy of a feed. A full region has this much room on each edge.
constexpr double kMaxStandbyGroupFill = kRoundedMaxFill - kBudgetFill;
constexpr size_t kSampledEdgeCount = 16;
constexpr double kMinRelativeRoom = 0.25;
// Of each of the two kinds.
constexpr size_t kVacancyCount = 3;

struct Option {
  EdgeView* edge = nullptr;
  DataRate load;  // Including the new subscription.
  DataRate cost;
  bool carries_feed = false;
};

DataRate get_free_rate(const EdgeView& edge) { return edge.report.uplink_rate * kMaxFill - edge.get_load(); }

bool has_failover_room(const EdgeView& edge, const PlacementQuery& query) {
  return edge.get_load() <= get_failover_threshold(edge.report.uplink_rate, query.bitrate);
}

bool is_excluded(const EdgeView& edge, const PlacementQuery& query) {
  return std::ranges::count(query.excluded_edges, edge.contact.name) > 0;
}

bool can_take_failover(const EdgeView& edge, const PlacementQuery& query) {
  return edge.is_live(query.now) && has_failover_room(edge, query) && !is_excluded(edge, query);
}

bool can_serve(const EdgeView& edge, const PlacementQuery& query) {
  return can_take_failover(edge, query) && !edge.is_draining() && query.bitrate <= get_free_rate(edge);
}

bool is_eligible(const EdgeView& edge, const PlacementQuery& query) {
  return query.eligible_edges == nullptr || (edge.peer && query.eligible_edges->contains(*edge.peer));
}

// The placements that no report shows yet may have taken the measured room.
bool has_measured_room(const EdgeView& edge, const PlacementQuery& query, uint32_t gateway_count) {
  return edge.get_placed_load(query.now) * gateway_count + query.bitrate <= edge.report.room;
}

bool reports_feed(const EdgeView& edge, FeedKey feed) { return std::ranges::binary_search(edge.report.feeds, feed); }

// True if an edge that carries the feed could take the subscription, as soon as it has the measured room.
bool has_carrier(const RegionView& region, const PlacementQuery& query) {
  return std::ranges::any_of(region.get_active_indexes(), [&](size_t index) {
    const EdgeView& edge = region.get_edges()[index];
    return reports_feed(edge, query.feed) && can_serve(edge, query);
  });
}

// What the subscription takes of the room of `edge`, for a feed that has a carrier. Were a further copy free, a region
// that is short of CPU time would open every feed on every edge, with the room for many subscriptions each.
DataRate get_placement_cost(const EdgeView& edge, const PlacementQuery& query) {
  const DataRate start_cost = query.bitrate * kFeedStartCost;
  const bool counts_start = edge.report.bottleneck == Denial::kCpuSaturated && !reports_feed(edge, query.feed) &&
                            start_cost <= edge.get_load() * kCpuReserveFraction;
  return counts_start ? start_cost : query.bitrate;
}

// As has_measured_room, with the cost of the feeds that this and the recent placements open.
bool has_room_for_copy(const EdgeView& edge, const PlacementQuery& query, uint32_t gateway_count) {
  const DataRate cost = get_placement_cost(edge, query);
  if (cost == query.bitrate) return true;
  std::set<FeedKey> opened_feeds;
  DataRate placed_cost;
  for (const RecentPlacement& placement : edge.placements) {
    if (placement.expiry <= query.now) continue;
    if (placement.feed == query.feed) return true;
    const bool opens_feed = !reports_feed(edge, placement.feed) && opened_feeds.insert(placement.feed).second;
    placed_cost += placement.bitrate * (opens_feed ? kFeedStartCost : 1);
  }
  return placed_cost * gateway_count + cost <= edge.report.room;
}

Option evaluate_edge(EdgeView& edge, const PlacementQuery& query, uint32_t gateway_count) {
  const bool has_placed_feed = std::ranges::any_of(edge.placements, [&](const RecentPlacement& placement) {
    return placement.feed == query.feed && placement.expiry > query.now;
  });
  // The other gateways see the same reports and make the same choices, which no report shows yet.
  const DataRate load = edge.get_load() + edge.get_placed_load(query.now) * gateway_count;
  return {&edge, load + query.bitrate, load + edge.report.feed_load * kFeedCost,
          has_placed_feed || reports_feed(edge, query.feed)};
}

// Lower is better. `mean_cost` and `mean_fill` are the region's cost and load per unit of uplink rate.
std::tuple<int, double> rank_option(const Option& option, const PlacementQuery& query, double mean_cost,
                                    double mean_fill) {
  const DataRate uplink_rate = option.edge->report.uplink_rate;
  const DataRate share = uplink_rate * mean_cost;
  const EdgeReport& report = option.edge->report;
  const bool lacks_start_room = !option.carries_feed && report.bottleneck == Denial::kCpuSaturated &&
                                report.room < query.bitrate * kFeedStartCost;
  const auto get_order_key = [&] {
    return static_cast<double>(get_edge_order_key(option.edge->contact.name, query.feed));
  };
  // Edges divide a busy host's room by their load, so a light one has little. Another copy of the feed there does less
  // harm than a carrier's uplink without room to catch up.
  if (lacks_start_room && option.cost <= share) return {3, get_order_key()};
  if (lacks_start_room) return {5, -report.room.bytes_per_second};
  // The cost alone would fill the uplinks of the edges that carry only a popular feed. Each keeps half of the mean
  // room.
  if (option.load > uplink_rate * std::min(kBudgetFill, (mean_fill + kBudgetFill) / 2))
    return {4, option.load / uplink_rate};
  if (option.carries_feed && option.cost <= share * kToleratedImbalance + query.bitrate * kToleratedSubscriptions) {
    return {0, option.cost / uplink_rate};
  }
  // Rendezvous hashing: all gateways open a feed on the same edge.
  if (option.cost <= share + query.bitrate * kFeedCost) {
    return {1, get_order_key()};
  }
  return {2, option.cost / uplink_rate};
}

// In bytes per second, and positive. A saturated edge is the last resort of an admitted subscription.
double get_room(const EdgeView& edge, const PlacementQuery& query) {
  if (edge.report.is_saturated) return 1;
  return std::max(1.0, (edge.report.uplink_rate * kTargetFill - edge.get_load() - query.bitrate).bytes_per_second);
}

// Weighted sampling without replacement: the smallest draws from exponential distributions whose rates are the weights.
std::vector<NodeContact> draw_by_room(const std::vector<const EdgeView*>& edges, const PlacementQuery& query,
                                      size_t count, uint64_t seed) {
  std::vector<std::pair<double, const EdgeView*>> draws;
  draws.reserve(edges.size());
  for (const EdgeView* edge : edges) {
    Random random(hash_text(edge->contact.name, seed));
    draws.emplace_back(-std::log1p(-random.draw_fraction()) / get_room(*edge, query), edge);
  }
  const auto end = draws.begin() + static_cast<ptrdiff_t>(std::min(count, draws.size()));
  std::partial_sort(draws.begin(), end, draws.end());
  std::vector<NodeContact> contacts;
  for (auto draw = draws.begin(); draw != end; ++draw) contacts.push_back(draw->second->contact);
  return contacts;
}

// Fills `contacts` up to `count` with edges that are drawn from `edges`.
void append_drawn_edges(const std::vector<const EdgeView*>& edges, const PlacementQuery& query, size_t count,
                        uint64_t seed, std::vector<NodeContact>& contacts) {
  if (contacts.size() == count) return;
  std::ranges::move(draw_by_room(edges, query, count - contacts.size(), seed), std::back_inserter(contacts));
}

}  // namespace

EdgeView* select_primary_edge(RegionView& region, const PlacementQuery& query) {
  std::vector<Option> options;
  DataRate total_cost;
  DataRate total_load;
  DataRate total_rate;
  const bool is_carried = has_carrier(region, query);
  const auto add_option = [&](size_t index) {
    EdgeView& edge = region.get_edges()[index];
    if (!can_serve(edge, query) || !has_measured_room(edge, query, region.get_gateway_count())) return;
    if (!is_eligible(edge, query)) return;
    if (is_carried && !has_room_for_copy(edge, query, region.get_gateway_count())) return;
    total_cost += options.emplace_back(evaluate_edge(edge, query, region.get_gateway_count())).cost;
    total_load += options.back().load;
    total_rate += edge.report.uplink_rate;
  };
  std::ranges::for_each(region.get_active_indexes(), add_option);
  if (options.empty()) std::ranges::for_each(region.get_activation_order(), add_option);
  if (options.empty()) return nullptr;
  const auto get_rank = [&](const Option& option) {
    return rank_option(option, query, total_cost / total_rate, total_load / total_rate);
  };
  return std::ranges::min(options, {}, get_rank).edge;
}

DataRate sum_edge_room(const RegionView& region, const PlacementQuery& query) {
  DataRate room;
  for (const EdgeView& edge : region.get_edges()) {
    if (can_serve(edge, query) && query.bitrate <= edge.report.room)
      room += std::min(get_free_rate(edge), edge.report.room);
  }
  return room;
}

Denial explain_missing_edge(const RegionView& region, const PlacementQuery& query) {
  Denial denial = Denial::kNoEdgeAvailable;
  const bool is_carried = has_carrier(region, query);
  for (const EdgeView& edge : region.get_edges()) {
    if (!edge.is_live(query.now) || edge.is_overdue(query.now) || edge.is_draining()) continue;
    if (!can_serve(edge, query)) {
      if (denial == Denial::kNoEdgeAvailable) denial = Denial::kEdgeFull;
    } else if (!is_eligible(edge, query)) {
      denial = Denial::kUplinkSaturated;
    } else if ((is_carried ? get_placement_cost(edge, query) : query.bitrate) <= edge.report.room) {
      return Denial::kCapacityUnconfirmed;
    } else {
      denial = edge.report.bottleneck == Denial::kUplinkSaturated ? Denial::kUplinkSaturated : Denial::kCpuSaturated;
    }
  }
  return denial;
}

std::vector<NodeContact> draw_standby_edges(const RegionView& region, const EdgeView& primary, DataRate copy_load,
                                            const PlacementQuery& query, size_t count, Random& random) {
  struct Candidate {
    bool is_draining;
    bool lacks_room;
    bool lacks_feed;
    uint64_t distance;  // From the primary edge, in the feed's cyclic order.
    const EdgeView* edge;

    auto operator<=>(const Candidate&) const = default;
  };
  const uint64_t primary_key = get_edge_order_key(primary.contact.name, query.feed);
  std::vector<Candidate> candidates;
  for (const size_t index : region.get_active_indexes()) {
    const EdgeView& edge = region.get_edges()[index];
    if (&edge == &primary || !can_take_failover(edge, query)) continue;
    candidates.push_back({edge.is_draining(), get_room(edge, query) < query.bitrate.bytes_per_second,
                          !reports_feed(edge, query.feed),
                          get_edge_order_key(edge.contact.name, query.feed) - primary_key, &edge});
  }
  std::ranges::sort(candidates);
  std::vector<const EdgeView*> group;
  for (const Candidate& candidate : candidates) {
    const bool is_needed = !candidate.lacks_room && (copy_load > DataRate{} || !candidate.lacks_feed);
    if (!group.empty() && (candidate.is_draining || !(is_needed || candidates.front().lacks_room))) break;
    group.push_back(candidate.edge);
    copy_load = copy_load - std::min(DataRate{get_room(*candidate.edge, query)},
                                     candidate.edge->report.uplink_rate * kMaxStandbyGroupFill);
  }
  std::vector<NodeContact> contacts = draw_by_room(group, query, count, random.draw_bits());
  for (size_t index = group.size(); index < std::min(count, candidates.size()); ++index)
    contacts.push_back(candidates[index].edge->contact);
  return contacts;
}

std::vector<NodeContact> draw_failover_edges(const RegionView& region, const PlacementQuery& query, size_t count,
                                             Random& random) {
  std::vector<const EdgeView*> recent_edges;
  std::vector<const EdgeView*> other_edges;
  std::vector<const EdgeView*> dormant_edges;
  std::vector<const EdgeView*> tried_edges;
  std::vector<const EdgeView*> last_edges;
  for (const EdgeView& edge : region.get_edges()) {
    if (edge.is_overdue(query.now) || !edge.is_live(query.now)) continue;
    if (edge.is_draining() || !has_failover_room(edge, query)) {
      last_edges.push_back(&edge);
    } else if (is_excluded(edge, query)) {
      tried_edges.push_back(&edge);
    } else if (!edge.is_active(query.now)) {
      dormant_edges.push_back(&edge);
    } else {
      (query.now - edge.report_time <= kEdgeReportInterval ? recent_edges : other_edges).push_back(&edge);
    }
  }
  std::vector<NodeContact> contacts;
  for (const auto* edges : {&recent_edges, &other_edges})
    append_drawn_edges(*edges, query, count, random.draw_bits(), contacts);
  const uint64_t seed = random.draw_bits();
  for (const auto* edges : {&dormant_edges, &tried_edges}) append_drawn_edges(*edges, query, count, seed, contacts);
  append_drawn_edges(last_edges, query, count, last_edges.empty() ? 0 : random.draw_bits(), contacts);
  return contacts;
}

std::vector<NodeContact> sample_roomy_edges(const RegionView& region, const PlacementQuery& query, size_t count,
                                            Random& random) {
  const std::vector<size_t>& indexes = region.get_active_indexes();
  std::vector<const EdgeView*> edges;
  std::vector<const EdgeView*> draining_edges;
  double most_room = 0;
  for (size_t step = 0; step < std::min(kSampledEdgeCount, indexes.size()); ++step) {
    const EdgeView& edge =
        region.get_edges()[indexes[indexes.size() <= kSampledEdgeCount ? step : random.draw_index(indexes.size())]];
    auto& group = edge.is_draining() ? draining_edges : edges;
    if (!can_take_failover(edge, query) || std::ranges::count(group, &edge) > 0) continue;
    group.push_back(&edge);
    if (!edge.is_draining()) most_room = std::max(most_room, get_room(edge, query));
  }
  std::erase_if(edges, [&](const EdgeView* edge) { return get_room(*edge, query) < most_room * kMinRelativeRoom; });
  const uint64_t seed = random.draw_bits();
  std::vector<NodeContact> contacts = draw_by_room(edges, query, count, seed);
  append_drawn_edges(draining_edges, query, count, seed, contacts);
  return contacts;
}

std::vector<Vacancy> list_vacancies(const RegionView& region, const PlacementQuery& query) {
  std::vector<const EdgeView*> edges;
  for (const EdgeView& edge : region.get_edges()) {
    if (edge.is_live(query.now) && !edge.is_overdue(query.now) && !is_excluded(edge, query)) edges.push_back(&edge);
  }
  const auto middle = edges.begin() + static_cast<ptrdiff_t>(std::min(kVacancyCount, edges.size()));
  const auto end = edges.begin() + static_cast<ptrdiff_t>(std::min(2 * kVacancyCount, edges.size()));
  std::ranges::partial_sort(edges.begin(), middle, edges.end(), std::greater<>(),
                            [](const EdgeView* edge) { return get_free_rate(*edge); });
  std::ranges::partial_sort(middle, end, edges.end(), std::greater<>(), [](const EdgeView* edge) {
    const std::vector<DisplacementStep>& steps = edge->report.displacement_steps;
    return steps.empty() ? std::nullopt : std::optional<ServiceRank>(steps.back().rank);
  });
  std::vector<Vacancy> vacancies;
  for (auto edge = edges.begin(); edge != end; ++edge)
    vacancies.push_back(
        {(*edge)->contact, (*edge)->report.uplink_rate, (*edge)->get_load(), (*edge)->report.displacement_steps});
  return vacancies;
}

}  // namespace feedrelay
