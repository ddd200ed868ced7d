#include "transport/feed_puller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "transport/timing.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxLiveSources = 3;
constexpr size_t kMaxStandbys = 6;
constexpr double kWideSearchSeverity = 1.4;
// A source that delivers less than this share of the new packets is not needed.
constexpr double kUsefulShare = 0.15;
// How long several sources stay live while none of them delivers.
constexpr int kMaxWindows = 3;
// A better upstream must stay better for this long before the feed moves to it.
constexpr Duration kMoveDelay = 400ms;
constexpr Duration kSaturationMemory = 1s;
constexpr Duration kMinQueueDelay = 15ms;
constexpr Duration kMoveTimeout = 1500ms;

}  // namespace

Duration FeedPuller::get_failure_timeout() const {
  return feedrelay::get_failure_timeout(feed_.get_parameters().delay);
}

Duration FeedPuller::get_review_interval() const { return get_failure_timeout() / 4; }

Duration FeedPuller::get_update_interval() const {
  const bool is_calm = sources_.size() == 1 && monitor_.get_severity() < 0.5 && move_pending_since_ == kNever;
  const Duration interval = get_review_interval() * (is_calm && feed_.get_parameters().delay > kLongDelay ? 2 : 1);
  return std::max(limit_to_margin(interval, 16), get_review_interval() / 2);
}

void FeedPuller::update(Instant now, std::span<const Candidate> candidates, bool is_worker_saturated) {
  ranking_.set_candidates(candidates);
  monitor_.update(now, feed_);
  LinkReceiver* preferred = ranking_.find_preferred(now);
  if (spdlog::should_log(spdlog::level::trace)) log_state(now);
  if (preferred == nullptr || !ranking_.get_rank(now, preferred).has_supply()) no_supply_time_ = now;
  if (preferred == nullptr) return;
  review_sources(now);
  if (count_sources(PullMode::kLive) == 0) {
    if (ranking_.get_rank(now, preferred).lacks_route) return;
    keep_only(now, *preferred);
  }

  if (policy_.has_siblings && is_primary_blocked(now)) monitor_.set_falling();
  if (needs_failover(now, *preferred)) set_mode(now, choose_failover_link(now, *preferred), PullMode::kLive);
  if (is_worker_saturated) saturation_time_ = now;
  if (now - saturation_time_ < kSaturationMemory) {
    // The lag is probably this node's own. Standbys would make other nodes fetch the feed too, and many from this one.
    drop_sources(now,
                 [&](const Source& source) { return source.mode == PullMode::kStandby && source.link != preferred; });
  } else if (monitor_.is_falling()) {
    // Edges and subscribers are many, and all lag while an upstream catches up. Their standbys would each fetch the
    // feed.
    const bool may_catch_up = !policy_.has_siblings && feed_.get_parameters().delay > kLongDelay &&
                              monitor_.is_keeping_up() && monitor_.get_severity() < kWideSearchSeverity;
    if (!may_catch_up) widen_standbys(now);
    promote_standby(now);
  }
  if (count_sources(PullMode::kLive) > 1) {
    choose_among_live_sources(now);
  } else if (LinkReceiver* sibling = find_competing_sibling(now)) {
    keep_only(now, *sibling);
  } else {
    move_to_preferred(now, *preferred);
  }
}

