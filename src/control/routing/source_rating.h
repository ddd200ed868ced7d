// Rates one upstream as the source of one feed.
#pragma once

#include <optional>
#include <tuple>

#include "transport/link/feed_source.h"

namespace feedrelay {

// Penalties add up along a chain. Each outweighs those before it, and Offer::kUntested outweighs their sum.
inline constexpr uint32_t kHeldDownPenalty = 1;
inline constexpr uint32_t kDrainingPenalty = 2;
inline constexpr uint32_t kSuspectPenalty = 4;
inline constexpr uint32_t kFailedPenalty = 16;
inline constexpr uint32_t kFailingPenalty = 64;
inline constexpr uint32_t kLoopPenalty = 2 * Offer::kNoSupply;

struct SourceCandidate {
  FeedSource* source = nullptr;
  bool has_route = true;  // False if link state shows that the upstream is cut off from the feed's venue.
  uint64_t group = 0;     // Equal for the upstreams of one role and region.
  bool is_ingest = false;
};

enum class SourceRole : uint8_t {
  kSpare,
  kStarting,  // It has an assignment, and its chain may still be forming.
  kAssigned,
};

struct SourceRating {
  const SourceCandidate* candidate = nullptr;
  SourceState state;
  uint32_t link_penalty = 0;
  uint32_t penalty = 0;  // With that of the offer.
  uint32_t round_trip_ms = 0;
  uint32_t fetch_ms = Offer::kNoRoom;  // As in Offer, with this link.
  uint32_t cost = 0;                   // The penalty, and more for a chain that is long for the delay.

  FeedSource* get_source() const { return candidate->source; }
  bool is_tested() const { return penalty < Offer::kUntested; }
  // Of the links that have been tested.
  uint32_t get_fault_penalty() const { return penalty % Offer::kUntested; }
  bool has_supply() const { return penalty < Offer::kNoSupply; }
  // The upstream lacks capacity, or one of its chain has shed the feed.
  bool is_overloaded() const {
    return !state.is_down && (state.condition == LinkCondition::kOverloaded || get_shortage() != Shortage::kNone);
  }
  Shortage get_shortage() const { return state.offer != nullptr ? state.offer->shortage : Shortage::kNone; }
  bool is_unanswered() const {
    return !state.is_down && (state.offer == nullptr || state.train == TestResult::kPending);
  }
  // The lowest link penalty that a query could establish.
  uint32_t get_penalty_bound() const;
  // Candidates are in order of preference.
  bool operator<(const SourceRating& other) const {
    return std::tie(cost, candidate) < std::tie(other.cost, other.candidate);
  }
};

// `own_key` is set on gateways.
SourceRating rate_source(Instant now, const SourceCandidate& candidate, const Feed& feed, SourceRole role,
                         std::optional<NodeKey> own_key);

}  // namespace feedrelay
