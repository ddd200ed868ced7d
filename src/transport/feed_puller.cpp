#include "transport/feed_puller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "transport/timing.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxLiveSources = 3;
constexpr size_t kMaxStandbys = 6;
// A source that delivers less than this share of the new packets is not needed.
constexpr double kUsefulShare = 0.15;
// How far a feed may lag while its upstream lags too, as a multiple of the lag at which the upstream reacts.
constexpr double kSecondHandSeverity = 1.6;
// How long several sources stay live while none of them delivers.
constexpr int kMaxWindows = 3;
// A better upstream must stay better for this long before the feed moves to it.
constexpr Duration kMoveDelay = 400ms;
constexpr int kCatchUpTimeouts = 8;
constexpr Duration kMoveTimeout = 1500ms;
constexpr Duration kFirstPenalty = 3s;
constexpr Duration kMaxPenalty = 48s;

}  // namespace

Duration FeedPuller::get_failure_timeout() const {
  return feedrelay::get_failure_timeout(feed_.get_parameters().delay);
}

Duration FeedPuller::get_review_interval() const { return get_failure_timeout() / 4; }

Duration FeedPuller::get_update_interval() const {
  const bool is_calm = sources_.size() == 1 && monitor_.get_severity() < 0.5 && move_pending_since_ == kNever;
  return get_review_interval() * (is_calm && feed_.get_parameters().delay > kLongDelay ? 2 : 1);
}

void FeedPuller::update(Instant now, std::span<const Candidate> candidates) {
  candidates_ = candidates;
  monitor_.update(now, feed_);
  drop_sources(now, [&](const Source& source) {
    return source.link != get_primary_link() && !source.link->is_healthy(now) &&
           now - source.link->get_failure_time() > get_review_interval();
  });
  LinkReceiver* preferred = find_preferred(now);
  const auto is_available = [&](const Candidate& candidate) {
    return candidate.has_route && candidate.link->is_responsive(now) && candidate.link->is_healthy(now);
  };
  const bool has_returning_alternative =
      std::any_of(candidates.begin(), candidates.end(), [&](const Candidate& candidate) {
        return candidate.link != get_primary_link() &&
               now - candidate.link->get_last_heard_time() < 2 * get_failure_timeout() && !is_available(candidate);
      });
  if (has_returning_alternative && std::none_of(candidates.begin(), candidates.end(), is_available))
    isolation_time_ = now;
  if (preferred == nullptr) return;
  if (count_sources(PullMode::kLive) == 0) keep_only(now, *preferred);
  for (Source& source : sources_) {
    const bool is_ahead = source.link->find_upstream_missing_slot(feed_).value_or(kLongAgo) >
                          monitor_.get_missing_slot() + get_failure_timeout() / 2;
    source.ahead_since = is_ahead ? std::min(source.ahead_since, now) : kNever;
  }

  // When all links fail together, they time out one after another and return one after another, and routes follow half
  // a round trip later. Reacting to that would have every gateway fetch every feed over the paths that just returned.
  const bool is_settled = now - isolation_time_ > get_failure_timeout() * 3 / 4 ||
                          now - get_primary_link()->get_last_heard_time() > 4 * get_failure_timeout();
  if (is_settled) replace_failed_source(now, *preferred);
  if (monitor_.is_falling()) {
    widen_standbys(now);
    if (is_settled) promote_standby(now);
  }
  if (count_sources(PullMode::kLive) > 1) {
    choose_among_live_sources(now);
  } else {
    if (monitor_.get_severity() < 0.5) promotion_count_ = 0;
    move_to_preferred(now, *preferred);
  }
}

FeedPuller::Rank FeedPuller::get_rank(Instant now, const LinkReceiver* link) const {
  const auto candidate =
      std::find_if(candidates_.begin(), candidates_.end(), [&](const Candidate& held) { return held.link == link; });
  return {!link->is_healthy(now), candidate == candidates_.end() || !candidate->has_route,
          link->get_condition() == LinkCondition::kDraining, is_penalized(now, link), candidate - candidates_.begin()};
}

bool FeedPuller::is_working(Instant now, const LinkReceiver* link) const {
  const Rank rank = get_rank(now, link);
  return !std::get<0>(rank) && !std::get<1>(rank);
}

LinkReceiver* FeedPuller::find_preferred(Instant now) const {
  LinkReceiver* best = nullptr;
  for (const Candidate& candidate : candidates_) {
    if (!candidate.link->is_healthy(now)) continue;
    if (best == nullptr || get_rank(now, candidate.link) < get_rank(now, best)) best = candidate.link;
    // No later candidate can have a better rank.
    if (best == candidate.link && candidate.has_route && best->get_condition() == LinkCondition::kGood &&
        !is_penalized(now, best))
      break;
  }
  return best;
}

