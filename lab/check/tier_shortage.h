// Derives from the fault schedule when a tier of relays has too little CPU time or bandwidth for its load.
#pragma once

#include <functional>
#include <vector>

#include "lab/scenario/plan.h"

namespace feedrelay::lab {

inline constexpr Duration kShortageSampleInterval = 100ms;

// Nodes that can take over from each other: the edges or the gateways of a region, or the ingests of a venue.
struct Tier {
  Role role = Role::kEdge;
  size_t group = 0;  // The region, or the venue.

  bool contains(const PlannedNode& node) const {
    return node.role == role && (role == Role::kIngest ? node.venue : node.region) == group;
  }
  auto operator<=>(const Tier&) const = default;
};

struct TierLoad {
  DataRate rate;              // That the tier has to send.
  bool is_saturated = false;  // Its nodes were measured to be near CPU saturation.
};

struct ShortageSample {
  // A fault has taken capacity from a node, and the others cannot make up for it.
  bool lacks_room = false;
  // The possible causes.
  bool lacks_cpu = false;
  bool lacks_bandwidth = false;
  // An upper estimate of how far the tier would be behind if it suspended nothing. At most one delay.
  Duration lag{};
};

// `loads` and the result have one entry for each multiple of kShortageSampleInterval.
std::vector<ShortageSample> sample_shortage(const Plan& plan, Tier tier, const std::vector<TierLoad>& loads);

}  // namespace feedrelay::lab
