#include "lab/check/suspension_check.h"

#include <algorithm>

#include "lab/check/capacity_check.h"
#include "lab/check/excuses.h"

namespace feedrelay::lab {
namespace {

constexpr Duration kSampleInterval = 100ms;

// A region's state at one multiple of kSampleInterval.
struct RegionSample {
  bool lacks_room = false;
  // A subscription that was accepted before this time is too old to be suspended.
  Duration min_suspended_accept_time = -kForever;
};

// The rate that a node can send at `time`. Empty if no fault has reduced it. A node that is short of CPU time has no
// room, whatever its rate.
std::optional<double> find_reduced_mbps(const Plan& plan, size_t node_index, Duration time) {
  std::optional<double> rate_mbps;
  const auto limit_rate = [&](double mbps) { rate_mbps = std::min(rate_mbps.value_or(mbps), mbps); };
  for (const PlannedEvent& event : plan.events) {
    if (time < event.time || time > get_recovery_time(event) || !event.targets_node(node_index)) continue;
    if (event.host_rate_mbps) limit_rate(event.host_rate_mbps->minimum);
    if (event.action != Action::kImpair && event.action != Action::kClockStep) limit_rate(0);
  }
  return rate_mbps;
}

struct TierCapacity {
  double mbps = 0;
  bool is_reduced = false;
};

TierCapacity sum_capacity(const Plan& plan, Role role, size_t region, Duration time) {
  const double unlimited_mbps = kUnlimitedRate.to_mbps();
  const double declared_mbps =
      role == Role::kEdge ? plan.scenario.topology.edge_uplink_mbps.value_or(unlimited_mbps) : unlimited_mbps;
  TierCapacity capacity;
  for (size_t index = 0; index < plan.nodes.size(); ++index) {
    if (plan.nodes[index].role != role || plan.nodes[index].region != region) continue;
    const double mbps = std::min(declared_mbps, find_reduced_mbps(plan, index, time).value_or(declared_mbps));
    capacity.mbps += mbps;
    capacity.is_reduced |= mbps < declared_mbps;
  }
  return capacity;
}

bool is_suspended(const SubscriptionOutcome& outcome, Duration time) {
  return std::any_of(outcome.suspensions.begin(), outcome.suspensions.end(),
                     [&](const Suspension& suspension) { return suspension.begin <= time && time < suspension.end; });
}

RegionSample sample_region(const Plan& plan, const Measurements& measurements, size_t region, Duration time) {
  DataRate edge_load;
  std::map<size_t, DataRate> feed_rates;
  size_t suspended_count = 0;
  std::vector<Duration> served_accept_times;
  for (const SubscriptionOutcome& outcome : measurements.totals.outcomes) {
    const PlannedSubscription& subscription = plan.subscriptions[outcome.index];
    if (subscription.region != region || time < outcome.accept_time || time >= outcome.leave_time) continue;
    if (!plan.has_own_stream(outcome.index)) continue;
    edge_load += feed_rates[subscription.feed] = plan.feeds[subscription.feed].bitrate;
    if (is_suspended(outcome, time)) {
      ++suspended_count;
    } else {
      served_accept_times.push_back(outcome.accept_time);
    }
  }
  DataRate gateway_load;
  for (const auto& [feed, rate] : feed_rates) gateway_load += rate;

  // Load that the product admitted is never a reason, so some node must have lost capacity.
  const TierCapacity edges = sum_capacity(plan, Role::kEdge, region, time);
  const bool are_edges_full = edges.mbps < kHeadroomFactor * edge_load.to_mbps() ||
                              (measurements.are_edges_saturated && measurements.are_edges_saturated(region, time));
  RegionSample sample{.lacks_room = (edges.is_reduced && are_edges_full) ||
                                    sum_capacity(plan, Role::kGateway, region, time).mbps <
                                        kHeadroomFactor * gateway_load.to_mbps()};
  // Each edge worker suspends its own newest subscriptions, so the order within a region is approximate: fewer newer
  // subscriptions may be served than are suspended.
  if (sample.lacks_room && suspended_count > 0 && suspended_count <= served_accept_times.size()) {
    std::sort(served_accept_times.rbegin(), served_accept_times.rend());
    sample.min_suspended_accept_time = served_accept_times[suspended_count - 1] - kObservationSkew;
  }
  return sample;
}

// Why a subscription that was accepted at `accept_time` may not lack the packet with this `slot`; null if it may.
const char* find_violation(std::span<const RegionSample> samples, Duration delay, Duration accept_time, Duration slot) {
  const auto get_samples = [&](Duration length) {
    const size_t end = std::min<size_t>(slot / kSampleInterval + 1, samples.size());
    return samples.first(end).last(std::min<size_t>(end, length / kSampleInterval + 1));
  };
  const std::span recovery = get_samples(2 * delay);
  if (std::none_of(recovery.begin(), recovery.end(), std::mem_fn(&RegionSample::lacks_room))) {
    return "its region has had room for two delays";
  }
  // The order may be wrong for less than a delay, while workers suspend and resume at different times.
  const std::span recent = get_samples(delay);
  const auto is_too_old = [&](const RegionSample& sample) { return accept_time < sample.min_suspended_accept_time; };
  return std::all_of(recent.begin(), recent.end(), is_too_old) ? "newer subscriptions of its region are served"
                                                               : nullptr;
}

void check_packets(const Plan& plan, const FeedRecord& feed, std::span<const RegionSample> samples,
                   const SubscriptionOutcome& outcome, SequenceRange packets, CheckTotals& totals) {
  const Duration delay = plan.scenario.delay;
  bool has_failed = false;
  for (PacketIndex index = packets.begin; index < packets.end;) {
    const Duration slot = feed.get_packets()[index].time + delay;
    const PacketIndex end = std::min<PacketIndex>(
        packets.end, feed.find_first_index((slot / kSampleInterval + 1) * kSampleInterval - delay));
    if (const char* violation = find_violation(samples, delay, outcome.accept_time, slot)) {
      totals.packets.suspended -= end - index;
      totals.add_missed_packets(slot, end - index);
      if (!std::exchange(has_failed, true)) {
        totals.failures.add_failure(kMissedFailure, slot,
                                    fmt::format("subscription {} (region {}): suspended although {}", outcome.index,
                                                plan.subscriptions[outcome.index].region, violation));
      }
    }
    index = end;
  }
}

}  // namespace

void check_suspensions(const Plan& plan, const PublicationRecord& record, Measurements& measurements) {
  std::vector<std::vector<RegionSample>> regions(plan.scenario.topology.regions);
  for (const SubscriptionOutcome& outcome : measurements.totals.outcomes) {
    if (outcome.suspensions.empty()) continue;
    const PlannedSubscription& subscription = plan.subscriptions[outcome.index];
    std::vector<RegionSample>& samples = regions[subscription.region];
    for (Duration time = kSampleInterval * samples.size(); time <= plan.get_end_time(); time += kSampleInterval) {
      samples.push_back(sample_region(plan, measurements, subscription.region, time));
    }
    for (const Suspension& suspension : outcome.suspensions) {
      for (const SequenceRange packets : suspension.packets) {
        check_packets(plan, record.get_feed(subscription.feed), samples, outcome, packets, measurements.totals);
      }
    }
  }
}

double find_max_suspended_percent(const std::vector<SubscriptionOutcome>& outcomes) {
  struct Counts {
    int accepted = 0;
    int suspended = 0;
  };
  std::map<Duration, Counts> changes;
  for (const SubscriptionOutcome& outcome : outcomes) {
    if (outcome.accept_time == kForever) continue;
    ++changes[outcome.accept_time].accepted;
    --changes[outcome.leave_time].accepted;
    for (const Suspension& suspension : outcome.suspensions) {
      ++changes[suspension.begin].suspended;
      --changes[suspension.end].suspended;
    }
  }
  Counts counts;
  double max_percent = 0;
  for (const auto& [time, change] : changes) {
    counts.accepted += change.accepted;
    counts.suspended += change.suspended;
    if (counts.accepted > 0) max_percent = std::max(max_percent, 100.0 * counts.suspended / counts.accepted);
  }
  return max_percent;
}

}  // namespace feedrelay::lab