void FeedPuller::log_state(Instant now) const {
  std::string text;
  for (const Candidate& candidate : ranking_.get_candidates()) {
    const LinkReceiver& link = *candidate.link;
    const Rank rank = ranking_.get_rank(now, &link);
    text += fmt::format("; {}{}{}{}{}{}", link.get_peer_name(), rank.is_down ? " down" : "",
                        rank.lacks_route ? " no-route" : "", rank.is_requester ? " requester" : "",
                        rank.is_penalized ? " penalized" : "",
                        link.get_condition() == LinkCondition::kDegraded ? " degraded" : "");
    for (const Source& source : sources_) {
      if (source.link != &link) continue;
      text += fmt::format(" {}{} margin={:.0f} rtt={:.0f} new={}", source.mode == PullMode::kLive ? "LIVE" : "STANDBY",
                          source.ahead_since != kNever ? " ahead" : "",
                          to_milliseconds(link.find_upstream_missing_slot(feed_).value_or(now) - now),
                          to_milliseconds(link.get_round_trip()), link.count_new_packets(feed_));
    }
  }
  spdlog::trace("{}: margin={:.0f} severity={:.1f}{}{}{}", feed_.get_name(), to_milliseconds(monitor_.get_margin()),
                monitor_.get_severity(), monitor_.is_falling() ? " falling" : "",
                monitor_.is_keeping_up() ? " keeping-up" : "", text);
}

void FeedPuller::review_sources(Instant now) {
  // Gateways that start to pull at the same time can choose each other on stale link state.
  if (!feed_.requesters.empty() && count_sources(PullMode::kLive) == 1 && is_stalled(now)) {
    const Rank rank = ranking_.get_rank(now, get_primary_link());
    if (rank.is_requester && rank.lacks_route && !rank.is_down)
      drop_sources(now, [](const Source& /*source*/) { return true; });
  }
  drop_sources(now, [&](const Source& source) {
    return source.mode == PullMode::kStandby && now - source.link->get_failure_time() > get_review_interval();
  });
  for (Source& source : sources_) {
    const LinkReceiver& link = *source.link;
    const bool is_ahead = link.has_news(feed_) || has_more_margin(link);
    source.ahead_since = is_ahead && link.is_healthy(now) ? std::min(source.ahead_since, now) : kNever;
  }
}

size_t FeedPuller::count_sources(PullMode mode) const {
  return static_cast<size_t>(
      std::count_if(sources_.begin(), sources_.end(), [&](const Source& source) { return source.mode == mode; }));
}

// An upstream in the failed one's region may share its paths. A standby elsewhere that has the packets is a safer
// choice.
LinkReceiver& FeedPuller::choose_failover_link(Instant now, LinkReceiver& preferred) const {
  if (!policy_.has_siblings || !has_source_in_region(&preferred, PullMode::kLive) || has_more_margin(preferred))
    return preferred;
  const auto standby = std::ranges::find_if(sources_, [&](const Source& source) {
    return source.mode == PullMode::kStandby && source.ahead_since != kNever && has_more_margin(*source.link) &&
           ranking_.get_rank(now, source.link).has_supply();
  });
  return standby != sources_.end() ? *standby->link : preferred;
}

bool FeedPuller::has_source_in_region(const LinkReceiver* link, PullMode mode) const {
  return std::ranges::any_of(sources_, [&](const Source& source) {
    return source.mode == mode && ranking_.is_same_region(source.link, link);
  });
}

bool FeedPuller::is_sibling(const LinkReceiver& link, const LinkReceiver& distant_link) const {
  return policy_.has_siblings && link.get_round_trip() < distant_link.get_round_trip() / 8;
}

bool FeedPuller::has_more_margin(const LinkReceiver& link) const {
  return link.find_upstream_missing_slot(feed_).value_or(kLongAgo) >
         monitor_.get_missing_slot() + get_failure_timeout() / 2;
}

bool FeedPuller::is_stalled(Instant now) const { return now - monitor_.get_arrival_time() > get_failure_timeout(); }

// The primary has the missing packets and says so, but hardly any media arrives. Neither loss nor a stall explains
// that.
bool FeedPuller::is_primary_blocked(Instant now) const {
  const Source& primary = sources_.front();
  return now - std::max({primary.ahead_since, monitor_.get_progress_time(), monitor_.get_flow_time()}) >
             primary.link->get_round_trip() + get_failure_timeout() / 2 &&
         primary.link->is_responsive(now);
}

