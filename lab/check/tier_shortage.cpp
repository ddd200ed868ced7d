#include "lab/check/tier_shortage.h"

#include <algorithm>

#include "lab/check/capacity_check.h"
#include "lab/check/excuses.h"

namespace feedrelay::lab {
namespace {

struct NodeState {
  double mbps = 0;
  std::optional<double> cpu_share;  // Of the CPU time that its load needs. Unset without a limit.
  bool is_rate_reduced = false;
  bool is_down = false;  // Stopped, paused or cut off.
  bool is_paused = false;
};

bool affects_node(const Plan& plan, const PlannedEvent& event, size_t node_index) {
  const PlannedNode& node = plan.nodes[node_index];
  if (event.action == Action::kSteal && plan.scenario.topology.shared_cores) return !event.nodes.empty();
  return event.targets_node(node_index) ||
         (node.role == Role::kIngest && event.target.matches(TargetKind::kVenueLink, node.venue, node.index));
}

// throttle_cpu refers to the load before it, which may have grown since. A node that loses time to steal is assumed to
// need all of it.
double get_cpu_share(const PlannedEvent& event, const std::vector<TierLoad>& loads, size_t sample_index) {
  if (event.action == Action::kSteal) return 1 - event.percent / 100;
  const Duration reference_time = std::max(Duration{}, event.time - kObservationSkew);
  const double reference_mbps = loads[reference_time / kShortageSampleInterval].rate.to_mbps();
  const double mbps = loads[sample_index].rate.to_mbps();
  return event.percent / 100 * (mbps > reference_mbps ? reference_mbps / mbps : 1);
}

NodeState get_node_state(const Plan& plan, size_t node_index, const std::vector<TierLoad>& loads, size_t sample_index) {
  const Duration time = kShortageSampleInterval * sample_index;
  const std::optional<double> declared_mbps = plan.scenario.topology.find_uplink_mbps(plan.nodes[node_index].role);
  NodeState state{.mbps = declared_mbps.value_or(kUnlimitedRate.to_mbps())};
  const auto limit_rate = [&](const std::optional<NumberRange>& mbps) {
    if (!mbps || mbps->minimum >= state.mbps) return;
    state.mbps = mbps->minimum;
    state.is_rate_reduced = true;
  };
  for (const PlannedEvent& event : plan.events) {
    if (time < event.time || time > get_recovery_time(event) || !affects_node(plan, event, node_index)) continue;
    if (event.limits_cpu()) {
      const double share = get_cpu_share(event, loads, sample_index);
      state.cpu_share = std::min(state.cpu_share.value_or(share), share);
    } else if (event.action == Action::kImpair) {
      limit_rate(event.target.kind == TargetKind::kVenueLink ? event.link[kRateMbps] : event.host_rate_mbps);
    } else if (event.action != Action::kClockStep) {
      state.is_down = true;
      state.is_paused |= event.pauses_process();
      state.is_rate_reduced |= event.is_link_fault();
    }
  }
  return state;
}

// The sums over a tier's nodes.
struct TierState {
  size_t node_count = 0;
  double spare_mbps = 0;  // Of those that have all their CPU time.
  double running_mbps = 0;
  double cpu_share = 0;
  bool has_down_node = false;
  bool has_cpu_fault = false;
  bool has_rate_fault = false;

  void add_node(const NodeState& node) {
    ++node_count;
    has_down_node |= node.is_down;
    has_cpu_fault |= node.cpu_share || node.is_paused;
    has_rate_fault |= node.is_rate_reduced;
    if (node.is_down) return;
    running_mbps += node.mbps;
    spare_mbps += node.cpu_share ? 0 : node.mbps;
    cpu_share += node.cpu_share.value_or(1);
  }
  // The share of its load that the tier can send, if each node needed all the CPU time that it had.
  double get_served_share(DataRate load, bool is_cpu_limited) const {
    // Nothing reaches the peers of a failed node while no sibling has room for them.
    if (has_down_node) return 0;
    const double rate_share = running_mbps / std::max(kHeadroomFactor * load.to_mbps(), 1e-9);
    const double share = cpu_share / static_cast<double>(node_count);
    return is_cpu_limited ? std::min(share, rate_share) : rate_share;
  }
};

}  // namespace

std::vector<ShortageSample> sample_shortage(const Plan& plan, Tier tier, const std::vector<TierLoad>& loads) {
  std::vector<size_t> node_indexes;
  for (size_t index = 0; index < plan.nodes.size(); ++index) {
    if (tier.contains(plan.nodes[index])) node_indexes.push_back(index);
  }
  std::vector<ShortageSample> samples;
  Duration lag{};
  for (const TierLoad& load : loads) {
    TierState state;
    for (const size_t index : node_indexes) state.add_node(get_node_state(plan, index, loads, samples.size()));
    const double required_mbps = kHeadroomFactor * load.rate.to_mbps();
    // Load that the product admitted is never a reason, so some node must have lost capacity.
    const bool is_reduced = state.has_down_node || state.has_cpu_fault || state.has_rate_fault;
    const bool lacks_room = is_reduced && (state.spare_mbps < required_mbps || load.is_saturated);
    const bool lacks_cpu = lacks_room && (state.has_cpu_fault || load.is_saturated);
    const double served_share = lacks_room ? state.get_served_share(load.rate, lacks_cpu) : kHeadroomFactor;
    lag = std::clamp(lag + scale_duration(kShortageSampleInterval, 1 - std::min(served_share, kHeadroomFactor)),
                     Duration{}, plan.scenario.delay);
    const bool is_rate_limited = state.has_rate_fault || plan.scenario.topology.find_uplink_mbps(tier.role);
    samples.push_back(
        {lacks_room, lacks_cpu, lacks_room && is_rate_limited && state.running_mbps < required_mbps, lag});
  }
  return samples;
}

}  // namespace feedrelay::lab
