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
constexpr Duration kSaturationMemory = 1s;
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

void FeedPuller::update(Instant now, std::span<const Candidate> candidates, bool is_worker_saturated) {
  candidates_ = candidates;
  monitor_.update(now, feed_);
  drop_sources(now, [&](const Source& source) {
    return source.link != get_primary_link() && now - source.link->get_failure_time() > get_review_interval();
  });
  LinkReceiver* preferred = find_preferred(now);
  if (preferred == nullptr) return;
  if (is_in_loop(now)) drop_sources(now, [](const Source& /*source*/) { return true; });
  if (count_sources(PullMode::kLive) == 0) {
    if (get_rank(now, preferred).lacks_route) return;
    keep_only(now, *preferred);
  }
  for (Source& source : sources_)
    source.ahead_since = is_ahead(now, *source.link) ? std::min(source.ahead_since, now) : kNever;

  fail_over(now, *preferred);
  if (is_worker_saturated && feed_.get_parameters().delay <= kLongDelay) saturation_time_ = now;
  if (now - saturation_time_ < kSaturationMemory) {
    // The lag is probably this node's own. Standbys would make other nodes fetch the feed too, and many from this one.
    drop_sources(now,
                 [&](const Source& source) { return source.mode == PullMode::kStandby && source.link != preferred; });
  } else if (monitor_.is_falling()) {
    widen_standbys(now);
    promote_standby(now);
  }
  if (count_sources(PullMode::kLive) > 1) {
    choose_among_live_sources(now);
  } else {
    move_to_preferred(now, *preferred);
  }
}

FeedPuller::Rank FeedPuller::get_rank(Instant now, const LinkReceiver* link) const {
  const auto candidate =
      std::find_if(candidates_.begin(), candidates_.end(), [&](const Candidate& held) { return held.link == link; });
  const std::vector<NodeKey>& requesters = feed_.requesters;
  return {.is_down = !link->is_healthy(now),
          .lacks_route = candidate == candidates_.end() || !candidate->has_route,
          .is_requester = !requesters.empty() &&
                          std::count(requesters.begin(), requesters.end(), make_node_key(link->get_peer_name())) > 0,
          .has_small_mtu = link->has_small_mtu(),
          .is_draining = link->get_condition() == LinkCondition::kDraining,
          .is_penalized = is_penalized(now, link),
          .index = static_cast<size_t>(candidate - candidates_.begin())};
}

LinkReceiver* FeedPuller::find_preferred(Instant now) const {
  LinkReceiver* best = nullptr;
  Rank best_rank;
  for (const Candidate& candidate : candidates_) {
    const Rank rank = get_rank(now, candidate.link);
    if (rank.is_down || (best != nullptr && best_rank < rank)) continue;
    best = candidate.link;
    best_rank = rank;
    if (rank == Rank{.index = rank.index}) break;
  }
  return best;
}

// Gateways that start to pull at the same time can choose each other on stale link state.
bool FeedPuller::is_in_loop(Instant now) const {
  if (feed_.requesters.empty() || count_sources(PullMode::kLive) != 1) return false;
  const Rank rank = get_rank(now, get_primary_link());
  return rank.is_requester && rank.lacks_route && !rank.is_down &&
         now - monitor_.get_arrival_time() > get_failure_timeout();
}

// An upstream that takes the feed from this node is never ahead, so promotions cannot form a loop.
bool FeedPuller::is_ahead(Instant now, const LinkReceiver& link) const {
  const Instant missing_slot = link.find_upstream_missing_slot(feed_).value_or(kLongAgo);
  return link.is_healthy(now) &&
         (link.has_news(feed_) || missing_slot > monitor_.get_missing_slot() + get_failure_timeout() / 2);
}

size_t FeedPuller::count_sources(PullMode mode) const {
  return static_cast<size_t>(
      std::count_if(sources_.begin(), sources_.end(), [&](const Source& source) { return source.mode == mode; }));
}