// Narrow paths take seconds to catch up after an outage. A second copy of a feed on them would only prolong that, so it
// is justified only if the first has all but stopped. A sibling would fetch its copy over the primary's paths.
bool FeedPuller::may_add_load(Instant now, const LinkReceiver& link) const {
  const LinkReceiver& narrow_link =
      link.is_narrow() || !is_sibling(link, *get_primary_link()) ? link : *get_primary_link();
  return !narrow_link.is_narrow() ||
         now - std::max({monitor_.get_flow_time(), narrow_link.get_recovery_time(), no_supply_time_}) >
             2 * get_failure_timeout();
}

// Returns `timeout`, or the margin divided by `divisor` if that is less. In a gap there is no margin to save.
Duration FeedPuller::limit_to_margin(Duration timeout, int divisor) const {
  const Duration margin = monitor_.get_margin();
  return margin > get_review_interval() ? std::min(timeout, margin / divisor) : timeout;
}

// The time that an upstream gets to show that it delivers.
Duration FeedPuller::get_trial_timeout(const LinkReceiver& link) const {
  return limit_to_margin(std::min(link.get_round_trip(), get_failure_timeout()) + get_review_interval(), 4);
}

// True if the live sources are known to have failed, and `preferred` is known not to share their fault.
bool FeedPuller::needs_failover(Instant now, const LinkReceiver& preferred) const {
  for (const Source& source : sources_) {
    if (source.mode != PullMode::kLive) continue;
    if (source.link == &preferred) return false;
    const Rank rank = ranking_.get_rank(now, source.link);
    const bool is_dry = !rank.has_supply() && (is_stalled(now) || source.link->count_new_packets(feed_) == 0);
    const bool has_failed = rank.is_down || (rank.has_small_mtu && !preferred.has_small_mtu());
    if (!has_failed && !(is_dry && may_add_load(now, preferred))) return false;
  }
  // A sibling's paths may have failed together with this node's, and its link state is about to say so.
  const LinkReceiver& primary = *get_primary_link();
  if (is_sibling(preferred, primary) && now - primary.get_failure_time() < 2 * get_review_interval()) return false;
  // After an outage of all links, they return one after another.
  return preferred.is_responsive(now) &&
         now - std::max(no_supply_time_, preferred.get_recovery_time()) > limit_to_margin(get_failure_timeout(), 7);
}

// The first standby of a gateway has the feed nearby. A sibling or a third region would fetch a second copy across an
// ocean, which takes more evidence than a lag that repair rounds may explain, or no time to wait for it.
bool FeedPuller::needs_wide_search(Instant now) const {
  const LinkReceiver& primary = *get_primary_link();
  const Duration timeout = get_failure_timeout();
  const bool is_choked = monitor_.get_choked_time() > timeout && !is_stalled(now) &&
                         now - std::max(primary.get_recovery_time(), no_supply_time_) > 2 * timeout;
  const bool is_urgent =
      monitor_.get_margin() > 0s && monitor_.get_margin() < 3 * timeout && feed_.get_parameters().delay > kShortSlack;
  return monitor_.get_severity() >= kWideSearchSeverity || primary.get_condition() == LinkCondition::kDegraded ||
         is_choked || is_urgent;
}

void FeedPuller::widen_standbys(Instant now) {
  const std::span<const Candidate> candidates = ranking_.get_candidates();
  // After the delay has passed, the feed is probably off the air, and is watched at little cost.
  const bool is_off_air = now - monitor_.get_progress_time() > 2 * feed_.get_parameters().delay;
  const bool is_narrow_search = is_off_air || (policy_.has_siblings && !needs_wide_search(now));
  size_t target_count =
      is_narrow_search ? 1 : std::min(kMaxStandbys, static_cast<size_t>(4 * monitor_.get_severity()) - 2);
  const std::vector<const LinkReceiver*> pinned_links = pin_standbys(now);
  target_count = std::max(target_count, pinned_links.size() + 1);
  if (candidates.size() > sources_.size() && count_sources(PullMode::kStandby) >= target_count) {
    drop_sources(now, [&](const Source& source) {
      return source.mode == PullMode::kStandby && source.ahead_since == kNever &&
             std::ranges::count(pinned_links, source.link) == 0 &&
             now - source.since > 2 * (get_failure_timeout() + source.link->get_round_trip());
    });
  }
  // The fault may be in the paths from one region, so a wide search first covers every region.
  for (const Candidate& candidate : candidates) {
    if (is_narrow_search || count_sources(PullMode::kStandby) >= target_count) break;
    if (!has_source_in_region(candidate.link, PullMode::kLive) &&
        !has_source_in_region(candidate.link, PullMode::kStandby))
      add_standby(now, *candidate.link);
  }
  for (size_t step = 0; step < candidates.size() && count_sources(PullMode::kStandby) < target_count; ++step)
    add_standby(now, *candidates[next_standby_index_++ % candidates.size()].link);
}