size_t FeedPuller::count_sources(PullMode mode) const {
  return static_cast<size_t>(
      std::count_if(sources_.begin(), sources_.end(), [&](const Source& source) { return source.mode == mode; }));
}

// Also breaks a loop: two gateways that chose each other on stale link state both stall, and the routes then lead out.
void FeedPuller::replace_failed_source(Instant now, LinkReceiver& preferred) {
  bool has_working_source = false;
  bool is_preferred_live = false;
  for (const Source& source : sources_) {
    if (source.mode != PullMode::kLive) continue;
    has_working_source |= is_working(now, source.link);
    is_preferred_live |= source.link == &preferred;
  }
  const bool is_stalled =
      now - monitor_.get_arrival_time() > get_failure_timeout() && now - window_start_ > get_review_interval();
  if (has_working_source) working_time_ = now;
  if (is_preferred_live || (has_working_source && !is_stalled)) return;
  // An upstream that has lost its route is looking for another itself, and may be about to announce it.
  if (!has_working_source && get_primary_link()->is_healthy(now) && now - working_time_ < get_failure_timeout()) return;
  if (!is_working(now, &preferred) && sources_.front().link->is_healthy(now)) return;
  // A sibling's paths may have failed together with this node's, and its link state is about to say so.
  const bool is_sibling =
      policy_.defers_to_upstream && preferred.get_round_trip() < get_primary_link()->get_round_trip() / 8;
  if (is_sibling && now - working_time_ < 2 * get_review_interval()) return;
  if (has_working_source && !may_add_load(now, preferred)) return;
  if (!preferred.is_responsive(now) || now - preferred.get_recovery_time() < get_review_interval()) return;
  set_mode(now, preferred, PullMode::kLive);
}

// Narrow paths take seconds to catch up after an outage. A second copy of a feed on them would only prolong that, so it
// is justified only if the first has stopped altogether.
bool FeedPuller::may_add_load(Instant now, const LinkReceiver& link) const {
  return !link.is_narrow() || now - std::max(monitor_.get_packet_time(), isolation_time_) > 2 * get_failure_timeout();
}

void FeedPuller::widen_standbys(Instant now) {
  // After the delay has passed, the feed is probably off the air, and is watched at little cost.
  const bool is_off_air = now - monitor_.get_progress_time() > 2 * feed_.get_parameters().delay;
  const size_t target_count =
      is_off_air ? 1 : std::min(kMaxStandbys, static_cast<size_t>(4 * monitor_.get_severity()) - 2);
  if (candidates_.size() > sources_.size() && count_sources(PullMode::kStandby) >= target_count) {
    drop_sources(now, [&](const Source& source) {
      return source.mode == PullMode::kStandby && source.ahead_since == kNever &&
             now - source.since > 2 * (get_failure_timeout() + source.link->get_round_trip());
    });
  }
  for (size_t step = 0; step < candidates_.size() && count_sources(PullMode::kStandby) < target_count; ++step) {
    LinkReceiver* link = candidates_[next_standby_index_++ % candidates_.size()].link;
    if (!is_pulling_from(link) && is_working(now, link)) set_mode(now, *link, PullMode::kStandby);
  }
}

void FeedPuller::promote_standby(Instant now) {
  // If promotions have not helped before, further ones only add load to this node's own link.
  const Duration confirmation = get_review_interval() * ((1 << std::min(promotion_count_ * 2, 8)) - 1);
  const Source* best = nullptr;
  bool has_flowing_source = false;
  for (const Source& source : sources_) {
    if (source.mode == PullMode::kLive) {
      // A source that has only just been added, or has only just got the packets, needs a round trip to deliver.
      const Instant start = std::max({source.since, source.link->get_recovery_time(),
                                      source.ahead_since == kNever ? kLongAgo : source.ahead_since});
      const Duration round_trip = std::min(source.link->get_round_trip(), get_failure_timeout());
      if (now - start < round_trip + get_review_interval() && source.link->is_healthy(now)) return;
      // A source that has the packets and delivers at the feed's rate will catch up. If this node's own link is the
      // bottleneck, a second source would fill it with duplicates.
      if (source.ahead_since != kNever && source.link->get_condition() == LinkCondition::kGood &&
          monitor_.is_keeping_up())
        return;
      // A source that lags itself, but still gets packets, is the one to look for a better route.
      const bool is_flowing = now - monitor_.get_packet_time() < get_failure_timeout() / 2;
      has_flowing_source |= is_flowing && source.ahead_since != kNever;
      if (policy_.defers_to_upstream && source.ahead_since == kNever && is_flowing && source.link->is_responsive(now) &&
          monitor_.get_severity() < kSecondHandSeverity)
        return;
    } else if (source.ahead_since != kNever && now - source.ahead_since > confirmation &&
               may_add_load(now, *source.link) &&
               (best == nullptr || get_rank(now, source.link) < get_rank(now, best->link))) {
      best = &source;
    }
  }
  // An upstream that has just failed to deliver is no better than one that is delivering.
  if (best == nullptr || (has_flowing_source && is_penalized(now, best->link))) return;
  ++promotion_count_;
  has_promoted_ = true;
  promotion_time_ = now;
  is_primary_blamed_ = !policy_.defers_to_upstream || sources_.front().ahead_since != kNever ||
                       !sources_.front().link->is_responsive(now);
  set_mode(now, *best->link, PullMode::kLive);
}

