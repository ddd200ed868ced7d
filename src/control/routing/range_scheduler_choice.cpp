// The part of RangeScheduler that chooses the current source.
#include <algorithm>

#include "control/routing/range_scheduler.h"

namespace feedrelay {

// A subscriber's pull also waits for its claim.
bool RangeScheduler::is_answer_overdue(const Review& review, const SourceRating& current) const {
  return !policy_.has_common_last_mile && current.state.offer == nullptr &&
         review.now - assignment_time_ > 2 * current.state.round_trip + get_timeout() / 4;
}

// A suspect link further upstream counts only once packets are overdue, because the node next to it is searching too.
// Age is the same at every node, so from then on the nodes of a chain search together, and not one after another.
bool RangeScheduler::has_fault(const Review& review, const SourceRating& current) const {
  if (!current.has_supply()) return true;
  if (review.is_passive) return false;
  // A chain that is starting is untested for a while. A query is passed on to the best upstream first, and to all once
  // that one's offer is late. A chain that stays untested while the feed is late may be a loop that keeps changing.
  const Duration age = review.now - assignment_time_;
  const bool is_offer_late = current_ == nullptr ? age > current.state.round_trip + get_timeout()
                                                 : relies_on_guess() || (is_late_ && age > get_delay() / 3);
  return current.link_penalty > 0 || is_answer_overdue(review, current) || (is_offer_late && !current.is_tested()) ||
         current.get_fault_penalty() >= (review.is_overdue ? kSuspectPenalty : kFailingPenalty);
}

// A move for preference alone must cost no margin that a fault may need.
bool RangeScheduler::is_preferred(const Review& review, const SourceRating& current, const SourceRating& other) const {
  return other.candidate < current.candidate && other.candidate->has_route && previous_ == nullptr &&
         !review.is_passive && current.is_tested() && !current.state.has_backlog &&
         review.margin > feed_.get_arrival_margin() - get_delay() / 4;
}

// A move cannot mend the last mile, and would open the feed on one edge after another. Once the feed is very late, only
// the present state of `other` counts against it, and not its history.
bool RangeScheduler::may_share_last_mile_fault(const Review& review, const SourceRating* current,
                                               const SourceRating& other) const {
  if (!policy_.has_common_last_mile || current == nullptr || !current->has_supply() || current->state.is_silent ||
      current->link_penalty < kSuspectPenalty)
    return false;
  // The edge itself reports a fault that its siblings do not share.
  if (current->get_fault_penalty() >= current->link_penalty + kFailingPenalty) return false;
  // The catch-up after an outage fills the queue of a narrow last mile, which delays the repairs from any edge.
  if (review.now - resume_time_ < 2 * get_delay() && current->state.has_queue && other.state.has_queue) return true;
  return !other.is_tested() || other.state.has_lossy_train ||
         other.link_penalty >= (review.margin < usual_margin_ * 2 / 5 ? kFailedPenalty : kSuspectPenalty);
}

bool RangeScheduler::has_heartbeat(Instant now) const {
  const Epoch* epoch = feed_.find_newest_epoch();
  return epoch != nullptr && epoch->get_last_slot() > now + usual_margin_ - get_timeout() * 2 / 3;
}

// After a fault that all chains share, their offers take a while to say so, and a move to each in turn would open the
// feed on one node after another. A node whose heartbeat has stopped therefore needs a newer one as proof of supply.
bool RangeScheduler::has_proof_of_supply(const Review& review, const SourceRating& other) const {
  const Epoch* epoch = feed_.find_newest_epoch();
  if (epoch == nullptr || has_heartbeat(review.now)) return true;
  if (other.state.offer == nullptr) return has_room() && other.state.heard_time > review.now - get_timeout();
  return other.state.offer->heartbeat_slot > std::max(epoch->get_last_slot(), review.now) + get_timeout() / 4;
}

// True if `other` may replace a source that is down without proof of supply, which takes a round trip of its chain.
// That holds for a peer of the source, and for a route of link state once the feed has no time for that round trip.
bool RangeScheduler::may_guess(const Review& review, const SourceRating& current, const SourceRating& other) const {
  if (!current.state.is_down) return false;
  // The subscribers of stalled or overloaded edges would all move to the first one that answers.
  if (policy_.has_common_last_mile)
    return other.is_tested() && !other.state.is_held_down && other.state.condition == LinkCondition::kGood;
  return other.candidate->group == current.candidate->group ||
         (other.candidate->has_route && review.margin > 0s && review.margin < get_delay() * 3 / 5);
}

bool RangeScheduler::may_move(const Review& review, const SourceRating* current, const SourceRating& other) const {
  if (other.state.is_down || other.penalty == kLoopPenalty || may_share_last_mile_fault(review, current, other))
    return false;
  // A link that has not outlived a silent one may share its fault.
  if (current != nullptr && current->state.is_silent &&
      other.state.heard_time < current->state.heard_time + get_timeout() / 2)
    return false;
  if (current == nullptr) return other.has_supply() || other.candidate->has_route;
  // A move between two upstreams that both lack capacity only adds the cost of opening the feed.
  if (current->is_overloaded() && other.is_overloaded() && current->has_supply()) return false;
  // An edge that answers late, and does not pass queries on, is still better than one that has fallen silent.
  if (policy_.has_common_last_mile && current->state.is_down && other.is_overloaded() && other.has_supply() &&
      !other.state.is_failing && review.margin < get_delay() / (share_.is_on_shared_host ? 3 : 2) && review.margin > 0s)
    return true;
  if (!other.has_supply())
    return current->state.condition == LinkCondition::kDraining && !current->has_supply() &&
           other.candidate->has_route && other.get_fault_penalty() < kFailingPenalty;
  if (!other.is_tested()) {
    return !current->has_supply() && other.get_fault_penalty() < kFailingPenalty &&
           (may_guess(review, *current, other) || (other.state.offer != nullptr && has_proof_of_supply(review, other)));
  }
  if (!has_proof_of_supply(review, other) && !may_guess(review, *current, other)) return false;
  if (fault_since_ == kNever) return is_preferred(review, *current, other);
  // A guess on the better route delivers sooner than a detour that has yet to be requested.
  if (relies_on_guess() && current->penalty == Offer::kUntested && other.candidate > current->candidate &&
      review.now - assignment_time_ < get_delay() / 3)
    return false;
  // An offer that was sent before the fault may depend on what has failed.
  const bool is_peer = other.candidate->group == current->candidate->group;
  if (!is_peer && review.now - first_fault_time_ < other.state.round_trip * 2 / 3) return false;
  // On paths without spare capacity, a move duplicates what is on its way, and prolongs the lag of every feed.
  // So a failing upstream first has the time to search by itself.
  const bool is_own_turn =
      current->link_penalty > 0 || review.now - first_fault_time_ > 2 * other.state.round_trip + get_timeout() / 4;
  const uint32_t move_cost = other.fetch_ms < Offer::kNoRoom ? 0 : is_own_turn ? kFailedPenalty : kFailingPenalty;
  return other.cost + move_cost < current->cost;
}

// Evidence of one event arrives over several links, and a move on its first part would have to be undone.
bool RangeScheduler::is_move_due(const Review& review, const SourceRating& current, const SourceRating& best) const {
  const Duration waiting_time = review.now - outbid_since_;
  // Link state has to settle.
  if (fault_since_ == kNever) return waiting_time >= 3 * get_timeout();
  // The next source needs one round trip of its chain to start, and two for repairs.
  if (!current.has_supply() && review.margin > 0s && to_milliseconds(review.margin) < 3 * best.round_trip_ms)
    return true;
  // After a common outage, the links return one after another.
  if (best.state.is_held_down && current.state.is_down) return waiting_time >= get_timeout() / 2;
  // The current upstream may be about to report its own recovery. If it is down, that is likely only when `best` was
  // not available at once, and may have shared its stall.
  return (current.state.is_down && outbid_since_ - fault_since_ < get_timeout() / 2) ||
         waiting_time >= get_timeout() / 4;
}

// The choice depends on no query, so it does not change with their answers.
const SourceRating* RangeScheduler::follow_route(const Review& review, const SourceRating* current) const {
  const bool is_starting = review.now - assignment_time_ < get_delay() / 2;
  // A subscriber's first candidate is the edge that has its claim.
  if (!policy_.has_common_last_mile && current != nullptr && !current->state.is_down &&
      (current->has_supply() || is_starting))
    return current;
  const auto routed = std::ranges::find_if(review.ratings, [](const SourceRating& rating) {
    return rating.candidate->has_route && !rating.state.is_down && rating.penalty != kLoopPenalty;
  });
  return routed != review.ratings.end() ? &*routed : current;
}

const SourceRating* RangeScheduler::choose_source(const Review& review) {
  const SourceRating* current = review.find_rating(current_);
  if (current != nullptr && current->penalty == kLoopPenalty) {
    current = nullptr;
    search_end_ = review.now + get_delay() / 4;
  }
  is_guess_ = is_guess_ && current != nullptr && !current->is_tested();
  fault_since_ = current == nullptr || has_fault(review, *current) ? std::min(fault_since_, review.now) : kNever;
  const bool is_same_fault =
      review.is_overdue && review.now < search_end_ && !review.is_passive && !policy_.has_common_last_mile;
  first_fault_time_ = is_same_fault ? std::min(first_fault_time_, fault_since_) : fault_since_;
  if (follows_route()) return follow_route(review, current);
  const SourceRating* best = current;
  // The routes of link state need the fewest copies. Each backoff returns to them once.
  if (backoff_.is_paused(review.now) && assignment_time_ < backoff_.get_pause_begin()) {
    const auto usual = std::ranges::find_if(
        review.ratings, [](const SourceRating& rating) { return rating.candidate->has_route && rating.has_supply(); });
    if (usual != review.ratings.end()) return &*usual;
  }
  for (const SourceRating& rating : review.ratings) {
    if ((best == nullptr || rating < *best) && may_move(review, current, rating)) best = &rating;
  }
  outbid_since_ = best != current ? std::min(outbid_since_, review.now) : kNever;
  return best == current || current == nullptr || is_move_due(review, *current, *best) ? best : current;
}

}  // namespace feedrelay