// In a gap, the publisher may return at any ingest, which link state does not show. Returns the upstreams that
// therefore stay on standby while the others take turns.
std::vector<const LinkReceiver*> FeedPuller::pin_standbys(Instant now) {
  std::vector<const LinkReceiver*> links;
  if (monitor_.get_margin() > 0s) return links;
  for (const Candidate& candidate : ranking_.get_candidates()) {
    if (!candidate.is_near_venue || candidate.link == get_primary_link()) continue;
    if (!ranking_.get_rank(now, candidate.link).has_supply()) continue;
    add_standby(now, *candidate.link);
    links.push_back(candidate.link);
  }
  return links;
}

void FeedPuller::add_standby(Instant now, LinkReceiver& link) {
  const Rank rank = ranking_.get_rank(now, &link);
  if (!is_pulling_from(&link) && !rank.is_down && !rank.lacks_route && may_add_load(now, link))
    set_mode(now, link, PullMode::kStandby);
}

// True while there is reason to expect that `source` will end the lag without `standby`.
bool FeedPuller::is_promising(Instant now, const Source& source, const Source& standby) const {
  const LinkReceiver& link = *source.link;
  const Rank rank = ranking_.get_rank(now, &link);
  if (rank.is_down) return false;
  const bool has_packets = source.ahead_since != kNever;
  // A sibling on a better route has the same choice as this gateway, and one copy for the region is enough.
  const bool is_better_sibling =
      is_sibling(link, *standby.link) && !rank.lacks_route && rank.index < ranking_.get_rank(now, standby.link).index;
  if (is_better_sibling && !has_packets &&
      now - standby.ahead_since < get_trial_timeout(*standby.link) + get_review_interval())
    return true;
  if (source.mode != PullMode::kLive) return false;
  const Instant start = std::max({source.since, link.get_recovery_time(), has_packets ? source.ahead_since : kLongAgo});
  // A link that keeps failing and recovering gets no new trial each time.
  const Duration timeout = get_trial_timeout(link);
  if (now < std::min(start + timeout, std::max(source.since, standby.ahead_since) + 2 * timeout)) return true;
  // A queue on both links is on this node's side, where duplicates would only lengthen it. A standby's estimate lags,
  // so on a shared access link the live source's counts, once it has had the time for a repair round.
  const bool is_filling_link =
      now < start + 2 * link.get_round_trip() || (monitor_.is_keeping_up() && link.get_queue_delay() > kMinQueueDelay);
  const bool shares_queue = std::min(link.get_queue_delay(), standby.link->get_queue_delay()) > kMinQueueDelay ||
                            (policy_.has_access_link && is_filling_link);
  if (shares_queue && has_packets && now - monitor_.get_flow_time() < get_failure_timeout() / 2) return true;
  // At the feed's rate it will catch up.
  const bool is_no_worse = link.get_condition() == LinkCondition::kGood || ranking_.is_penalized(now, standby.link);
  // An upstream that does not hear the reports sends fresh packets at that rate too, but repairs nothing.
  const bool is_repairing =
      now - std::max(start, monitor_.get_progress_time()) <= std::max(2 * timeout, monitor_.get_margin() / 2);
  return has_packets && is_no_worse && is_repairing && monitor_.is_keeping_up();
}

