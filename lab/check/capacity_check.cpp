#include "lab/check/capacity_check.h"

#include <algorithm>
#include <map>
#include <set>

#include "lab/check/excuses.h"

namespace feedrelay::lab {
namespace {

// The sum of the bitrates of the subscriptions that have passed some point, over time.
class CumulativeRate {
 public:
  void add_step(Duration time, DataRate rate) { steps_.emplace_back(time, rate.to_mbps()); }
  void accumulate_steps() {
    std::sort(steps_.begin(), steps_.end());
    for (size_t index = 1; index < steps_.size(); ++index) steps_[index].second += steps_[index - 1].second;
  }
  double get_mbps(Duration time) const {
    const auto end =
        std::partition_point(steps_.begin(), steps_.end(), [&](const auto& step) { return step.first <= time; });
    return end == steps_.begin() ? 0 : std::prev(end)->second;
  }

 private:
  std::vector<std::pair<Duration, double>> steps_;
};

struct RegionLoad {
  CumulativeRate accepted;
  CumulativeRate departed;
  std::vector<std::pair<const PlannedEvent*, size_t>> edge_faults;  // With the edge's node index.
};

std::vector<RegionLoad> list_region_loads(const Plan& plan, const std::vector<SubscriptionOutcome>& outcomes) {
  std::vector<RegionLoad> regions(plan.scenario.topology.regions);
  for (const SubscriptionOutcome& outcome : outcomes) {
    if (outcome.accept_time == kForever || !plan.has_own_stream(outcome.index)) continue;
    const PlannedSubscription& subscription = plan.subscriptions[outcome.index];
    regions[subscription.region].accepted.add_step(outcome.accept_time, plan.feeds[subscription.feed].bitrate);
    regions[subscription.region].departed.add_step(outcome.leave_time, plan.feeds[subscription.feed].bitrate);
  }
  for (RegionLoad& region : regions) {
    region.accepted.accumulate_steps();
    region.departed.accumulate_steps();
  }
  for (const PlannedEvent& event : plan.events) {
    if (event.target.kind != TargetKind::kEdge || event.action == Action::kClockStep) continue;
    for (const size_t node : event.nodes) regions[plan.nodes[node].region].edge_faults.emplace_back(&event, node);
  }
  return regions;
}

// The capacity of the region's working edges, less one edge.
double get_usable_mbps(const Scenario& scenario, const RegionLoad& region, Duration time) {
  const Topology& topology = scenario.topology;
  std::set<size_t> failed_edges;
  for (const auto& [event, node] : region.edge_faults) {
    const bool limits_capacity = event->limits_cpu() || event->host_rate_mbps;
    const Duration grace = limits_capacity ? std::max(kObservationSkew, 2 * scenario.delay) : kObservationSkew;
    if (event->time <= time && time <= get_recovery_time(*event) + grace) failed_edges.insert(node);
  }
  const size_t working_count = topology.edges_per_region - failed_edges.size();
  if (!topology.edge_uplink_mbps) return working_count > 0 ? kUnlimitedRate.to_mbps() : 0;
  return (static_cast<double>(working_count) - 1) * *topology.edge_uplink_mbps;
}

// Of a gateway, an edge or an access link, within the time that a request may wait.
bool has_recent_fault(const Plan& plan, Duration time) {
  return std::ranges::any_of(plan.events, [&](const PlannedEvent& event) {
    const TargetKind kind = event.target.kind;
    return (kind == TargetKind::kGateway || kind == TargetKind::kEdge || kind == TargetKind::kAccess) &&
           event.time <= time && time - kQueueLimit <= get_recovery_time(event);
  });
}

// Every gateway of the region, within two delays.
bool have_gateways_lost_cpu(const Plan& plan, size_t region, Duration time) {
  std::set<size_t> gateways;
  for (const PlannedEvent& event : plan.events) {
    if (!event.reduces_cpu() || time < event.time || time - 2 * plan.scenario.delay > event.get_end_time()) continue;
    for (const size_t node : event.nodes) {
      if (plan.nodes[node].role == Role::kGateway && plan.nodes[node].region == region) gateways.insert(node);
    }
  }
  return gateways.size() == plan.scenario.topology.gateways_per_region;
}

// True if a tier before the edges lacks the headroom for the request's feed beside the region's others at `time`.
bool is_upstream_full(const Plan& plan, const std::vector<SubscriptionOutcome>& outcomes,
                      const PlannedSubscription& request, Duration time) {
  const Topology& topology = plan.scenario.topology;
  std::map<size_t, size_t> subscription_counts{{request.feed, 1}};  // By feed.
  bool is_carried = false;
  for (const SubscriptionOutcome& outcome : outcomes) {
    const PlannedSubscription& other = plan.subscriptions[outcome.index];
    if (other.region != request.region || outcome.accept_time > time + kObservationSkew ||
        outcome.leave_time <= time - kObservationSkew)
      continue;
    ++subscription_counts[other.feed];
    is_carried |= other.feed == request.feed && outcome.accept_time < time - kObservationSkew &&
                  outcome.leave_time > time + kObservationSkew;
  }
  const PlannedFeed& requested_feed = plan.feeds[request.feed];
  double copy_mbps = 0;  // At most, since the lab does not know which edges carry a feed.
  double venue_mbps = 0;
  double backbone_mbps = 0;
  for (const auto& [index, count] : subscription_counts) {
    const PlannedFeed& feed = plan.feeds[index];
    copy_mbps += feed.bitrate.to_mbps() * static_cast<double>(std::min(count, topology.edges_per_region));
    if (feed.venue == requested_feed.venue) venue_mbps += feed.bitrate.to_mbps();
    if (feed.region == requested_feed.region && feed.region != request.region) backbone_mbps += feed.bitrate.to_mbps();
  }
  const auto sum_uplink_mbps = [&](Role role, size_t node_count) {
    return topology.find_uplink_mbps(role).value_or(kUnlimitedRate.to_mbps()) *
           static_cast<double>(std::max<size_t>(node_count - 1, 1));
  };
  const double gateway_mbps = sum_uplink_mbps(Role::kGateway, topology.gateways_per_region);
  double path_mbps = plan.scenario.paths.empty() ? kUnlimitedRate.to_mbps() : 0;
  for (size_t index = 0; index < plan.scenario.paths.size(); ++index)
    path_mbps += plan.draw_path_values(index)[kRateMbps];
  const bool is_source_full =
      kHeadroomFactor * venue_mbps > sum_uplink_mbps(Role::kIngest, topology.ingests_per_venue) ||
      kHeadroomFactor * backbone_mbps > std::min(gateway_mbps, path_mbps);
  return kHeadroomFactor * copy_mbps > gateway_mbps || (is_source_full && !is_carried);
}

bool is_reason_true(const std::string& reason, bool is_full, bool is_saturated, bool has_fault) {
  if (reason == "region_full") return is_full;
  if (reason == "cpu_saturated") return is_saturated || has_fault;
  if (reason == "edge_full" || reason == "uplink_saturated") return is_full || has_fault;
  return has_fault || !(reason.ends_with("_unreachable") || reason == "no_edge_available");
}

}  // namespace

void check_capacity_refusals(const Plan& plan, Measurements& measurements) {
  const std::vector<RegionLoad> regions = list_region_loads(plan, measurements.totals.outcomes);
  for (const SubscriptionOutcome& outcome : measurements.totals.outcomes) {
    const PlannedSubscription& subscription = plan.subscriptions[outcome.index];
    const RegionLoad& region = regions[subscription.region];
    for (const auto& [time, reason] : outcome.capacity_refusals) {
      if (reason == "uplink_saturated" && is_upstream_full(plan, measurements.totals.outcomes, subscription, time))
        continue;
      const double load_mbps = region.accepted.get_mbps(time + kObservationSkew) -
                               region.departed.get_mbps(time - kObservationSkew) +
                               plan.feeds[subscription.feed].bitrate.to_mbps();
      const double usable_mbps = get_usable_mbps(plan.scenario, region, time);
      const bool is_full = kHeadroomFactor * load_mbps > usable_mbps;
      const bool is_saturated =
          (measurements.lacks_cpu_reserve && measurements.lacks_cpu_reserve(subscription.region, time)) ||
          have_gateways_lost_cpu(plan, subscription.region, time);
      if (is_full || is_saturated) {
        if (is_reason_true(reason, is_full, is_saturated, has_recent_fault(plan, time))) continue;
        measurements.totals.failures.add_failure(
            "wrong_reason", time,
            fmt::format("subscription {} (region {}): the refusal's reason \"{}\" is untrue", outcome.index,
                        subscription.region, reason));
        break;
      }
      measurements.totals.failures.add_failure(
          "untrue_refusal", time,
          fmt::format(
              "subscription {} (region {}): refused ({}) although 1.25 times {:.1f} Mbit/s fits in {:.1f} Mbit/s",
              outcome.index, subscription.region, reason, load_mbps, usable_mbps));
      break;
    }
  }
}

}  // namespace feedrelay::lab
