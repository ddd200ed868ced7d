#include "control/routing/range_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "transport/connection/failure_timeout.h"

namespace feedrelay {
namespace {

// A joiner starts with about twice this margin at any delay above 1 s, and with more than the delay below.
constexpr Duration kMinOpeningMargin = 750ms;

// True for a gateway that takes the feed from an ingest.
bool pulls_from_venue(const SourceRating& rating) {
  return rating.state.offer != nullptr && rating.state.offer->path.size() == 1;
}

// True if `rating` gets the feed through the gateway `current`, and so lacks what that one lacks.
bool depends_on(const SourceRating& rating, const SourceRating& current) {
  return rating.state.offer != nullptr && current.state.offer != nullptr && !current.state.offer->path.empty() &&
         std::ranges::count(rating.state.offer->path, current.state.offer->path.back()) > 0;
}

}  // namespace

const SourceRating* RangeScheduler::Review::find_rating(const FeedSource* source) const {
  const auto rating = std::ranges::find(ratings, source, &SourceRating::get_source);
  return rating != ratings.end() ? &*rating : nullptr;
}

Duration RangeScheduler::get_timeout() const { return get_failure_timeout(get_delay()); }

// Each queried gateway may search too, so a search of all regions would involve every link of the network. Link state
// puts this node's region and the venue's first, and the third is a detour. The peer whose query a busy node passes on
// tries a detour itself. A late feed has no time to rely on one detour.
ptrdiff_t RangeScheduler::choose_search_region_count(bool is_live, Duration margin) const {
  if (is_late_ && (share_.has_room || margin < get_delay() / 2)) return PTRDIFF_MAX;
  return is_live || share_.has_room ? 3 : 2;
}

RangeScheduler::Ratings RangeScheduler::rate_candidates(Instant now, std::span<const Candidate> candidates) const {
  const SourceRole assigned_role =
      now - assignment_time_ < get_delay() / 3 && !relies_on_guess() ? SourceRole::kStarting : SourceRole::kAssigned;
  Ratings ratings;
  // Link state orders each group alike at all nodes, so a search involves the same few gateways everywhere. The choice
  // depends on the links alone: an upstream that is not queried has no offer, and would look better than those that
  // are.
  absl::InlinedVector<std::pair<uint64_t, bool>, 16> spares;  // The group, and whether the link is healthy.
  std::array<ptrdiff_t, 2> region_counts{};                   // Of the gateways among them, by that health.
  const auto is_full = [&](const Candidate& candidate, bool is_healthy) {
    const ptrdiff_t count = std::ranges::count(spares, std::pair(candidate.group, is_healthy));
    return count >= share_.search_width ||
           (count == 0 && !candidate.is_ingest && region_counts[is_healthy] >= search_region_count_);
  };
  for (const Candidate& candidate : candidates) {
    const SourceRole role = is_assigned(candidate.source) ? assigned_role : SourceRole::kSpare;
    if (role == SourceRole::kSpare && is_full(candidate, true)) continue;
    SourceRating rating = rate_source(now, candidate, feed_, role, policy_.own_key);
    if (!has_room()) rating.fetch_ms = Offer::kNoRoom;
    if (role == SourceRole::kSpare && !rating.state.is_down) {
      const bool is_healthy = rating.get_penalty_bound() < kSuspectPenalty;
      if (is_full(candidate, is_healthy)) continue;
      if (!candidate.is_ingest && std::ranges::count(spares, std::pair(candidate.group, is_healthy)) == 0)
        ++region_counts[is_healthy];
      spares.emplace_back(candidate.group, is_healthy);
    }
    ratings.push_back(rating);
    // No later candidate can be better.
    if (candidate.source == current_ && pulls_.size() == 1 && now >= search_end_ && ratings.back().penalty == 0) break;
  }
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
  if (previous != nullptr && previous->link_penalty >= kFailingPenalty)
    link_failure_times_ = {link_failure_times_[1], review.now};
  const bool was_faulty = previous != nullptr && fault_since_ != kNever;
  previous_ =
      previous_ == nullptr && source != nullptr && previous != nullptr && !relies_on_guess() ? current_ : nullptr;
  current_ = source;
  assignment_time_ = review.now;
  outbid_since_ = kNever;
  first_fault_time_ = kNever;
  const SourceRating* next = review.find_rating(source);
  if (next != nullptr) skip_expiring_slots(review, *next);
  is_guess_ = policy_.own_key && was_faulty && next != nullptr && !next->is_tested();
  // The next source may be a guess, so the search goes on.
  if (was_faulty) search_end_ = std::max(search_end_, review.now + get_delay() / 4);
  // The previous link keeps what it will have sent when the next one can start.
  if (previous_ != nullptr)
    handover_slot_ = review.now + feed_.get_arrival_margin() + previous->state.round_trip + get_timeout();
}

void RangeScheduler::review_handover(const Review& review, const SourceRating* current) {
  const SourceRating* previous = review.find_rating(previous_);
  const Instant missing_slot = review.now + review.margin;
  // An edge reports a fault that its siblings may not share as a suspicion, even if it has no supply. So an upstream
  // that reports any fault keeps a late range only while it is sending it.
  const bool is_stuck = previous != nullptr && current != nullptr && is_late_ && !previous->state.has_backlog &&
                        previous->get_fault_penalty() > current->get_fault_penalty();
  // An overloaded upstream has no spare capacity for the repairs of a peer that has left it.
  if (previous != nullptr && current != nullptr && previous->has_supply() && missing_slot < handover_slot_ &&
      missing_slot >= hedge_end_ && !is_stuck &&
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

// A feed is late once it has lost two fifths of its margin, and gets one more hedge for each further fifth.
void RangeScheduler::choose_hedges(const Review& review, const SourceRating* current) {
  const std::vector<FeedSource*> running = std::exchange(hedges_, {});
  size_t count = running.size();
  if (current == nullptr || review.is_passive || current->get_shortage() != Shortage::kNone) return;
  // Lateness without a known fault is ordinary while the link catches up, or if the delay is short for the chain. A
  // subscriber leaves it to its edge.
  const bool is_unexplained = !current->state.has_backlog && !policy_.has_common_last_mile &&
                              3 * current->round_trip_ms < to_milliseconds(get_delay());
  const bool has_cause = is_opening(review, *current)
                             ? !current->has_supply() || current->get_fault_penalty() >= kFailedPenalty
                             : current->penalty > 0 || is_unexplained;
  if (is_late_ && has_cause) {
    hedge_end_ = review.now + get_late_margin() + get_timeout();
    search_end_ = std::max(search_end_, review.now + get_timeout());
    count = std::max<size_t>(count, 1 + kMaxHedgeCount * (get_late_margin() - review.margin - 1ns) / get_late_margin());
  }
  const bool needs_hedges = review.now + review.margin < hedge_end_;
  hedge_backoff_.update(review.now, needs_hedges, get_delay());
  if (!needs_hedges || hedge_backoff_.is_paused(review.now)) return;
  // After an outage of the last mile, the edges return one after another. A hedge beside one that delivers again would
  // send the whole backlog twice over that link.
  if (policy_.has_common_last_mile && review.now - resume_time_ < get_delay() / 2 && current->has_supply() &&
      !current->state.is_silent)
    return;
  absl::InlinedVector<const SourceRating*, 8> useful;
  for (const SourceRating& rating : review.ratings) {
    if (&rating == current || !rating.has_supply() || rating.fetch_ms >= Offer::kNoRoom ||
        (rating.is_overloaded() && current->is_overloaded()) || may_share_last_mile_fault(review, current, rating))
      continue;
    // The gateway that pulls from the venue hedges there itself. A second one would double the load of the venue's
    // link.
    if (current->link_penalty == 0 && pulls_from_venue(*current) && rating.candidate->is_ingest) continue;
    // A copy of the current source helps only against a fault of its link. An edge's query takes no time to rule that
    // out. After an outage, each edge would otherwise open the feed on every gateway of its region.
    if (current->link_penalty == 0 &&
        (depends_on(rating, *current) || (policy_.hides_shared_faults && rating.state.offer == nullptr)))
      continue;
    // Beside a source that is down, a hedge duplicates nothing, and still meets the later slots.
    const bool is_in_time = rating.fetch_ms < to_milliseconds(review.margin) || current->state.is_down;
    const bool may_start =
        has_proof_of_supply(review, rating) && is_in_time && (current->state.has_spare_capacity || rating.is_tested());
    if (may_start || std::ranges::count(running, rating.get_source()) > 0) useful.push_back(&rating);
  }
  std::ranges::sort(useful, [](const SourceRating* left, const SourceRating* right) { return *left < *right; });
  useful.resize(std::min(useful.size(), count));
  if (running.empty() && !useful.empty() && current->state.is_down) skip_expiring_slots(review, *useful.front());
  for (const SourceRating* rating : useful) {
    hedges_.push_back(rating->get_source());
    if (std::ranges::count(running, hedges_.back()) == 0)
      spdlog::debug("{}: {} is a hedge at a margin of {:.0f} ms", feed_.get_name(), hedges_.back()->get_peer_name(),
                    to_milliseconds(review.margin));
  }
}

void RangeScheduler::add_queries(const Review& review, const SourceRating* chosen, PullList& pulls) const {
  // Trains take capacity from the media on narrow paths. But a gateway that receives nothing would otherwise leave its
  // direct route out of the search, and compare only detours.
  const bool is_starved = policy_.own_key && is_late_ && !has_heartbeat(review.now);
  for (const SourceRating& rating : review.ratings) {
    if (is_assigned(rating.get_source()) || rating.state.is_down) continue;
    if (follows_route() && &rating != chosen) {
      // Without its offer, an upstream that pulls from this node would be the first choice again.
      if (rating.penalty == kLoopPenalty && (chosen == nullptr || &rating < chosen))
        pulls.emplace_back(rating.get_source(), Pull{PullMode::kQuery});
      continue;
    }
    const uint32_t bound = rating.get_penalty_bound();
    if (chosen != nullptr && &rating != chosen) {
      const bool could_be_better =
          current_ != nullptr
              ? bound <= chosen->penalty && is_preferred(review, *chosen, rating)
              : &rating < chosen && bound <= chosen->penalty % Offer::kUntested && rating.candidate->has_route;
      const bool is_searched = review.now < search_end_ && bound < std::max(chosen->penalty, kFailingPenalty) &&
                               (rating.state.has_spare_capacity || chosen->penalty >= kFailingPenalty || is_starved);
      if (!could_be_better && !is_searched) continue;
    }
    pulls.emplace_back(rating.get_source(), Pull{PullMode::kQuery});
  }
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
  if (!is_live && (now >= feed_.demand.query_end || !share_.passes_queries)) return stop(now);
  if (is_suspended_) {
    cancel_pulls(now);
    return update_offer({now}, nullptr);
  }
  if (!is_live) {
    current_ = previous_ = nullptr;
    hedges_.clear();
    if (pulls_.empty()) assignment_time_ = now;
  }
  open_time_ = is_live ? std::min(open_time_, now) : kNever;
  update_usual_margin(now);
  const Duration margin = is_live ? feed_.get_first_missing_slot(now) - now : get_delay();
  if (std::exchange(feed_version_, feed_.get_version()) != feed_.get_version()) {
    // An outage further upstream, which has used up the margin or will have during the catch-up on a narrow link.
    const Duration silence = now - std::exchange(arrival_time_, now);
    if (silence > get_delay() / 5 && margin < get_delay() * 2 / 5) record_resumption(now);
  }
  backoff_.update(now, margin < get_delay() / 3 && now - arrival_time_ < get_delay() && !is_overloaded, get_delay());
  is_late_ = is_live && margin < get_late_margin();
  search_region_count_ = choose_search_region_count(is_live, margin);
  Review review{now, margin, !is_live || margin < get_delay() * 3 / 4,
                is_overloaded || suspension_ != Shortage::kNone || backoff_.is_paused(now) || follows_route(),
                rate_candidates(now, candidates)};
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
    choose_hedges(review, chosen);
    review_handover(review, chosen);
    if (previous_ != nullptr) pulls.emplace_back(previous_, Pull{.mode = PullMode::kLive, .end = handover_slot_});
    if (current_ != nullptr) pulls.emplace_back(current_, Pull{PullMode::kLive, std::max(handover_slot_, first_slot_)});
    for (FeedSource* hedge : hedges_) pulls.emplace_back(hedge, Pull{PullMode::kLive, first_slot_});
  }
  // A fault that comes and goes must not start the search over each time.
  if (chosen != nullptr && has_fault(review, *chosen)) search_end_ = now + get_delay() / 4;
  add_queries(review, chosen, pulls);
  set_pulls(now, std::move(pulls));
  update_offer(review, chosen);

  needs_candidates_ = lacks_source(review, chosen);
  if (spdlog::should_log(spdlog::level::trace)) log_review(review, chosen);
}

bool RangeScheduler::lacks_source(const Review& review, const SourceRating* chosen) const {
  if (fault_since_ == kNever || !(review.is_overdue || chosen == nullptr || chosen->state.is_down)) return false;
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
    const bool has_pull = std::ranges::count(pulls_, rating.get_source(), &PullList::value_type::first) > 0;
    text += fmt::format("; {}{} {}/{}",
                        &rating == chosen                  ? "*"
                        : is_assigned(rating.get_source()) ? "+"
                        : has_pull                         ? "?"
                                                           : "",
                        rating.get_source()->get_peer_name(), rating.link_penalty, rating.cost);
  }
  spdlog::trace("{}: margin {:.0f} ms{}", feed_.get_name(), to_milliseconds(review.margin), text);
}

// True if an ingest's idle link to the publisher would be no better than the one that carries the feed. A train passes
// on full uplinks too, but only a queue on them delays the messages of both links.
bool RangeScheduler::review_shared_uplink(Instant now, const SourceRating& chosen) {
  if (!policy_.pulls_from_publisher || current_ != nullptr) return false;
  if (chosen.state.offer != nullptr && chosen.state.offer->is_busy && chosen.state.has_queue) uplink_queue_time_ = now;
  return now - uplink_queue_time_ < get_delay();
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
    offer.is_busy = !share_.has_room || (is_source_busy_ && !(policy_.own_key && has_gateway_source));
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
    if (review_shared_uplink(review.now, *chosen)) offer.penalty = std::max(offer.penalty, kFailingPenalty);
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

void RangeScheduler::set_pulls(Instant now, PullList pulls) {
  if (pulls == pulls_) return;
  std::swap(pulls, pulls_);
  for (const auto& [source, pull] : pulls) {
    if (std::ranges::count(pulls_, source, &PullList::value_type::first) == 0) source->set_pull(now, feed_, {});
  }
  for (const auto& [source, pull] : pulls_) source->set_pull(now, feed_, pull);
}

Duration RangeScheduler::get_update_interval() const {
  return get_timeout() / ((pulls_.size() > 1 || fault_since_ != kNever) && !share_.is_on_shared_host ? 8 : 2);
}

void RangeScheduler::stop(Instant now) {
  cancel_pulls(now);
  upstream_shortage_.first = Shortage::kNone;
  feed_.set_offer({Offer::kUntested});
}

void RangeScheduler::cancel_pulls(Instant now) {
  current_ = previous_ = nullptr;
  hedges_.clear();
  needs_candidates_ = is_late_ = is_guess_ = false;
  fault_since_ = first_fault_time_ = open_time_ = kNever;
  set_pulls(now, {});
}

void RangeScheduler::forget_source(const FeedSource* source) {
  if (source == current_) current_ = nullptr;
  if (source == previous_) previous_ = nullptr;
  if (const auto hedge = std::ranges::find(hedges_, source); hedge != hedges_.end()) hedges_.erase(hedge);
  const auto pull = std::ranges::find(pulls_, source, &PullList::value_type::first);
  if (pull != pulls_.end()) pulls_.erase(pull);
}

void RangeScheduler::renew_pulls() {
  for (const auto& [source, pull] : pulls_) source->renew_pulls();
}

}  // namespace feedrelay
