// What a worker measures about its own CPU time and uplink.
#pragma once

#include <algorithm>
#include <limits>
#include <optional>

#include "core/wire/service_rank.h"

namespace feedrelay {

// A load with the repairs of a healthy path, as a multiple of that load.
inline constexpr double kRepairFactor = 1.05;

// Receiving a feed costs an edge about as much CPU time as sending it to this many subscribers.
inline constexpr double kFeedCost = 7;
// The same for its first subscription. A feed starts with a backlog, which arrives at about twice its rate.
inline constexpr double kFeedStartCost = 1 + 2 * kFeedCost;

struct WorkerLoad {
  static constexpr double kNotMeasured = std::numeric_limits<double>::infinity();

  double cpu_utilization = 0;     // The fraction of the time in which it ran or waited for a core.
  double uplink_utilization = 0;  // The node's demand as a fraction of its uplink's configured or measured rate.
  // While a lack of capacity costs it slack: the fraction of its guaranteed load that it can serve. Below 1 it is
  // overloaded.
  double served_fraction = kNotMeasured;
  bool is_uplink_limited = false;  // The cause of the overload is not CPU time.
  double feed_cost = 0;            // In that load, a feed counts as this many of its streams.
  bool has_lag = false;            // The lack of capacity has cost the links slack.
  // While guaranteed links fall further below their critical margin: the first rank to shed.
  std::optional<ServiceRank> starved_rank;
  // The served links have no more slack to spend, or have had none since the current shedding began.
  bool is_at_floor = false;
  // What the node has recently sent, as a multiple of its guaranteed load. Above 1 while links catch up.
  double send_ratio = 1;
  // The busy fraction of the cores that the node shares with other processes, or 0 if it does not compete for them.
  double host_utilization = 0;
  bool has_gateway_shortage = false;  // As in the LinkProgress of an edge.

  bool is_overloaded() const { return served_fraction < 1; }
  // Keeps the worse of each value.
  void merge(const WorkerLoad& other) {
    cpu_utilization = std::max(cpu_utilization, other.cpu_utilization);
    uplink_utilization = std::max(uplink_utilization, other.uplink_utilization);
    has_lag |= other.has_lag;
    if (other.starved_rank) starved_rank = std::min(*other.starved_rank, starved_rank.value_or(*other.starved_rank));
    is_at_floor |= other.is_at_floor;
    if (other.served_fraction >= served_fraction) return;
    served_fraction = other.served_fraction;
    is_uplink_limited = other.is_uplink_limited;
    feed_cost = other.feed_cost;
  }
};

}  // namespace feedrelay
