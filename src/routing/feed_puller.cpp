#include "routing/feed_puller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "link/timing.h"

namespace feedrelay {
namespace {

// A better upstream must stay better for this long before the feed moves to it.
constexpr Duration kMoveDelay = 400ms;
constexpr Duration kMoveTimeout = 1500ms;
constexpr Duration kSaturationMemory = 1s;

}  // namespace

Duration FeedPuller::get_update_interval() const {
  const bool is_calm = sources_.get_all().size() == 1 && monitor_.get_severity() < 0.5 && move_pending_since_ == kNever;
  const Duration interval =
      sources_.get_review_interval() * (is_calm && feed_.get_parameters().delay > kLongDelay ? 2 : 1);
  return std::max(sources_.limit_to_margin(interval, 16), sources_.get_review_interval() / 2);
}

void FeedPuller::update(Instant now, std::span<const Candidate> candidates, bool is_worker_saturated) {
  ranking_.set_candidates(candidates);
  monitor_.update(now, feed_);
  LinkReceiver* preferred = ranking_.find_preferred(now);
  if (spdlog::should_log(spdlog::level::trace)) sources_.log_state(now);
  sources_.review_sources(now, preferred);
  if (preferred == nullptr) return;
  if (sources_.count_sources(PullMode::kLive) == 0) {
    if (ranking_.get_rank(now, preferred).lacks_route) return;
    keep_only(now, *preferred);
  }

  if (sources_.get_policy().has_siblings && (is_primary_blocked(now) || is_primary_choked(now))) monitor_.set_falling();
  if (needs_failover(now, *preferred)) sources_.set_mode(now, choose_failover_link(now, *preferred), PullMode::kLive);
  if (is_worker_saturated) saturation_time_ = now;
  if (now - saturation_time_ < kSaturationMemory) {
    // The lag is probably this node's own. Standbys would make other nodes fetch the feed too, and many from this one.
    sources_.drop_sources(
        now, [&](const Source& source) { return source.mode == PullMode::kStandby && source.link != preferred; });
  } else if (monitor_.is_falling()) {
    search_.widen_standbys(now);
    trial_.promote_standby(now);
  }
  if (sources_.count_sources(PullMode::kLive) > 1) {
    if (LinkReceiver* best = trial_.choose_live_source(now)) keep_only(now, *best);
  } else if (LinkReceiver* sibling = find_competing_sibling(now)) {
    keep_only(now, *sibling);
  } else {
    move_to_preferred(now, *preferred);
  }
}

// An upstream in the failed one's region may share its paths. A standby elsewhere that has the packets is a safer
// choice.
LinkReceiver& FeedPuller::choose_failover_link(Instant now, LinkReceiver& preferred) const {
  if (!sources_.get_policy().has_siblings || !sources_.has_source_in_region(&preferred, PullMode::kLive) ||
      sources_.has_more_margin(preferred))
    return preferred;
  const auto standby = std::ranges::find_if(sources_.get_all(), [&](const Source& source) {
    return source.mode == PullMode::kStandby && source.ahead_since != kNever &&
           sources_.has_more_margin(*source.link) && ranking_.get_rank(now, source.link).has_supply();
  });
  return standby != sources_.get_all().end() ? *standby->link : preferred;
}

// The primary has the missing packets and says so, but hardly any media arrives. Neither loss nor a stall explains
// that.
bool FeedPuller::is_primary_blocked(Instant now) const {
  const Source& primary = sources_.get_all().front();
  return now - std::max({primary.ahead_since, monitor_.get_progress_time(), monitor_.get_flow_time()}) >
             primary.link->get_round_trip() + sources_.get_failure_timeout() / 2 &&
         primary.link->is_responsive(now);
}

// The primary has the missing packets, and its link stays far below the feed's rate. Narrow paths do so to some feeds
// whenever others catch up.
bool FeedPuller::is_primary_choked(Instant now) const {
  const Source& primary = sources_.get_all().front();
  const Duration timeout = sources_.get_failure_timeout();
  const Instant recovery_time = std::max(primary.link->get_recovery_time(), sources_.get_no_supply_time());
  return std::min(monitor_.get_choked_time(), now - recovery_time) > timeout * 3 / 2 &&
         now - primary.ahead_since > timeout && !primary.link->is_narrow();
}

// True if the live sources are known to have failed, and `preferred` is known not to share their fault.
bool FeedPuller::needs_failover(Instant now, const LinkReceiver& preferred) const {
  for (const Source& source : sources_.get_all()) {
    if (source.mode != PullMode::kLive) continue;
    if (source.link == &preferred) return false;
    const Rank rank = ranking_.get_rank(now, source.link);
    const bool is_dry = !rank.has_supply() && (sources_.is_stalled(now) || source.link->count_new_packets(feed_) == 0);
    const bool has_failed = rank.is_down || (rank.has_small_mtu && !preferred.has_small_mtu());
    if (!has_failed && !(is_dry && sources_.may_add_load(now, preferred))) return false;
  }
  // A sibling's paths may have failed together with this node's, and its link state is about to say so.
  const LinkReceiver& primary = *sources_.get_primary_link();
  if (sources_.is_sibling(preferred, primary) && now - primary.get_failure_time() < 2 * sources_.get_review_interval())
    return false;
  // After an outage of all links, they return one after another.
  return preferred.is_responsive(now) && now - std::max(sources_.get_no_supply_time(), preferred.get_recovery_time()) >
                                             sources_.limit_to_margin(sources_.get_failure_timeout(), 7);
}

// Returns a sibling that fetches its own copy of the feed over the same full paths. Neither copy would catch up.
LinkReceiver* FeedPuller::find_competing_sibling(Instant now) const {
  const LinkReceiver& primary = *sources_.get_primary_link();
  if (!primary.is_narrow() || primary.get_condition() != LinkCondition::kDegraded || !monitor_.is_falling())
    return nullptr;
  for (const Source& source : sources_.get_all()) {
    LinkReceiver& link = *source.link;
    const Rank rank = ranking_.get_rank(now, &link);
    const bool is_usable = rank == Rank{.index = rank.index} && link.get_condition() == LinkCondition::kGood;
    const bool keeps_pace = now - source.since > sources_.get_failure_timeout() * 3 / 2 &&
                            link.find_upstream_missing_slot(feed_).value_or(kLongAgo) >
                                monitor_.get_missing_slot() - sources_.get_failure_timeout();
    if (sources_.is_sibling(link, primary) && is_usable && keeps_pace) return &link;
  }
  return nullptr;
}

void FeedPuller::move_to_preferred(Instant now, LinkReceiver& preferred) {
  const LinkReceiver& primary = *sources_.get_primary_link();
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
  // Narrow paths are degraded while they catch up. A detour would only overload the paths of another region.
  const bool lacks_room = primary.is_narrow() && primary.get_condition() == LinkCondition::kDegraded &&
                          preferred.is_narrow() && !ranking_.is_same_region(&primary, &preferred) &&
                          !sources_.may_add_load(now, preferred);
  const bool is_moving = is_possible && is_due && !lacks_room;
  if (!is_lagging) {
    search_.reset();
    sources_.drop_sources(now, [&](const Source& source) {
      return source.mode == PullMode::kStandby && !(is_moving && source.link == &preferred);
    });
  }
  if (!is_moving) return;
  const Duration waiting_time = now - sources_.set_mode(now, preferred, PullMode::kStandby);

  // The standby is ready when it is about as complete as this node, and near enough to repair in time.
  const Instant own_slot =
      std::min(monitor_.get_missing_slot(), primary.find_upstream_missing_slot(feed_).value_or(kNever));
  // One that has received nothing yet reports the slot that it was asked for.
  const Instant first_slot = std::ranges::find(sources_.get_all(), &preferred, &Source::link)->first_slot;
  const Instant required_slot = std::max(own_slot - sources_.get_failure_timeout() / (is_lagging ? 4 : 1),
                                         std::max(now, first_slot) + sources_.get_review_interval());
  const bool is_complete = preferred.find_upstream_missing_slot(feed_).value_or(kLongAgo) > required_slot;
  const bool is_near =
      preferred.get_round_trip() < std::max(2 * primary.get_round_trip(), feed_.get_parameters().delay / 6);
  if (is_complete && is_near && waiting_time > 2 * sources_.get_review_interval() + preferred.get_round_trip()) {
    keep_only(now, preferred);
  } else if (waiting_time > kMoveTimeout && !is_lagging) {
    ranking_.penalize(now, &preferred);
  }
}

void FeedPuller::stop(Instant now) {
  sources_.drop_sources(now, [](const Source& /*source*/) { return true; });
  monitor_.reset();
}

void FeedPuller::replace_failed_primary(Instant now, LinkReceiver& link) {
  if (feed_.get_parameters().delay <= kLongDelay) ranking_.penalize(now, sources_.get_primary_link());
  keep_only(now, link);
}

void FeedPuller::renew_pulls() {
  for (const Source& source : sources_.get_all()) source.link->renew_pulls();
}

bool FeedPuller::has_undelivered_packets() const {
  return std::ranges::any_of(sources_.get_all(), [](const Source& source) {
    return source.mode == PullMode::kLive && source.ahead_since != kNever;
  });
}

void FeedPuller::keep_only(Instant now, LinkReceiver& link) {
  sources_.keep_only(now, link);
  trial_.reset();
  move_pending_since_ = kNever;
}

}  // namespace feedrelay