void FeedPuller::choose_among_live_sources(Instant now) {
  Duration window{};
  uint64_t total_count = 0;
  const auto count_packets = [&](const Source& source) {
    return source.link->count_new_packets(feed_) - source.window_start_count;
  };
  for (const Source& source : sources_) {
    if (source.mode != PullMode::kLive) continue;
    window =
        std::max(window, std::min(source.link->get_round_trip(), get_failure_timeout()) + 2 * get_review_interval());
    total_count += count_packets(source);
  }
  if (now - window_start_ < window) return;

  const LinkReceiver* primary = get_primary_link();
  const auto get_merit = [&](const Source& source) {
    const bool is_useful =
        static_cast<double>(count_packets(source)) >= kUsefulShare * static_cast<double>(total_count);
    return std::tuple(source.mode != PullMode::kLive, !is_working(now, source.link), !is_useful,
                      has_promoted_ && source.link == primary, get_rank(now, source.link));
  };
  const Source& best =
      *std::min_element(sources_.begin(), sources_.end(),
                        [&](const Source& left, const Source& right) { return get_merit(left) < get_merit(right); });
  // Sources often share a bottleneck, so they must not fill it with duplicates for longer than necessary.
  if (count_packets(best) == 0 && ++window_count_ < kMaxWindows) {
    start_window(now);
    return;
  }
  // Without a penalty, the feed would return to the preferred upstream at once.
  for (const Source& source : sources_) {
    const bool has_lost = source.mode == PullMode::kLive && source.link != best.link && count_packets(best) > 0;
    if (has_lost && is_primary_blamed_ && source.link == primary) penalize(now, source.link);
  }
  keep_only(now, *best.link);
}

// Also while the feed lags: a gateway that went across the ocean beside its sibling may be what fills the paths.
void FeedPuller::move_to_preferred(Instant now, LinkReceiver& preferred) {
  const LinkReceiver& primary = *get_primary_link();
  const bool is_lagging = monitor_.get_severity() >= 1;
  if (std::exchange(last_preferred_, &preferred) != &preferred) move_pending_since_ = kNever;
  move_pending_since_ = &preferred == &primary ? kNever : std::min(move_pending_since_, now);
  // Links that share a congested path turn degraded and good at slightly different times, which is no reason to move.
  const bool is_urgent = primary.get_condition() == LinkCondition::kDraining ||
                         (is_lagging && preferred.get_round_trip() < primary.get_round_trip() / 2);
  const Duration move_delay = is_urgent ? 0s : kMoveDelay;
  // If both links are degraded, the fault is probably this node's own link, and a move only loses what the primary
  // knows.
  const bool is_better =
      preferred.get_condition() == LinkCondition::kGood || primary.get_condition() == LinkCondition::kDraining;
  const bool is_worth_load =
      !is_lagging || (is_better && (primary.get_condition() != LinkCondition::kGood || may_add_load(now, preferred)));
  // An upstream that was chosen for delivering gets time to catch up, before routes that have failed are tried again.
  const bool is_catching_up = is_lagging && now - promotion_time_ < kCatchUpTimeouts * get_failure_timeout();
  const bool is_moving = !is_catching_up && now - move_pending_since_ >= move_delay && is_worth_load;
  if (!is_lagging) {
    next_standby_index_ = 0;
    drop_sources(now, [&](const Source& source) {
      return source.mode == PullMode::kStandby && !(is_moving && source.link == &preferred);
    });
  }
  if (!is_moving) return;
  const Duration waiting_time = now - set_mode(now, preferred, PullMode::kStandby);

  // The standby is ready when it is about as complete as this node, and near enough to repair in time.
  const Instant own_slot =
      std::min(monitor_.get_missing_slot(), primary.find_upstream_missing_slot(feed_).value_or(kNever));
  const Instant required_slot =
      std::max(own_slot - get_failure_timeout() / (is_lagging ? 4 : 1), now + get_review_interval());
  const bool is_complete = preferred.find_upstream_missing_slot(feed_).value_or(kLongAgo) > required_slot;
  const bool is_near =
      preferred.get_round_trip() < std::max(2 * primary.get_round_trip(), feed_.get_parameters().delay / 6);
  if (is_complete && is_near && waiting_time > 2 * get_review_interval() + preferred.get_round_trip()) {
    keep_only(now, preferred);
  } else if (waiting_time > kMoveTimeout && !is_lagging) {
    penalize(now, &preferred);
  }
}

