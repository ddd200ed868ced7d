#include "routing/source_trial.h"

#include <algorithm>

#include "link/timing.h"

namespace feedrelay {
namespace {

// A source that delivers less than this share of the new packets is not needed.
constexpr double kUsefulShare = 0.15;
// How long several sources stay live while none of them delivers.
constexpr int kMaxWindows = 3;
constexpr Duration kMinQueueDelay = 15ms;

}  // namespace

// The time that an upstream gets to show that it delivers.
Duration SourceTrial::get_trial_timeout(const LinkReceiver& link) const {
  return sources_.limit_to_margin(
      std::min(link.get_round_trip(), sources_.get_failure_timeout()) + sources_.get_review_interval(), 4);
}

// True while there is reason to expect that `source` will end the lag without `standby`.
bool SourceTrial::is_promising(Instant now, const Source& source, const Source& standby) const {
  const LinkReceiver& link = *source.link;
  const Rank rank = ranking_.get_rank(now, &link);
  if (rank.is_down) return false;
  const bool has_packets = source.ahead_since != kNever;
  // A sibling on a better route has the same choice as this gateway, and one copy for the region is enough.
  const bool is_better_sibling = sources_.is_sibling(link, *standby.link) && !rank.lacks_route &&
                                 rank.index < ranking_.get_rank(now, standby.link).index;
  if (is_better_sibling && !has_packets &&
      now - standby.ahead_since < get_trial_timeout(*standby.link) + sources_.get_review_interval())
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
                            (sources_.get_policy().has_access_link && is_filling_link);
  if (shares_queue && has_packets && now - monitor_.get_flow_time() < sources_.get_failure_timeout() / 2) return true;
  // At the feed's rate it will catch up.
  const bool is_no_worse = link.get_condition() == LinkCondition::kGood || ranking_.is_penalized(now, standby.link);
  // An upstream that does not hear the reports sends fresh packets at that rate too, but repairs nothing.
  const bool is_repairing =
      now - std::max(start, monitor_.get_progress_time()) <= std::max(2 * timeout, monitor_.get_margin() / 2);
  return has_packets && is_no_worse && is_repairing && monitor_.is_keeping_up();
}

// An upstream that takes the feed from this node is never ahead, so a promotion cannot form a loop.
void SourceTrial::promote_standby(Instant now) {
  const auto get_merit = [&](const Source& source) {
    // Its packets say more than its route. One that lacks the oldest missing packet may have only a few others.
    Rank rank = ranking_.get_rank(now, source.link);
    rank.lacks_route = rank.is_requester = false;
    return std::tuple(!sources_.has_more_margin(*source.link),
                      sources_.has_source_in_region(source.link, PullMode::kLive), rank);
  };
  const Source* best = nullptr;
  for (const Source& source : sources_.get_all()) {
    const bool is_eligible =
        source.mode == PullMode::kStandby && source.ahead_since != kNever && sources_.may_add_load(now, *source.link);
    if (is_eligible && (best == nullptr || get_merit(source) < get_merit(*best))) best = &source;
  }
  if (best == nullptr || std::any_of(sources_.get_all().begin(), sources_.get_all().end(),
                                     [&](const Source& source) { return is_promising(now, source, *best); }))
    return;
  is_primary_suspect_ = true;
  sources_.set_mode(now, *best->link, PullMode::kLive);
}

LinkReceiver* SourceTrial::choose_live_source(Instant now) {
  const LinkReceiver* primary = sources_.get_primary_link();
  const auto count_packets = [&](const Source& source) {
    return source.link->count_new_packets(feed_) - source.window_start_count;
  };
  Duration window{};
  uint64_t total_count = 0;
  bool is_alternative_silent = true;
  for (const Source& source : sources_.get_all()) {
    if (source.mode != PullMode::kLive) continue;
    window = std::max(window, std::min(source.link->get_round_trip(), sources_.get_failure_timeout()) +
                                  2 * sources_.get_review_interval());
    total_count += count_packets(source);
    is_alternative_silent &= source.link == primary || !source.link->is_responsive(now);
  }
  if (now - sources_.get_window_start() < window) return nullptr;

  const auto get_merit = [&](const Source& source) {
    const bool is_useful =
        static_cast<double>(count_packets(source)) >= kUsefulShare * static_cast<double>(total_count);
    const Rank rank = ranking_.get_rank(now, source.link);
    return std::tuple(source.mode != PullMode::kLive, !is_useful,
                      total_count == 0 && !rank.has_supply() && source.link != primary, rank.is_down,
                      is_primary_suspect_ && source.link == primary, rank);
  };
  const Source& best =
      *std::min_element(sources_.get_all().begin(), sources_.get_all().end(),
                        [&](const Source& left, const Source& right) { return get_merit(left) < get_merit(right); });
  // A source without supply may only have had a few packets that this node lacked.
  const bool is_conclusive = total_count > 0 && ranking_.get_rank(now, best.link).has_supply() &&
                             !(is_alternative_silent && monitor_.is_falling());
  if (!is_conclusive && ++window_count_ < kMaxWindows) {
    sources_.start_window(now);
    return nullptr;
  }
  // Without a penalty, the feed would return at once. A short delay leaves no time to find that out a second time.
  const bool deserves_penalty = is_primary_suspect_ || feed_.get_parameters().delay <= kLongDelay;
  if (deserves_penalty && best.link != primary && total_count > 0) ranking_.penalize(now, primary);
  for (const Source& source : sources_.get_all()) {
    // The next promotion tries another.
    const bool has_failed = source.mode == PullMode::kLive && source.ahead_since != kNever && monitor_.is_falling();
    if (has_failed && &source != &best && source.link != primary) ranking_.penalize(now, source.link);
  }
  return best.link;
}

void SourceTrial::reset() {
  window_count_ = 0;
  is_primary_suspect_ = false;
}

}  // namespace feedrelay