// An upstream that takes the feed from this node is never ahead, so a promotion cannot form a loop.
void FeedPuller::promote_standby(Instant now) {
  const auto get_merit = [&](const Source& source) {
    // Its packets say more than its route. One that lacks the oldest missing packet may have only a few others.
    Rank rank = ranking_.get_rank(now, source.link);
    rank.lacks_route = rank.is_requester = false;
    return std::tuple(!has_more_margin(*source.link), has_source_in_region(source.link, PullMode::kLive), rank);
  };
  const Source* best = nullptr;
  for (const Source& source : sources_) {
    const bool is_eligible =
        source.mode == PullMode::kStandby && source.ahead_since != kNever && may_add_load(now, *source.link);
    if (is_eligible && (best == nullptr || get_merit(source) < get_merit(*best))) best = &source;
  }
  if (best == nullptr || std::any_of(sources_.begin(), sources_.end(),
                                     [&](const Source& source) { return is_promising(now, source, *best); }))
    return;
  is_primary_suspect_ = true;
  set_mode(now, *best->link, PullMode::kLive);
}

void FeedPuller::choose_among_live_sources(Instant now) {
  const LinkReceiver* primary = get_primary_link();
  const auto count_packets = [&](const Source& source) {
    return source.link->count_new_packets(feed_) - source.window_start_count;
  };
  Duration window{};
  uint64_t total_count = 0;
  bool is_alternative_silent = true;
  for (const Source& source : sources_) {
    if (source.mode != PullMode::kLive) continue;
    window =
        std::max(window, std::min(source.link->get_round_trip(), get_failure_timeout()) + 2 * get_review_interval());
    total_count += count_packets(source);
    is_alternative_silent &= source.link == primary || !source.link->is_responsive(now);
  }
  if (now - window_start_ < window) return;

  const auto get_merit = [&](const Source& source) {
    const bool is_useful =
        static_cast<double>(count_packets(source)) >= kUsefulShare * static_cast<double>(total_count);
    const Rank rank = ranking_.get_rank(now, source.link);
    return std::tuple(source.mode != PullMode::kLive, !is_useful,
                      total_count == 0 && !rank.has_supply() && source.link != primary, rank.is_down,
                      is_primary_suspect_ && source.link == primary, rank);
  };
  const Source& best =
      *std::min_element(sources_.begin(), sources_.end(),
                        [&](const Source& left, const Source& right) { return get_merit(left) < get_merit(right); });
  // A source without supply may only have had a few packets that this node lacked.
  const bool is_conclusive = total_count > 0 && ranking_.get_rank(now, best.link).has_supply() &&
                             !(is_alternative_silent && monitor_.is_falling());
  if (!is_conclusive && ++window_count_ < kMaxWindows) return start_window(now);
  // Without a penalty, the feed would return at once. A short delay leaves no time to find that out a second time.
  const bool deserves_penalty = is_primary_suspect_ || feed_.get_parameters().delay <= kLongDelay;
  if (deserves_penalty && best.link != primary && total_count > 0) ranking_.penalize(now, primary);
  for (const Source& source : sources_) {
    // The next promotion tries another.
    const bool has_failed = source.mode == PullMode::kLive && source.ahead_since != kNever && monitor_.is_falling();
    if (has_failed && &source != &best && source.link != primary) ranking_.penalize(now, source.link);
  }
  keep_only(now, *best.link);
}

