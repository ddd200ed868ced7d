// What admission control grants a subscriber's link.
#pragma once

#include <cstdint>
#include <string>

#include "core/wire/service_rank.h"

namespace feedrelay {

struct ServiceTerms {
  std::string feed;  // Empty if the peer may pull none.
  ServiceRank rank;
  bool is_guaranteed = false;  // Otherwise the link gets only what all others leave.
  // The edge has no capacity for the subscription. It is served like the others until their slack reaches its floor.
  bool is_suspended = false;

  bool operator==(const ServiceTerms&) const = default;
};

}  // namespace feedrelay