// Skips the standby step if the live sources are known to have failed, and `preferred` is known not to share the fault.
void FeedPuller::fail_over(Instant now, LinkReceiver& preferred) {
  const Duration stall_time = now - monitor_.get_arrival_time();
  for (const Source& source : sources_) {
    if (source.mode != PullMode::kLive) continue;
    const Rank rank = get_rank(now, source.link);
    const bool is_stalled = stall_time > get_failure_timeout() || source.link->count_new_packets(feed_) == 0;
    if (source.link == &preferred || (!rank.is_down && (rank.has_supply() || !is_stalled))) return;
  }
  // A sibling's paths may have failed together with this node's, and its link state is about to say so.
  const LinkReceiver& primary = *get_primary_link();
  if (is_much_nearer(preferred, primary) && now - primary.get_failure_time() < 2 * get_review_interval()) return;
  if (primary.is_healthy(now) && !may_add_load(now, preferred)) return;
  if (get_rank(now, &preferred).has_supply() && preferred.is_responsive(now) &&
      preferred.get_recovery_time() <= monitor_.get_arrival_time())
    set_mode(now, preferred, PullMode::kLive);
}

bool FeedPuller::is_much_nearer(const LinkReceiver& link, const LinkReceiver& other) const {
  return policy_.defers_to_upstream && link.get_round_trip() < other.get_round_trip() / 8;
}

// Narrow paths take seconds to catch up after an outage. A second copy of a feed on them would only prolong that, so it
// is justified only if the first has stopped altogether.
// A sibling would have to fetch the feed over the same paths as the primary.
bool FeedPuller::may_add_load(Instant now, const LinkReceiver& link) const {
  const LinkReceiver& narrow_link = link.is_narrow() ? link : *get_primary_link();
  return !narrow_link.is_narrow() ||
         now - std::max(monitor_.get_packet_time(), narrow_link.get_recovery_time()) > 2 * get_failure_timeout();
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
    const Rank rank = get_rank(now, link);
    if (!is_pulling_from(link) && !rank.is_down && !rank.lacks_route && may_add_load(now, *link))
      set_mode(now, *link, PullMode::kStandby);
  }
}

// True while there is reason to expect that a live source will end the lag.
bool FeedPuller::is_promising(Instant now, const Source& source) const {
  const LinkReceiver& link = *source.link;
  if (!link.is_healthy(now)) return false;
  const bool has_packets = source.ahead_since != kNever;
  // It needs a round trip after it was added, or got the packets.
  const Instant start = std::max({source.since, link.get_recovery_time(), has_packets ? source.ahead_since : kLongAgo});
  if (now - start < std::min(link.get_round_trip(), get_failure_timeout()) + get_review_interval()) return true;
  // At the feed's rate it will catch up. If this node's own link is the bottleneck, duplicates would prevent that.
  if (has_packets) return link.get_condition() == LinkCondition::kGood && monitor_.is_keeping_up();
  // A source that lags itself, but still gets packets, is the one to look for a better route.
  return policy_.defers_to_upstream && now - monitor_.get_packet_time() < get_failure_timeout() / 2 &&
         link.is_responsive(now) && monitor_.get_severity() < kSecondHandSeverity;
}

