// What admission control grants a subscriber's link.
#pragma once

#include <cstdint>
#include <string>

#include "wire/service_rank.h"

namespace feedrelay {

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
