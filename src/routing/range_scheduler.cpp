#include "routing/range_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "connection/failure_timeout.h"

namespace feedrelay {
namespace {

// In delays. A feed whose search has failed is back on its usual route for at least twice as long as it searches.
constexpr int kMinBackoff = 2;
constexpr int kMaxBackoff = 8;

}  // namespace

const SourceRating* RangeScheduler::Review::find_rating(const FeedSource* source) const {
  const auto rating = std::ranges::find(ratings, source, &SourceRating::get_source);
  return rating != ratings.end() ? &*rating : nullptr;
}

Duration RangeScheduler::get_timeout() const { return get_failure_timeout(get_delay()); }

RangeScheduler::Ratings RangeScheduler::rate_candidates(Instant now, std::span<const Candidate> candidates) const {
  const SourceRole assigned_role =
      now - assignment_time_ < get_delay() / 3 ? SourceRole::kStarting : SourceRole::kAssigned;
  Ratings ratings;
  // Link state orders each group alike at all nodes, so a search involves the same few gateways everywhere. The choice
  // depends on the links alone: an upstream that is not queried has no offer, and would look better than those that
  // are.
  absl::InlinedVector<std::pair<uint64_t, bool>, 16> spares;  // The group, and whether the link is healthy.
  const auto is_full = [&](uint64_t group, bool is_healthy) {
    return std::ranges::count(spares, std::pair(group, is_healthy)) >= share_.search_width;
  };
  for (const Candidate& candidate : candidates) {
    const SourceRole role = is_assigned(candidate.source) ? assigned_role : SourceRole::kSpare;
    if (role == SourceRole::kSpare && is_full(candidate.group, true)) continue;
    SourceRating rating = rate_source(now, candidate, feed_, role, policy_.own_key);
    if (!share_.has_room) rating.fetch_ms = Offer::kNoRoom;
    if (role == SourceRole::kSpare && !rating.state.is_down) {
      const bool is_healthy = rating.get_penalty_bound() < kSuspectPenalty;
      if (is_full(candidate.group, is_healthy)) continue;
      spares.emplace_back(candidate.group, is_healthy);
    }
    ratings.push_back(rating);
    // No later candidate can be better.
    if (candidate.source == current_ && second_ == nullptr && now >= search_end_ && ratings.back().penalty == 0) break;
  }
  return ratings;
}

// A suspect link further upstream counts only once packets are overdue, because the node next to it is searching too.
// Age is the same at every node, so from then on the nodes of a chain search together, and not one after another.
bool RangeScheduler::has_fault(const Review& review, const SourceRating& current) const {
  if (!current.has_supply()) return true;
  // A chain that is only starting, or whose upper part has just moved, is untested but not suspect.
  const uint32_t penalty = is_guess_ ? current.penalty : current.penalty % Offer::kUntested;
  return !review.is_overloaded &&
         (current.link_penalty > 0 || penalty >= (review.is_overdue ? kSuspectPenalty : kFailingPenalty));
}

// A move for preference alone must cost no margin that a fault may need.
bool RangeScheduler::is_preferred(const Review& review, const SourceRating& current, const SourceRating& other) const {
  return other.candidate < current.candidate && other.candidate->has_route && second_ == nullptr &&
         !review.is_overloaded && current.is_tested() && !current.state.has_backlog &&
         review.margin > feed_.get_arrival_margin() - get_delay() / 4;
}

// Whether `other` may be used before it has been tested. A distant upstream may be waiting for this very node, which
// would take a round trip to find out.
bool RangeScheduler::is_safe_guess(Instant now, const SourceRating* current, const SourceRating& other) const {
  const bool is_near = other.state.round_trip < get_timeout() / 4;
  if (current == nullptr) return (other.has_supply() || other.candidate->has_route) && (!is_guess_ || is_near);
  if (current->has_supply() || other.penalty % Offer::kUntested >= kFailingPenalty) return false;
  const bool is_peer = other.candidate->group == current->candidate->group;
  if (other.state.offer != nullptr)
    return other.has_supply() ? is_peer || is_near
                              : current->state.condition == LinkCondition::kDraining && other.candidate->has_route;
  return other.has_supply() && is_peer && current->state.is_down && now - other.state.heard_time < get_timeout() / 2;
}

// A link that has not outlived a silent one may share its fault.
bool RangeScheduler::may_share_silence(const SourceRating& current, const SourceRating& other) const {
  return current.state.is_silent && other.state.heard_time < current.state.heard_time + get_timeout() / 2;
}

void RangeScheduler::update_stalled_sources(const Review& review, const SourceRating* current) {
  if (current == nullptr || !current->state.is_down) return stalled_sources_.clear();
  for (const SourceRating& rating : review.ratings) {
    if (may_share_silence(*current, rating) && !is_pending(review, rating) && !is_stalled(rating.get_source()))
      stalled_sources_.push_back(rating.get_source());
  }
}

// A move cannot mend the last mile, and would open the feed on one edge after another.
bool RangeScheduler::may_share_last_mile_fault(const SourceRating* current, const SourceRating& other) const {
  return policy_.has_common_last_mile && current != nullptr && current->has_supply() && !current->state.is_silent &&
         current->link_penalty >= kSuspectPenalty && other.link_penalty >= kSuspectPenalty;
}

bool RangeScheduler::may_move(const Review& review, const SourceRating* current, const SourceRating& other) const {
  if (other.state.is_down || other.penalty == kLoopPenalty || may_share_last_mile_fault(current, other)) return false;
  if (current != nullptr && may_share_silence(*current, other)) return false;
  if (!other.is_tested()) return is_safe_guess(review.now, current, other);
  if (current == nullptr) return true;
  if (fault_since_ == kNever) return is_preferred(review, *current, other);
  // An offer that was sent before the fault may depend on what has failed.
  const bool is_peer = other.candidate->group == current->candidate->group;
  if (!is_peer && review.now - fault_since_ < other.state.round_trip * 2 / 3) return false;
  // On paths without spare capacity, a move duplicates what is on its way, and prolongs the lag of every feed.
  // So a failing upstream first has the time to search by itself.
  const bool is_own_turn =
      current->link_penalty > 0 || review.now - fault_since_ > 2 * other.state.round_trip + get_timeout() / 4;
  const uint32_t move_cost = other.fetch_ms < Offer::kNoRoom ? 0 : is_own_turn ? kFailedPenalty : kFailingPenalty;
  return other.cost + move_cost < current->cost;
}

// An offer takes a round trip, and its train may have to be repeated.
bool RangeScheduler::is_pending(const Review& review, const SourceRating& rating) const {
  return rating.is_unanswered() && fault_since_ != kNever && review.now - fault_since_ < 2 * rating.state.round_trip;
}

// Evidence of one event arrives over several links, and a move on its first part would have to be undone.
bool RangeScheduler::is_move_due(const Review& review, const SourceRating& current, const SourceRating& best) const {
  const auto is_awaited = [&](const SourceRating& rating) {
    return &rating != &current && is_pending(review, rating) && rating.get_penalty_bound() < kSuspectPenalty;
  };
  if (best.penalty % Offer::kUntested >= kSuspectPenalty && std::ranges::any_of(review.ratings, is_awaited))
    return false;
  const Duration waiting_time = review.now - outbid_since_;
  // Link state has to settle.
  if (fault_since_ == kNever) return waiting_time >= 3 * get_timeout();
  // After a common outage, the links return one after another.
  if (best.penalty % kDrainingPenalty == kHeldDownPenalty) return waiting_time >= get_timeout() / 2;
  // The current upstream may be about to report its own recovery. If it is down, that is likely only when `best` has
  // just recovered from the same stall.
  return (current.state.is_down && !is_stalled(best.get_source())) || waiting_time >= get_timeout() / 4;
}

// A search that helps ends within a fraction of the delay. One that does not has a cause that all upstreams share, such
// as congestion, which its queries and detours prolong.
void RangeScheduler::review_backoff(Review& review) {
  const SourceRating* current = review.find_rating(current_);
  if (review.margin > get_delay() / 3 || review.now - arrival_time_ > get_delay()) {
    backoff_begin_ = kNever;
    backoff_ = 0;
    return;
  }
  if (review.margin < get_timeout() && !review.is_overloaded)
    backoff_begin_ = std::min(backoff_begin_, review.now + get_delay());
  if (review.now < backoff_begin_) return;
  if (review.now >= backoff_begin_ + std::max(backoff_, kMinBackoff) * get_delay()) {
    backoff_ = std::min(2 * std::max(backoff_, kMinBackoff), kMaxBackoff);
    backoff_begin_ = review.now + get_delay();
    return;
  }
  review.is_backing_off = !review.is_overloaded && current != nullptr && current->has_supply();
  review.is_overloaded |= review.is_backing_off;
}

const SourceRating* RangeScheduler::choose_source(const Review& review) {
  const SourceRating* current = review.find_rating(current_);
  if (current != nullptr && current->penalty == kLoopPenalty) {
    current = nullptr;
    is_guess_ = true;
    search_end_ = review.now + get_delay() / 4;
  }
  fault_since_ = current == nullptr || has_fault(review, *current) ? std::min(fault_since_, review.now) : kNever;
  update_stalled_sources(review, current);
  const SourceRating* best = current;
  // The routes of link state need the fewest copies. Each backoff returns to them once.
  if (review.is_backing_off && assignment_time_ < backoff_begin_) {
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

void RangeScheduler::move_to(const Review& review, FeedSource* source) {
  const SourceRating* previous = review.find_rating(current_);
  spdlog::debug("{}: {} replaces {} (penalty {}) at a margin of {:.0f} ms", feed_.get_name(),
                source != nullptr ? source->get_peer_name() : "nothing",
                current_ != nullptr ? current_->get_peer_name() : "nothing",
                previous != nullptr ? previous->penalty : 0, to_milliseconds(review.margin));
  change_count_ += current_ != nullptr && source != nullptr ? 1 : 0;
  is_guess_ |= current_ != nullptr || review.margin < 4 * get_timeout();
  second_ = second_ == nullptr && source != nullptr && previous != nullptr ? current_ : nullptr;
  current_ = source;
  assignment_time_ = review.now;
  first_slot_ = resume_slot_;
  outbid_since_ = kNever;
  // The previous link keeps what it will have sent when the next one can start.
  if (second_ != nullptr)
    second_end_ = review.now + feed_.get_arrival_margin() + previous->state.round_trip + get_timeout();
  current_begin_ = second_ != nullptr ? second_end_ : kLongAgo;
}

void RangeScheduler::review_second_source(const Review& review, const SourceRating* current) {
  const Duration last_rounds = feed_.get_arrival_margin() * 2 / 5;
  const SourceRating* second = review.find_rating(second_);
  if (second == nullptr || current == nullptr || !second->has_supply() || review.now + review.margin >= second_end_ ||
      (review.is_overdue && second->cost >= current->cost + kFailedPenalty) ||
      (current_begin_ != kLongAgo && review.margin < last_rounds)) {
    second_ = nullptr;
    current_begin_ = kLongAgo;
  }
  // Another upstream is of no use against ordinary repair, unless it lies beyond the ocean and has time to answer.
  const bool may_help =
      current != nullptr && (current->penalty % Offer::kUntested > 0 ||
                             (policy_.own_key && current->cost == 0 && current->state.has_spare_capacity &&
                              !current->state.has_backlog && review.now - assignment_time_ > get_delay() / 3));
  if (!may_help || review.is_overloaded || review.margin > last_rounds + feed_.get_arrival_margin() / 5) return;
  search_end_ = std::max(search_end_, review.now + get_timeout());
  // A link that is catching up would only share its capacity with the hedge.
  if (second_ != nullptr || review.margin > last_rounds || current->state.has_backlog) return;
  const SourceRating* best = nullptr;
  for (const SourceRating& rating : review.ratings) {
    const bool is_of_use = &rating != current && rating.penalty < kFailingPenalty &&
                           !may_share_last_mile_fault(current, rating) &&
                           rating.fetch_ms < to_milliseconds(review.margin);
    if (is_of_use && (best == nullptr || rating < *best)) best = &rating;
  }
  if (best == nullptr) return;
  spdlog::debug("{}: {} is a hedge at a margin of {:.0f} ms", feed_.get_name(), best->get_source()->get_peer_name(),
                to_milliseconds(review.margin));
  second_ = best->get_source();
  second_end_ = review.now + last_rounds + get_timeout();
}

void RangeScheduler::add_queries(const Review& review, const SourceRating* chosen, PullList& pulls) const {
  for (const SourceRating& rating : review.ratings) {
    if (is_assigned(rating.get_source()) || rating.state.is_down) continue;
    const uint32_t bound = rating.get_penalty_bound();
    if (chosen != nullptr && &rating != chosen) {
      const bool could_be_better =
          current_ != nullptr
              ? bound <= chosen->penalty && is_preferred(review, *chosen, rating)
              : &rating < chosen && bound <= chosen->penalty % Offer::kUntested && rating.candidate->has_route;
      const bool is_searched = review.now < search_end_ && bound < std::max(chosen->penalty, kFailingPenalty) &&
                               (rating.state.has_spare_capacity || chosen->penalty >= kFailingPenalty);
      if (!could_be_better && !is_searched) continue;
    }
    pulls.emplace_back(rating.get_source(), Pull{PullMode::kQuery});
  }
}

void RangeScheduler::update(Instant now, std::span<const Candidate> candidates, bool is_overloaded) {
  // Without a demand of its own, a node only passes its peers' queries on.
  const bool is_live = feed_.demand.first_slot != kNever;
  if (!is_live && now >= feed_.demand.query_end) return stop(now);
  if (!is_live) {
    current_ = second_ = nullptr;
    if (pulls_.empty()) assignment_time_ = now;
  }
  const Duration margin = is_live ? feed_.get_first_missing_slot(now) - now : get_delay();
  if (std::exchange(feed_version_, feed_.get_version()) != feed_.get_version()) {
    if (now - std::exchange(arrival_time_, now) > get_delay() && margin == 0s) resume_slot_ = now + get_delay() / 2;
  }
  Review review{now, margin, !is_live || margin < get_delay() * 3 / 4, is_overloaded, rate_candidates(now, candidates)};
  review_backoff(review);
  const SourceRating* chosen = choose_source(review);
  PullList pulls;
  if (is_live) {
    if (FeedSource* source = chosen != nullptr ? chosen->get_source() : nullptr; source != current_) {
      move_to(review, source);
      review.ratings = rate_candidates(now, candidates);
      chosen = review.find_rating(current_);
    }
    review_second_source(review, chosen);
    if (second_ != nullptr) pulls.emplace_back(second_, Pull{.mode = PullMode::kLive, .end = second_end_});
    if (current_ != nullptr)
      pulls.emplace_back(current_, Pull{.mode = PullMode::kLive, .begin = std::max(current_begin_, first_slot_)});
  }
  // A fault that comes and goes must not start the search over each time.
  if (chosen != nullptr && has_fault(review, *chosen)) search_end_ = now + get_delay() / 4;
  const bool is_unconfirmed = chosen == nullptr || !chosen->is_tested();
  // A query is passed on to the best upstream first, and to all once that one's offer is late.
  is_guess_ =
      is_unconfirmed &&
      (is_live ? is_guess_ : chosen != nullptr && now - assignment_time_ > chosen->state.round_trip + get_timeout());
  add_queries(review, chosen, pulls);
  set_pulls(now, std::move(pulls));
  update_offer(review, chosen);

  needs_candidates_ = lacks_source(review, chosen);
  if (spdlog::should_log(spdlog::level::trace)) log_review(review, chosen);
}

bool RangeScheduler::lacks_source(const Review& review, const SourceRating* chosen) const {
  if (fault_since_ == kNever || !(review.is_overdue || chosen == nullptr || chosen->state.is_down)) return false;
  return std::ranges::none_of(review.ratings, [&](const SourceRating& rating) {
    const bool is_awaited = review.is_overdue ? is_pending(review, rating) : rating.is_unanswered();
    return (rating.cost < kFailedPenalty && (&rating == chosen || !may_share_last_mile_fault(chosen, rating))) ||
           (&rating != chosen && is_awaited);
  });
}

void RangeScheduler::log_review(const Review& review, const SourceRating* chosen) const {
  std::string text;
  for (const SourceRating& rating : review.ratings) {
    const bool has_pull = std::ranges::count(pulls_, rating.get_source(), &PullList::value_type::first) > 0;
    text += fmt::format("; {}{} {}/{}",
                        &rating == chosen                ? "*"
                        : rating.get_source() == second_ ? "+"
                        : has_pull                       ? "?"
                                                         : "",
                        rating.get_source()->get_peer_name(), rating.link_penalty, rating.cost);
  }
  spdlog::trace("{}: margin {:.0f} ms{}", feed_.get_name(), to_milliseconds(review.margin), text);
}

void RangeScheduler::update_offer(const Review& review, const SourceRating* chosen) {
  Offer offer{Offer::kNoSupply};
  if (chosen != nullptr) {
    // A silent link may share the fault of the peer that asks.
    offer.penalty = std::min(chosen->penalty | (chosen->state.is_silent ? Offer::kUntested : 0), Offer::kNoSupply);
    offer.round_trip_ms = static_cast<uint16_t>(std::min<uint32_t>(chosen->round_trip_ms, UINT16_MAX));
    if (current_ == nullptr)
      offer.fetch_ms = static_cast<uint16_t>(std::min<uint32_t>(chosen->fetch_ms, Offer::kNoRoom));
    if (policy_.own_key && chosen->state.offer != nullptr && (current_ != nullptr || chosen->has_supply()))
      offer.path = chosen->state.offer->path;
    const auto is_healthy = [](const SourceRating& rating) { return rating.link_penalty < kSuspectPenalty; };
    const bool is_link_tested =
        current_ != nullptr || chosen->state.train != TestResult::kPending || !chosen->has_supply();
    if (policy_.hides_shared_faults && is_link_tested && is_healthy(*chosen)) {
      // A sibling may reach an upstream that this node does not.
      offer.penalty = chosen->has_supply() || std::ranges::all_of(review.ratings, is_healthy) ? 0 : kSuspectPenalty;
      offer.round_trip_ms = 0;
    }
  }
  if (policy_.own_key) offer.path.push_back(*policy_.own_key);
  feed_.set_offer(offer);
}

void RangeScheduler::set_pulls(Instant now, PullList pulls) {
  if (pulls == pulls_) return;
  std::swap(pulls, pulls_);
  for (const auto& [source, pull] : pulls) {
    if (std::ranges::count(pulls_, source, &PullList::value_type::first) == 0) source->set_pull(now, feed_, {});
  }
  for (const auto& [source, pull] : pulls_) source->set_pull(now, feed_, pull);
}

Duration RangeScheduler::get_update_interval() const {
  return get_timeout() / (pulls_.size() > 1 || fault_since_ != kNever ? 8 : 2);
}

void RangeScheduler::stop(Instant now) {
  current_ = second_ = nullptr;
  needs_candidates_ = is_guess_ = false;
  fault_since_ = kNever;
  set_pulls(now, {});
  feed_.set_offer({Offer::kUntested});
}

void RangeScheduler::forget_source(const FeedSource* source) {
  if (source == current_) current_ = nullptr;
  if (source == second_) second_ = nullptr;
  if (is_stalled(source)) stalled_sources_.erase(std::ranges::find(stalled_sources_, source));
  const auto pull = std::ranges::find(pulls_, source, &PullList::value_type::first);
  if (pull != pulls_.end()) pulls_.erase(pull);
}

void RangeScheduler::renew_pulls() {
  for (const auto& [source, pull] : pulls_) source->renew_pulls();
}

}  // namespace feedrelay
