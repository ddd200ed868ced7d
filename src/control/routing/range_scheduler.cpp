#include "control/routing/range_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/base/error.h"
#include "transport/connection/failure_timeout.h"

namespace feedrelay {
namespace {

// A joiner starts with about twice this margin at any delay above 1 s, and with more than the delay below.
constexpr Duration kMinOpeningMargin = 750ms;
// How many upstreams of each group are considered beside the assigned ones, and as many again with suspect links.
// Half of it still covers the two ingests of a venue.
constexpr int kSearchWidth = 4;

// True for a gateway that takes the feed from an ingest.
bool pulls_from_venue(const SourceRating& rating) {
  return rating.state.offer != nullptr && rating.state.offer->path.size() == 1;
}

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
  const int search_width = budget_.covers_all_searches() ? kSearchWidth : kSearchWidth / 2;
  const auto is_full = [&](uint64_t group, bool is_healthy) {
    return std::ranges::count(spares, std::pair(group, is_healthy)) >= search_width;
  };
  for (const Candidate& candidate : candidates) {
    const SourceRole role = is_assigned(candidate.source) ? assigned_role : SourceRole::kSpare;
    if (role == SourceRole::kSpare && is_full(candidate.group, true)) continue;
    SourceRating rating = rate_source(now, candidate, feed_, role, policy_.own_key);
    // A backlog explains a lag, but not that the oldest hole stays for more than half of the margin.
    if (candidate.source == current_ && is_falling_behind_ && rating.state.has_backlog &&
        rating.link_penalty < kFailingPenalty) {
      rating.link_penalty += kFailingPenalty;
      rating.penalty += kFailingPenalty;
      rating.cost += kFailingPenalty;
    }
    if (!has_room()) rating.fetch_ms = Offer::kNoRoom;
    if (role == SourceRole::kSpare && !rating.state.is_down) {
      const bool is_healthy = rating.get_penalty_bound() < kSuspectPenalty;
      if (is_full(candidate.group, is_healthy)) continue;
      spares.emplace_back(candidate.group, is_healthy);
    }
    ratings.push_back(rating);
    // No later candidate can be better.
    if (candidate.source == current_ && pulls_.size() == 1 && now >= search_end_ && ratings.back().penalty == 0) break;
  }
  bound_detours({ratings.data(), ratings.size()});
  return ratings;
}

void RangeScheduler::record_resumption(Instant time) {
  if (time - resume_time_ > get_delay() / 2) resume_time_ = time;
}

// A silence above a fifth of the delay is an outage, and no interruption of a healthy path.
void RangeScheduler::record_contact(Instant time) {
  if (contact_time_ != kNever && time <= contact_time_) return;
  if (time - std::exchange(contact_time_, time) > get_delay() / 5) record_resumption(time);
}

// A sender whose peer has no margin skips ahead from the time of the request. But the slots from four fifths of the
// delay after an outage have a healthy path, however long the search has taken since. So `next` is told where to start.
void RangeScheduler::skip_expiring_slots(const Review& review, const SourceRating& next) {
  const Duration round_trip = std::min(next.state.round_trip, get_delay() / 6);
  const Instant reachable_slot = review.now + round_trip + get_delay() / 16;
  if (review.margin < round_trip / 2 + get_timeout() / 4 && reachable_slot < resume_time_ + get_delay() * 4 / 5)
    first_slot_ = std::max(resume_time_ + get_delay() / 2, reachable_slot);
}

void RangeScheduler::move_to(const Review& review, FeedSource* source) {
  const SourceRating* previous = review.find_rating(current_);
  spdlog::debug("{}: {} replaces {} (penalty {}) at a margin of {:.0f} ms", feed_.get_name(),
                source != nullptr ? source->get_peer_name() : "nothing",
                current_ != nullptr ? current_->get_peer_name() : "nothing",
                previous != nullptr ? previous->penalty : 0, to_milliseconds(review.margin));
  change_count_ += current_ != nullptr && source != nullptr ? 1 : 0;
  if (previous != nullptr && previous->has_supply()) budget_.spend_tokens(get_move_cost());
  if (previous != nullptr && previous->link_penalty >= kFailingPenalty)
    link_failure_times_ = {link_failure_times_[1], review.now};
  previous_ = previous_ == nullptr && source != nullptr && previous != nullptr ? current_ : nullptr;
  current_ = source;
  assignment_time_ = review.now;
  outbid_since_ = kNever;
  if (const SourceRating* next = review.find_rating(source)) skip_expiring_slots(review, *next);
  // The next source may be a guess, so the search goes on.
  if (previous != nullptr && fault_since_ != kNever) search_end_ = std::max(search_end_, review.now + get_delay() / 4);
  // The previous link keeps what it will have sent when the next one can start.
  if (previous_ != nullptr)
    handover_slot_ = review.now + feed_.get_arrival_margin() + previous->state.round_trip + get_timeout();
}

void RangeScheduler::review_handover(const Review& review, const SourceRating* current) {
  const SourceRating* previous = review.find_rating(previous_);
  const Instant missing_slot = review.now + review.margin;
  // An overloaded upstream has no spare capacity for the repairs of a peer that has left it.
  if (previous != nullptr && current != nullptr && previous->has_supply() && missing_slot < handover_slot_ &&
      missing_slot >= hedge_end_ &&
      !(review.is_overdue && (previous->cost >= current->cost + kFailedPenalty || previous->is_overloaded())))
    return;
  previous_ = nullptr;
  handover_slot_ = kLongAgo;
}

// A feed that has just been opened is late by construction: for a joiner, or until its chain could have delivered.
bool RangeScheduler::is_opening(const Review& review, const SourceRating& current) const {
  const Duration age = review.now - open_time_;
  if (review.margin > kMinOpeningMargin) return age < get_delay() / 3;
  return age < std::chrono::milliseconds(current.round_trip_ms) + get_timeout() / 2 &&
         !is_answer_overdue(review, current);
}

// A hedge or another edge that has not helped within 1.5 delays shares the cause of the lag, and is tried again only
// now and then.
bool RangeScheduler::is_lag_lasting(Instant now) const {
  return hedge_need_start_ != kNever && (now - hedge_need_start_) % (6 * get_delay()) >= get_delay() * 3 / 2;
}

// A feed is late once it has lost two fifths of its margin. The hedge is chosen again at every review.
void RangeScheduler::choose_hedge(const Review& review, const SourceRating* current) {
  const FeedSource* const running = std::exchange(hedge_, nullptr);
  if (current == nullptr || review.is_passive || current->get_shortage() != Shortage::kNone) return;
  // Lateness without a known fault is ordinary while the link catches up, or if the delay is short for the chain. A
  // subscriber leaves it to its edge.
  const bool is_unexplained = !current->state.has_backlog && !policy_.has_common_last_mile &&
                              3 * current->round_trip_ms < to_milliseconds(get_delay());
  const bool has_cause = is_opening(review, *current)
                             ? !current->has_supply() || current->get_fault_penalty() >= kFailedPenalty
                             : current->penalty > 0 || is_unexplained;
  // A subscriber's hedge may open the feed on another edge, which a gateway that is catching up has no room for.
  const bool is_recovering =
      policy_.has_common_last_mile && current->link_penalty == 0 && review.margin > low_margin_ + get_timeout();
  if (is_late_ && has_cause && !is_recovering) {
    hedge_end_ = review.now + get_late_margin() + get_timeout();
    search_end_ = std::max(search_end_, review.now + get_timeout());
  }
  hedge_need_start_ = review.now + review.margin < hedge_end_ ? std::min(hedge_need_start_, review.now) : kNever;
  if (hedge_need_start_ == kNever || (running == nullptr && !is_late_)) return;
  if (is_lag_lasting(review.now)) return;
  const SourceRating* best = nullptr;
  for (const SourceRating& rating : review.ratings) {
    if (&rating == current || !rating.has_supply() || rating.fetch_ms >= Offer::kNoRoom ||
        (rating.is_overloaded() && (current->is_overloaded() || current->penalty == 0)) ||
        may_share_last_mile_fault(review, current, rating))
      continue;
    // The gateway that pulls from the venue hedges there itself. A second one would double the load of the venue's
    // link.
    if (current->link_penalty == 0 && pulls_from_venue(*current) && rating.candidate->is_ingest) continue;
    // A link that keeps failing adds little beside a sound one, and makes its upstream fetch a copy of its own.
    if (current->link_penalty == 0 && current->has_supply() && rating.link_penalty >= kFailingPenalty &&
        rating.state.is_held_down)
      continue;
    // Beside a source that is down, a hedge duplicates nothing, and still meets the later slots.
    const bool is_in_time = rating.fetch_ms < to_milliseconds(review.margin) || current->state.is_down;
    const bool may_start =
        has_proof_of_supply(review, rating) && is_in_time && (current->state.has_spare_capacity || rating.is_tested());
    if ((may_start || rating.get_source() == running) && (best == nullptr || rating < *best)) best = &rating;
  }
  if (best == nullptr) return;
  if (running == nullptr && current->state.is_down) skip_expiring_slots(review, *best);
  hedge_ = best->get_source();
  if (hedge_ == running) return;
  budget_.spend_tokens();
  spdlog::debug("{}: {} is a hedge at a margin of {:.0f} ms", feed_.get_name(), hedge_->get_peer_name(),
                to_milliseconds(review.margin));
}

bool RangeScheduler::has_pull(const FeedSource* source) const {
  return std::ranges::count(pulls_, source, &PullList::value_type::first) > 0;
}

bool RangeScheduler::needs_query(const Review& review, const SourceRating* chosen, const SourceRating& rating) const {
  if (is_assigned(rating.get_source()) || rating.state.is_down || is_paused_) return false;
  // A gateway that lacks capacity does no work for a node that does not need the feed itself. An ingest has no search to
  // pass on, and its offer tells the node's peers whether the venue has room.
  if (feed_.demand.first_slot == kNever && rating.state.condition == LinkCondition::kOverloaded &&
      !rating.candidate->is_ingest && !has_pull(rating.get_source()))
    return false;
  if (chosen == nullptr || &rating == chosen) return true;
  const uint32_t bound = rating.get_penalty_bound();
  const bool could_be_better = current_ != nullptr ? bound <= chosen->penalty && is_preferred(review, *chosen, rating)
                                                   : &rating < chosen && bound <= chosen->penalty % Offer::kUntested &&
                                                         rating.candidate->has_route;
  return could_be_better || (review.now < search_end_ && bound < std::max(chosen->penalty, kFailingPenalty) &&
                             (rating.state.has_spare_capacity || chosen->penalty >= kFailingPenalty));
}

// A query lasts as long as the search, because an upstream without an offer would look better than its answer. Without
// a surplus of tokens, the feed adds one per failure timeout, and the groups take turns. The first one is free.
void RangeScheduler::add_queries(const Review& review, const SourceRating* chosen, PullList& pulls) {
  absl::InlinedVector<uint64_t, 8> queried_groups;
  absl::InlinedVector<const SourceRating*, 8> waiting;
  bool has_alternative = false;
  const auto add_query = [&](const SourceRating& rating) {
    if (!has_pull(rating.get_source())) {
      budget_.spend_tokens();
      query_time_ = review.now;
    }
    pulls.emplace_back(rating.get_source(), Pull{PullMode::kQuery});
    queried_groups.push_back(rating.candidate->group);
    has_alternative |= rating.penalty < kSuspectPenalty;
  };
  for (const SourceRating& rating : review.ratings) {
    if (!needs_query(review, chosen, rating)) continue;
    if (&rating == chosen || has_pull(rating.get_source()) || budget_.allows_parallel_queries()) {
      add_query(rating);
    } else {
      waiting.push_back(&rating);
    }
  }
  const bool may_add =
      review.now - query_time_ >= get_timeout() && (queried_groups.empty() || budget_.covers_one_search());
  if (waiting.empty() || has_alternative || !may_add) return;
  add_query(**std::ranges::min_element(waiting, {}, [&](const SourceRating* rating) {
    return std::tuple(rating->get_penalty_bound() >= kSuspectPenalty, !rating->candidate->has_route,
                      std::ranges::count(queried_groups, rating->candidate->group));
  }));
}

// It follows a longer route slowly, and a growing queue hardly at all.
void RangeScheduler::update_usual_margin(Instant now) {
  const Duration decayed_margin = usual_margin_ - (now - std::exchange(update_time_, now)) / 32;
  if (feed_.find_newest_epoch() != nullptr) {
    usual_margin_ = std::min(std::max(feed_.get_arrival_margin(), decayed_margin), get_delay());
    return;
  }
  // A relay can be late with its first packets too. Once their slots have passed, the feed is probably off the air.
  const bool awaits_first_packet = !policy_.has_common_last_mile && feed_.demand.first_slot > now;
  usual_margin_ = awaits_first_packet ? get_delay() * 9 / 10 : 0s;
}

// A suspension that ends before the held packets run out has no effect. The packets of a longer one are not fetched:
// that would be the node's next overload, and their subscribers continue at a later keyframe anyway.
void RangeScheduler::set_shortage(Instant now, Shortage shortage, bool is_suspended) {
  shortage_ = shortage;
  is_suspended_ = is_suspended;
  if (is_suspended && feed_.get_first_missing_slot(now) - now < feed_.demand.reserve + get_timeout()) {
    suspension_ = shortage;
    first_slot_ = now + get_delay() / 2;
  } else if (now >= first_slot_) {
    suspension_ = Shortage::kNone;
  }
}

void RangeScheduler::update(Instant now, std::span<const Candidate> candidates, bool is_overloaded) {
  // Without a demand of its own, a node only passes its peers' queries on.
  const bool is_live = feed_.demand.first_slot != kNever;
  if (!is_live && now >= feed_.demand.query_end) return stop(now);
  if (is_suspended_) {
    cancel_pulls(now);
    return update_offer({now}, nullptr);
  }
  if (!is_live) {
    current_ = previous_ = hedge_ = nullptr;
    if (pulls_.empty()) assignment_time_ = now;
    // The second half of the budget is for this node's own feeds. A peer's query then follows link state.
    const auto routed = std::ranges::find_if(candidates, [&](const Candidate& candidate) {
      return candidate.has_route && !candidate.source->get_state(now, feed_).is_down;
    });
    if (!budget_.allows_parallel_queries() && routed != candidates.end()) candidates = {routed, 1};
  }
  open_time_ = is_live ? std::min(open_time_, now) : kNever;
  update_usual_margin(now);
  const Duration margin = is_live ? feed_.get_first_missing_slot(now) - now : get_delay();
  if (std::exchange(feed_version_, feed_.get_version()) != feed_.get_version()) {
    if (now - std::exchange(arrival_time_, now) > get_delay() && margin == 0s) record_resumption(now);
  }
  is_late_ = is_live && margin < get_late_margin();
  low_margin_ = is_late_ ? std::min(low_margin_, margin) : get_delay();
  has_shared_lag_ = !budget_.covers_all_searches() || (has_shared_lag_ && is_late_);
  is_falling_behind_ = policy_.own_key && margin == low_margin_ && margin > 0s && margin < usual_margin_ * 2 / 5 &&
                       now - assignment_time_ > get_delay() / 3;
  Review review{now, margin, !is_live || margin < get_delay() * 3 / 4,
                is_overloaded || is_paused_ || suspension_ != Shortage::kNone, rate_candidates(now, candidates)};
  if (const SourceRating* current = review.find_rating(current_); current == nullptr || current->state.offer != nullptr)
    is_source_busy_ = current != nullptr && current->state.offer->is_busy;
  const SourceRating* chosen = choose_source(review);
  PullList pulls;
  if (is_live) {
    for (const SourceRating& rating : review.ratings) record_contact(rating.state.heard_time);
    if (FeedSource* source = chosen != nullptr ? chosen->get_source() : nullptr; source != current_) {
      move_to(review, source);
      review.ratings = rate_candidates(now, candidates);
      chosen = review.find_rating(current_);
    }
    choose_hedge(review, chosen);
    review_handover(review, chosen);
    if (previous_ != nullptr) pulls.emplace_back(previous_, Pull{.mode = PullMode::kLive, .end = handover_slot_});
    if (current_ != nullptr) pulls.emplace_back(current_, Pull{PullMode::kLive, std::max(handover_slot_, first_slot_)});
    if (hedge_ != nullptr) pulls.emplace_back(hedge_, Pull{PullMode::kLive, first_slot_});
  }
  // A fault that comes and goes must not start the search over each time.
  if (chosen != nullptr && has_fault(review, *chosen)) search_end_ = now + get_delay() / 4;
  add_queries(review, chosen, pulls);
  set_pulls(now, std::move(pulls));
  update_offer(review, chosen);

  needs_candidates_ = lacks_source(review, chosen);
  if (spdlog::should_log(spdlog::level::trace)) log_review(review, chosen);
}

void RangeScheduler::add_to_counts(SearchBudget::FeedCounts& counts) const {
  counts.live_count += open_time_ != kNever ? 1 : 0;
  counts.lagging_count += is_late_ && update_time_ - arrival_time_ < get_delay() ? 1 : 0;
  counts.searching_count += is_late_ || pulls_.size() > 1 ? 1 : 0;
}

bool RangeScheduler::lacks_source(const Review& review, const SourceRating* chosen) const {
  if (fault_since_ == kNever || !(review.is_overdue || chosen == nullptr || chosen->state.is_down)) return false;
  if (chosen != nullptr && chosen->has_supply() && is_lag_lasting(review.now)) return false;
  // A relay beyond this upstream has shed the feed, and its other upstreams have no room either.
  if (chosen != nullptr && chosen->get_shortage() != Shortage::kNone && chosen->link_penalty < kFailedPenalty)
    return false;
  // Two upstreams that answer well but have no supply suggest a fault beyond all of them, so a search is the last
  // resort.
  const auto is_unsupplied = [](const SourceRating& rating) {
    return rating.link_penalty < kFailedPenalty && rating.state.offer != nullptr && !rating.has_supply();
  };
  if (!is_late_ && std::ranges::count_if(review.ratings, is_unsupplied) >= 2) return false;
  return std::ranges::none_of(review.ratings, [&](const SourceRating& rating) {
    if (&rating == chosen) return rating.cost < kFailedPenalty;
    if (!rating.is_unanswered())
      return rating.cost < kFailedPenalty && !may_share_last_mile_fault(review, chosen, rating);
    // An answer takes up to two round trips. If there is none, a new connection needs five more.
    const Duration round_trip = rating.state.round_trip;
    return (!review.is_overdue || review.now - fault_since_ < 2 * round_trip) &&
           (chosen == nullptr || review.margin > 7 * round_trip);
  });
}

void RangeScheduler::log_review(const Review& review, const SourceRating* chosen) const {
  std::string text;
  for (const SourceRating& rating : review.ratings) {
    text += fmt::format("; {}{} {}/{}",
                        &rating == chosen                  ? "*"
                        : is_assigned(rating.get_source()) ? "+"
                        : has_pull(rating.get_source())    ? "?"
                                                           : "",
                        rating.get_source()->get_peer_name(), rating.link_penalty, rating.cost);
  }
  spdlog::trace("{}: margin {:.0f} ms{}", feed_.get_name(), to_milliseconds(review.margin), text);
}

void RangeScheduler::update_offer(const Review& review, const SourceRating* chosen) {
  Offer offer{is_suspended_ ? 0 : Offer::kNoSupply};
  // The next source may be as slow, and not have said so yet. So the reason lasts while the feed stays late.
  if (chosen != nullptr && chosen->get_shortage() != Shortage::kNone) {
    upstream_shortage_ = {chosen->get_shortage(), review.now};
  } else if (!is_late_ || review.now - upstream_shortage_.second > get_delay()) {
    upstream_shortage_.first = Shortage::kNone;
  }
  offer.shortage = upstream_shortage_.first;
  if (chosen != nullptr) {
    // A silent link may share the fault of the peer that asks.
    offer.penalty = std::min(chosen->penalty | (chosen->state.is_silent ? Offer::kUntested : 0), Offer::kNoSupply);
    offer.round_trip_ms = static_cast<uint16_t>(std::min<uint32_t>(chosen->round_trip_ms, UINT16_MAX));
    // A gateway passes on only an ingest's flag: a duplicate through any sibling would load that venue too.
    const bool has_gateway_source = chosen->state.offer == nullptr || !chosen->state.offer->path.empty();
    offer.is_busy = is_narrow_ || has_shared_lag_ || (is_source_busy_ && !(policy_.own_key && has_gateway_source));
    if (offer.is_busy) offer.fetch_ms = Offer::kNoRoom;
    if (current_ == nullptr)
      offer.fetch_ms = static_cast<uint16_t>(std::min<uint32_t>(chosen->fetch_ms, Offer::kNoRoom));
    // A node that has the feed sends its own heartbeat. Each change of this one is announced.
    if (current_ == nullptr && chosen->state.offer != nullptr && chosen->has_supply()) {
      const Instant slot = chosen->state.offer->heartbeat_slot;
      const Instant announced_slot = feed_.get_offer().heartbeat_slot;
      offer.heartbeat_slot = slot > announced_slot + get_timeout() / 2 ? slot : announced_slot;
    }
    if (policy_.own_key && chosen->state.offer != nullptr && (current_ != nullptr || chosen->has_supply()))
      offer.path = chosen->state.offer->path;
    // An overloaded upstream is as slow for every sibling.
    const auto is_healthy = [](const SourceRating& rating) {
      return rating.link_penalty < kSuspectPenalty || (rating.is_overloaded() && !rating.state.is_silent &&
                                                       !rating.state.is_suspect && rating.state.lossy_probe_count == 0);
    };
    const bool is_link_tested =
        current_ != nullptr || chosen->state.train != TestResult::kPending || !chosen->has_supply();
    if (policy_.hides_shared_faults && is_link_tested && is_healthy(*chosen)) {
      // A sibling may reach an upstream that this node does not.
      const auto is_good_but_unreachable = [&](const SourceRating& rating) {
        return !is_healthy(rating) && rating.state.offer != nullptr &&
               rating.state.offer->get_chain_penalty() < kFailedPenalty;
      };
      const bool is_shared = chosen->has_supply() ? chosen->get_fault_penalty() < kFailingPenalty ||
                                                        std::ranges::none_of(review.ratings, is_good_but_unreachable)
                                                  : std::ranges::all_of(review.ratings, is_healthy);
      offer.penalty = is_shared ? 0 : kSuspectPenalty;
      offer.round_trip_ms = 0;
    }
    // Its own failover is faster than a search by each of its subscribers.
    const bool is_failing_over = current_ != nullptr && fault_since_ != kNever && !is_late_ &&
                                 review.now - fault_since_ < get_timeout() &&
                                 std::ranges::any_of(review.ratings, is_healthy);
    if (policy_.hides_shared_faults && is_failing_over) offer.penalty = std::min(offer.penalty, kSuspectPenalty);
    // Two links that fail in turn suggest a fault of this node's own line, on which each next one seems healthy at
    // first.
    if (policy_.hides_shared_faults && is_late_ && !review.is_passive &&
        review.now - link_failure_times_[0] < get_delay())
      offer.penalty = std::max(offer.penalty, kFailedPenalty);
  }
  if (suspension_ != Shortage::kNone) offer.shortage = suspension_;
  if (shortage_ != Shortage::kNone) {
    offer.penalty = std::max(offer.penalty, kFailingPenalty);
    offer.shortage = shortage_;
    offer.is_shed_here = true;
  }
  if (policy_.own_key) offer.path.push_back(*policy_.own_key);
  feed_.set_offer(offer);
}

// A feed has at most two live pulls, and each link at most one pull. Only a hedge overlaps another pull.
void RangeScheduler::check_pulls() const {
  FEEDRELAY_CHECK(previous_ == nullptr || hedge_ == nullptr);
  FEEDRELAY_CHECK(current_ != nullptr || (previous_ == nullptr && hedge_ == nullptr));
  for (const auto& [source, pull] : pulls_) {
    FEEDRELAY_CHECK(std::ranges::count(pulls_, source, &PullList::value_type::first) == 1);
    FEEDRELAY_CHECK((pull.mode == PullMode::kLive) == is_assigned(source));
    FEEDRELAY_CHECK(source != current_ || (pull.end == kNever && pull.begin >= handover_slot_));
  }
}

void RangeScheduler::set_pulls(Instant now, PullList pulls) {
  if (pulls == pulls_) return;
  std::swap(pulls, pulls_);
  check_pulls();
  for (const auto& [source, pull] : pulls) {
    if (!has_pull(source)) source->set_pull(now, feed_, {});
  }
  for (const auto& [source, pull] : pulls_) source->set_pull(now, feed_, pull);
}

Duration RangeScheduler::get_update_interval() const {
  return get_timeout() / (pulls_.size() > 1 || fault_since_ != kNever ? 8 : 2);
}

void RangeScheduler::stop(Instant now) {
  cancel_pulls(now);
  upstream_shortage_.first = Shortage::kNone;
  feed_.set_offer({Offer::kUntested});
}

void RangeScheduler::cancel_pulls(Instant now) {
  current_ = previous_ = hedge_ = nullptr;
  needs_candidates_ = is_late_ = false;
  fault_since_ = open_time_ = kNever;
  set_pulls(now, {});
}

void RangeScheduler::forget_source(const FeedSource* source) {
  if (source == current_) current_ = nullptr;
  if (source == previous_) previous_ = nullptr;
  if (source == hedge_) hedge_ = nullptr;
  const auto pull = std::ranges::find(pulls_, source, &PullList::value_type::first);
  if (pull != pulls_.end()) pulls_.erase(pull);
}

void RangeScheduler::renew_pulls() {
  for (const auto& [source, pull] : pulls_) source->renew_pulls();
}

}  // namespace feedrelay