void FeedPuller::promote_standby(Instant now) {
  const Source* best = nullptr;
  const auto get_merit = [&](const Source& source) {
    Rank rank = get_rank(now, source.link);
    rank.lacks_route = rank.is_requester = false;
    return rank;
  };
  for (const Source& source : sources_) {
    if (source.mode == PullMode::kLive) {
      if (is_promising(now, source)) return;
    } else if (source.ahead_since != kNever && (!source.link->is_narrow() || may_add_load(now, *source.link)) &&
               (best == nullptr || get_merit(source) < get_merit(*best))) {
      best = &source;
    }
  }
  // An upstream that has just failed to deliver is no better than one that is delivering.
  const bool is_flowing = now - monitor_.get_packet_time() < get_failure_timeout() / 2;
  if (best == nullptr || (is_flowing && sources_.front().ahead_since != kNever && is_penalized(now, best->link)))
    return;
  // A sibling on a better route has the same choice, and one copy for the region is enough.
  const auto is_better_sibling = [&](const Source& source) {
    const Rank rank = get_rank(now, source.link);
    return is_much_nearer(*source.link, *best->link) && source.link->is_responsive(now) && !rank.lacks_route &&
           rank.index < get_merit(*best).index && source.ahead_since == kNever;
  };
  if (now - best->ahead_since < best->link->get_round_trip() + 2 * get_review_interval() &&
      std::any_of(sources_.begin(), sources_.end(), is_better_sibling))
    return;
  has_promoted_ = true;
  set_mode(now, *best->link, PullMode::kLive);
}

void FeedPuller::choose_among_live_sources(Instant now) {
  Duration window{};
  uint64_t total_count = 0;
  const auto count_packets = [&](const Source& source) {
    return source.link->count_new_packets(feed_) - source.window_start_count;
  };
  for (Source& source : sources_) {
    if (source.mode != PullMode::kLive) continue;
    window =
        std::max(window, std::min(source.link->get_round_trip(), get_failure_timeout()) + 2 * get_review_interval());
    total_count += count_packets(source);
    if (source.since < window_start_ && window_start_ == now)
      source.is_blamed |=
          !policy_.defers_to_upstream || source.ahead_since != kNever || !source.link->is_responsive(now);
  }
  if (now - window_start_ < window) return;
  const LinkReceiver* primary = get_primary_link();
  const auto get_merit = [&](const Source& source) {
    const bool is_useful =
        static_cast<double>(count_packets(source)) >= kUsefulShare * static_cast<double>(total_count);
    const Rank rank = get_rank(now, source.link);
    return std::tuple(source.mode != PullMode::kLive, !is_useful,
                      total_count == 0 && !rank.has_supply() && source.link != primary, rank.is_down,
                      has_promoted_ && source.link == primary, rank);
  };
  const Source& best =
      *std::min_element(sources_.begin(), sources_.end(),
                        [&](const Source& left, const Source& right) { return get_merit(left) < get_merit(right); });
  // Without packets there is no evidence. A source without supply may only have had a few that this node lacked.
  if ((total_count == 0 || !get_rank(now, best.link).has_supply()) && ++window_count_ < kMaxWindows)
    return start_window(now);
  // Without a penalty, the feed would return to the preferred upstream at once.
  for (const Source& source : sources_) {
    if (has_promoted_ && source.is_blamed && source.link != best.link && total_count > 0) penalize(now, source.link);
  }
  keep_only(now, *best.link);
}

void FeedPuller::move_to_preferred(Instant now, LinkReceiver& preferred) {
  const LinkReceiver& primary = *get_primary_link();
  const bool is_lagging = monitor_.get_severity() >= 1;
  if (std::exchange(last_preferred_, &preferred) != &preferred) move_pending_since_ = kNever;
  move_pending_since_ = &preferred == &primary ? kNever : std::min(move_pending_since_, now);
  // A feed that lags has no margin for an untried link. But a gateway that went across the ocean beside its sibling may
  // be what fills the paths.
  const bool is_better =
      primary.get_condition() == LinkCondition::kDegraded && preferred.get_condition() == LinkCondition::kGood;
  const bool is_urgent =
      primary.get_condition() == LinkCondition::kDraining || (is_lagging && is_much_nearer(preferred, primary));
  const bool is_moving =
      !get_rank(now, &preferred).is_requester &&
      (is_urgent ? &preferred != &primary : (!is_lagging || is_better) && now - move_pending_since_ >= kMoveDelay);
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
  sources_.front().is_blamed = false;
  window_count_ = 0;
  has_promoted_ = false;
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