// Returns a sibling that fetches its own copy of the feed over the same full paths. Neither copy would catch up.
LinkReceiver* FeedPuller::find_competing_sibling(Instant now) const {
  const LinkReceiver& primary = *get_primary_link();
  if (!primary.is_narrow() || primary.get_condition() != LinkCondition::kDegraded || !monitor_.is_falling())
    return nullptr;
  for (const Source& source : sources_) {
    LinkReceiver& link = *source.link;
    const Rank rank = ranking_.get_rank(now, &link);
    const bool is_usable = rank == Rank{.index = rank.index} && link.get_condition() == LinkCondition::kGood;
    const bool keeps_pace =
        now - source.since > get_failure_timeout() * 3 / 2 &&
        link.find_upstream_missing_slot(feed_).value_or(kLongAgo) > monitor_.get_missing_slot() - get_failure_timeout();
    if (is_sibling(link, primary) && is_usable && keeps_pace) return &link;
  }
  return nullptr;
}

void FeedPuller::move_to_preferred(Instant now, LinkReceiver& preferred) {
  const LinkReceiver& primary = *get_primary_link();
  // No standby of a feed that is off the air ever becomes complete.
  if (ranking_.is_draining_idle(now, &primary) && preferred.get_condition() != LinkCondition::kDraining &&
      !ranking_.get_rank(now, &preferred).lacks_route)
    return keep_only(now, preferred);
  const bool is_lagging = monitor_.get_severity() >= 1;
  if (std::exchange(last_preferred_, &preferred) != &preferred) move_pending_since_ = kNever;
  const bool is_possible = &preferred != &primary && !ranking_.get_rank(now, &preferred).is_requester;
  move_pending_since_ = is_possible ? std::min(move_pending_since_, now) : kNever;
  // A feed that lags has no margin for an untried link, unless the current one is known to be worse.
  const bool is_better =
      primary.get_condition() == LinkCondition::kDegraded && preferred.get_condition() == LinkCondition::kGood;
  const bool is_due = primary.get_condition() == LinkCondition::kDraining ||
                      (is_lagging ? is_better : now - move_pending_since_ >= kMoveDelay);
  const bool is_moving = is_possible && is_due;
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
  // One that has received nothing yet reports the slot that it was asked for.
  const Instant first_slot = std::ranges::find(sources_, &preferred, &Source::link)->first_slot;
  const Instant required_slot = std::max(own_slot - get_failure_timeout() / (is_lagging ? 4 : 1),
                                         std::max(now, first_slot) + get_review_interval());
  const bool is_complete = preferred.find_upstream_missing_slot(feed_).value_or(kLongAgo) > required_slot;
  const bool is_near =
      preferred.get_round_trip() < std::max(2 * primary.get_round_trip(), feed_.get_parameters().delay / 6);
  if (is_complete && is_near && waiting_time > 2 * get_review_interval() + preferred.get_round_trip()) {
    keep_only(now, preferred);
  } else if (waiting_time > kMoveTimeout && !is_lagging) {
    ranking_.penalize(now, &preferred);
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
  source->first_slot = feed_.get_first_missing_slot(now);
  link.set_pull(now, feed_, mode);
  if (mode != PullMode::kLive) return now;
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
  window_count_ = 0;
  is_primary_suspect_ = false;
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

void FeedPuller::replace_failed_primary(Instant now, LinkReceiver& link) {
  if (feed_.get_parameters().delay <= kLongDelay) ranking_.penalize(now, get_primary_link());
  keep_only(now, link);
}

void FeedPuller::forget_link(const LinkReceiver* link) {
  std::erase_if(sources_, [&](const Source& source) { return source.link == link; });
  std::stable_partition(sources_.begin(), sources_.end(),
                        [](const Source& source) { return source.mode == PullMode::kLive; });
  ranking_.forget_link(link);
}

void FeedPuller::renew_pulls() {
  for (const Source& source : sources_) source.link->renew_pulls();
}

bool FeedPuller::has_undelivered_packets() const {
  return std::ranges::any_of(
      sources_, [](const Source& source) { return source.mode == PullMode::kLive && source.ahead_since != kNever; });
}

bool FeedPuller::is_pulling_from(const LinkReceiver* link) const {
  return std::any_of(sources_.begin(), sources_.end(), [&](const Source& source) { return source.link == link; });
}

}  // namespace feedrelay
