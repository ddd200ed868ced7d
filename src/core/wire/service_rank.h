// The order in which a node that lacks capacity serves subscriptions and feeds, and the reason that it gives.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>

#include "core/base/units.h"

namespace feedrelay {

// A node that cannot serve all of its load serves the lower ranks.
struct ServiceRank {
  int64_t negated_priority = 0;
  WallTime admission_time;

  auto operator<=>(const ServiceRank&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(negated_priority, admission_time);
  }
};

// The admitted subscriptions behind a pull.
struct Audience {
  ServiceRank best_rank;  // Meaningless without subscriptions.
  uint32_t subscription_count = 0;

  void merge(const Audience& other) {
    if (other.subscription_count == 0) return;
    if (subscription_count == 0 || other.best_rank < best_rank) best_rank = other.best_rank;
    subscription_count += std::min(other.subscription_count, UINT32_MAX - subscription_count);
  }
  bool operator==(const Audience&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(subscription_count);
    if (subscription_count > 0) visit(best_rank);
  }
};

// The resource for whose lack a gateway or an ingest sheds a feed.
enum class Shortage : uint8_t { kNone, kCpu, kUplink };

}  // namespace feedrelay