// Returns since when `link` has had that mode.
Instant FeedPuller::set_mode(Instant now, LinkReceiver& link, PullMode mode) {
  auto source = std::find_if(sources_.begin(), sources_.end(), [&](const Source& held) { return held.link == &link; });
  if (source == sources_.end()) source = sources_.insert(source, {.link = &link});
  if (source->mode == mode) return source->since;
  spdlog::debug("{}: {} is {} at a margin of {:.0f} ms", feed_.get_name(), link.get_peer_name(),
                mode == PullMode::kLive ? "live" : "on standby", to_milliseconds(monitor_.get_missing_slot() - now));
  source->mode = mode;
  source->since = now;
  link.set_pull(now, feed_, mode);
  if (mode != PullMode::kLive) return now;
  feed_.upstream_name.clear();
  start_window(now);
  if (count_sources(PullMode::kLive) <= kMaxLiveSources) return now;
  const LinkReceiver* oldest =
      std::min_element(sources_.begin() + 1, sources_.end(), [](const Source& left, const Source& right) {
        return std::tuple(left.mode != PullMode::kLive, left.since) <
               std::tuple(right.mode != PullMode::kLive, right.since);
      })->link;
  drop_sources(now, [&](const Source& held) { return held.link == oldest; });
  return now;
}

template <class Predicate>
void FeedPuller::drop_sources(Instant now, const Predicate& predicate) {
  for (size_t index = sources_.size(); index-- > 0;) {
    if (!predicate(sources_[index])) continue;
    sources_[index].link->set_pull(now, feed_, PullMode::kNone);
    sources_.erase(sources_.begin() + static_cast<ptrdiff_t>(index));
  }
}

// Makes `link` the primary and the only live source.
void FeedPuller::keep_only(Instant now, LinkReceiver& link) {
  if (!sources_.empty() && get_primary_link() != &link) {
    ++change_count_;
    spdlog::debug("{}: {} replaces {}", feed_.get_name(), link.get_peer_name(), get_primary_link()->get_peer_name());
  }
  drop_sources(now, [&](const Source& source) { return source.link != &link && source.mode == PullMode::kLive; });
  set_mode(now, link, PullMode::kLive);
  std::stable_partition(sources_.begin(), sources_.end(), [&](const Source& source) { return source.link == &link; });
  feed_.upstream_name = link.get_peer_name();
  window_count_ = 0;
  has_promoted_ = is_primary_blamed_ = false;
  move_pending_since_ = kNever;
}

void FeedPuller::start_window(Instant now) {
  window_start_ = now;
  for (Source& source : sources_) source.window_start_count = source.link->count_new_packets(feed_);
}

void FeedPuller::stop(Instant now) {
  drop_sources(now, [](const Source& /*source*/) { return true; });
  monitor_.reset();
}

void FeedPuller::forget_link(const LinkReceiver* link) {
  std::erase_if(sources_, [&](const Source& source) { return source.link == link; });
  std::stable_partition(sources_.begin(), sources_.end(),
                        [](const Source& source) { return source.mode == PullMode::kLive; });
  std::erase_if(penalties_, [&](const Penalty& penalty) { return penalty.link == link; });
}

void FeedPuller::renew_pulls() {
  for (const Source& source : sources_) source.link->renew_pulls();
}

bool FeedPuller::is_pulling_from(const LinkReceiver* link) const {
  return std::any_of(sources_.begin(), sources_.end(), [&](const Source& source) { return source.link == link; });
}

bool FeedPuller::is_penalized(Instant now, const LinkReceiver* link) const {
  return std::any_of(penalties_.begin(), penalties_.end(),
                     [&](const Penalty& penalty) { return penalty.link == link && now < penalty.end; });
}

void FeedPuller::penalize(Instant now, const LinkReceiver* link) {
  std::erase_if(penalties_, [&](const Penalty& penalty) { return now > penalty.end + 2 * penalty.duration; });
  auto penalty =
      std::find_if(penalties_.begin(), penalties_.end(), [&](const Penalty& held) { return held.link == link; });
  if (penalty == penalties_.end()) penalty = penalties_.insert(penalty, {.link = link});
  penalty->duration = std::clamp(2 * penalty->duration, kFirstPenalty, kMaxPenalty);
  penalty->end = now + penalty->duration;
}

}  // namespace feedrelay
