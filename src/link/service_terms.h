// What admission control grants a subscriber's link.
#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "base/units.h"

namespace feedrelay {

// A worker that cannot serve all of its links serves the lower ranks.
struct ServiceRank {
  int64_t negated_priority = 0;
  WallTime admission_time;

  auto operator<=>(const ServiceRank&) const = default;
};

// Before every subscription.
inline constexpr ServiceRank kRelayRank{INT64_MIN};

struct ServiceTerms {
  std::string feed;  // Empty if the peer may pull none.
  ServiceRank rank;
  bool is_guaranteed = false;  // Otherwise the link gets only what all others leave.
  bool is_suspended = false;   // The subscription waits for capacity.

  bool operator==(const ServiceTerms&) const = default;
};

}  // namespace feedrelay
