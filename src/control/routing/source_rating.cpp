#include "control/routing/source_rating.h"

#include <algorithm>

namespace feedrelay {
namespace {

// At 5% loss, an idle path reaches this count 4% of the time, and twice this count practically never.
constexpr int kSuspectProbeCount = 3;

// A link that carries the feed is judged by that. A spare one is judged by its train and its history.
uint32_t get_link_penalty(const SourceState& state, bool is_spare) {
  if (state.is_down) return Offer::kNoSupply;
  uint32_t penalty = state.is_suspect ? kSuspectPenalty : 0;
  if (state.train == TestResult::kFailed) penalty = kFailedPenalty;
  if (is_spare) {
    if (state.is_held_down) penalty = std::max(penalty, kHeldDownPenalty);
    if (state.condition == LinkCondition::kDegraded || state.lossy_probe_count >= kSuspectProbeCount ||
        state.has_lossy_train)
      penalty = std::max(penalty, kSuspectPenalty);
    if (state.has_failed) penalty = kFailedPenalty;
    if (state.train == TestResult::kFailed || state.condition == LinkCondition::kOverloaded) penalty = kFailingPenalty;
  }
  if (state.is_failing || state.lossy_probe_count >= 2 * kSuspectProbeCount) penalty = kFailingPenalty;
  return penalty + (state.condition == LinkCondition::kDraining ? kDrainingPenalty : 0);
}

// The round trip of a healthy chain is at most a sixth of the delay. Each further sixth counts as a suspect link.
uint32_t get_length_cost(uint32_t round_trip_ms, Duration delay) {
  return kSuspectPenalty * static_cast<uint32_t>(std::min(6 * round_trip_ms / to_milliseconds(delay), 16.0));
}

}  // namespace

uint32_t SourceRating::get_penalty_bound() const {
  SourceState tested_state = state;
  tested_state.train = TestResult::kPassed;
  tested_state.has_lossy_train = false;
  return get_link_penalty(tested_state, true);
}

SourceRating rate_source(Instant now, const SourceCandidate& candidate, const Feed& feed, SourceRole role,
                         std::optional<NodeKey> own_key) {
  SourceRating rating{&candidate, candidate.source->get_state(now, feed)};
  const SourceState& state = rating.state;
  const bool is_spare = role == SourceRole::kSpare;
  rating.cost = rating.penalty = rating.link_penalty = get_link_penalty(state, is_spare);
  if (state.is_down) return rating;

  uint32_t offer_penalty = !is_spare || candidate.has_route ? Offer::kUntested : Offer::kNoSupply;
  rating.round_trip_ms = static_cast<uint32_t>(to_milliseconds(state.round_trip));
  if (state.has_spare_capacity) rating.fetch_ms = rating.round_trip_ms;
  if (const Offer* offer = state.offer) {
    if (own_key && (offer->path.size() >= Offer::kMaxPathSize || std::ranges::count(offer->path, *own_key) > 0)) {
      rating.cost = rating.penalty = kLoopPenalty;
      return rating;
    }
    offer_penalty = std::min(offer->get_chain_penalty(), Offer::kNoSupply);
    // A node that holds these packets may be their only source, so its own offer must not inherit the penalty.
    if ((offer->penalty & Offer::kLacksPacketsBeforeCut) != 0 && feed.find_missing_before_cut(now) != kNever)
      offer_penalty = std::max(offer_penalty, kFailingPenalty);
    rating.fetch_ms += offer->fetch_ms;
    rating.round_trip_ms += offer->round_trip_ms;
  }
  if (is_spare && state.train == TestResult::kPending) offer_penalty = std::max(offer_penalty, Offer::kUntested);
  rating.cost = rating.penalty += offer_penalty;
  // Among untested sources, a mere suspicion does not outweigh the order of preference.
  if (is_spare && !rating.is_tested() && rating.link_penalty < kFailedPenalty)
    rating.cost -= rating.link_penalty & ~kDrainingPenalty;
  if (role == SourceRole::kStarting && rating.has_supply()) rating.cost %= Offer::kUntested;
  if (rating.cost < Offer::kUntested) rating.cost += get_length_cost(rating.round_trip_ms, feed.get_parameters().delay);
  return rating;
}

}  // namespace feedrelay
