#include "transport/feed_puller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "transport/timing.h"

namespace feedrelay {
namespace {

// Longer than a repair round across an ocean, which stalls a feed in the ordinary course.
constexpr Duration kMinStallTimeout = 250ms;
constexpr Duration kMaxBudget = 2500ms;
// A better upstream must stay better for this long before the feed moves to it.
constexpr Duration kMoveDelay = 400ms;
constexpr Duration kStandbyTrial = 1500ms;
constexpr Duration kFirstPenalty = 3s;
constexpr Duration kMaxPenalty = 48s;

}  // namespace

Duration FeedPuller::get_budget() const { return std::min(feed_.get_parameters().delay, kMaxBudget); }

Duration FeedPuller::get_review_interval() const { return get_failure_timeout(feed_.get_parameters().delay) / 4; }

void FeedPuller::update(Instant now, std::span<const Candidate> candidates) {
  const auto is_working = [&](const LinkReceiver* link) {
    return std::any_of(candidates.begin(), candidates.end(), [&](const Candidate& candidate) {
      return candidate.link == link && candidate.has_route && link->is_healthy(now);
    });
  };
  if (standby_ != nullptr && !standby_->is_healthy(now)) set_standby(now, nullptr);
  LinkReceiver* preferred = find_preferred(now, candidates);
  if (preferred == nullptr) return;
  if (live_ == nullptr || (!is_working(live_) && (is_working(preferred) || !live_->is_healthy(now)))) {
    // When all links fail together, the first one to return is no better than the live one, which is about to.
    if (live_ == nullptr || now - preferred->get_recovery_time() >= get_review_interval()) set_live(now, preferred);
    return;
  }

  const Instant missing_slot = feed_.get_first_missing_slot(now);
  if (is_overdue(now, missing_slot)) {
    move_wanted_since_ = kNever;
    review_stall(now, missing_slot, candidates);
  } else if (preferred != live_) {
    review_move(now, missing_slot, *preferred);
  } else {
    move_wanted_since_ = kNever;
    set_standby(now, nullptr);
  }
}

LinkReceiver* FeedPuller::find_preferred(Instant now, std::span<const Candidate> candidates) const {
  const auto get_rank = [&](const Candidate& candidate) {
    return std::tuple(!candidate.has_route, candidate.link->get_condition() == LinkCondition::kDraining,
                      is_penalized(now, candidate.link));
  };
  const Candidate* best = nullptr;
  for (const Candidate& candidate : candidates) {
    if (candidate.link->is_healthy(now) && (best == nullptr || get_rank(candidate) < get_rank(*best)))
      best = &candidate;
  }
  return best != nullptr ? best->link : nullptr;
}

// The next healthy candidate after the standby, or after none the first.
LinkReceiver* FeedPuller::find_alternative(Instant now, std::span<const Candidate> candidates) const {
  const auto standby = std::find_if(candidates.begin(), candidates.end(),
                                    [&](const Candidate& candidate) { return candidate.link == standby_; });
  const size_t first_index = standby != candidates.end() ? static_cast<size_t>(standby - candidates.begin()) + 1 : 0;
  for (size_t step = 0; step < candidates.size(); ++step) {
    const Candidate& candidate = candidates[(first_index + step) % candidates.size()];
    if (candidate.link != live_ && candidate.has_route && candidate.link->is_healthy(now)) return candidate.link;
  }
  return nullptr;
}

bool FeedPuller::is_overdue(Instant now, Instant missing_slot) {
  // The slot of a packet that has expired advances with the clock, which is no progress.
  if (missing_slot > last_missing_slot_ + 1ms && missing_slot > now) progress_time_ = now;
  last_missing_slot_ = std::max(missing_slot, now);
  const Duration budget = get_budget();
  const Duration timeout =
      std::max({kMinStallTimeout, scale_duration(budget, stall_fraction_), 2 * live_->get_round_trip()});
  const Duration transit = std::clamp<Duration>(feed_.get_parameters().delay - feed_.get_arrival_margin(), 0s, budget);
  const bool is_margin_low = missing_slot - now < budget / 2 - 2 * transit;
  low_margin_since_ = is_margin_low ? std::min(low_margin_since_, now) : kNever;

  const Instant start_time = std::max(live_since_, live_->get_recovery_time());
  const bool is_stalled = now - std::max(progress_time_, start_time) > timeout;
  const bool is_slow = is_margin_low && now - std::max(low_margin_since_, start_time) > timeout / 2;
  if (!is_margin_low && progress_time_ == now) futile_change_count_ = 0;
  return is_stalled || is_slow;
}

void FeedPuller::review_stall(Instant now, Instant missing_slot, std::span<const Candidate> candidates) {
  const bool is_on_trial =
      standby_ != nullptr && (standby_ahead_since_ != kNever || now - standby_since_ < kStandbyTrial);
  if (!is_on_trial) set_standby(now, find_alternative(now, candidates));
  if (standby_ == nullptr) return;
  const Instant standby_slot = standby_->find_upstream_missing_slot(feed_).value_or(kLongAgo);
  if (standby_slot < missing_slot + get_budget() / 8) {
    standby_ahead_since_ = kNever;
    return;
  }
  // When a feed starts or resumes, the standby may merely hear of it first. And if changing has not helped before, the
  // fault is on this node's own link, and further changes only add load to it.
  standby_ahead_since_ = std::min(standby_ahead_since_, now);
  if (now - standby_ahead_since_ < get_review_interval() * (2 << std::min(2 * futile_change_count_, 8))) return;
  ++futile_change_count_;
  penalize(now, live_);
  set_live(now, standby_);
}

void FeedPuller::review_move(Instant now, Instant missing_slot, LinkReceiver& preferred) {
  move_wanted_since_ = std::min(move_wanted_since_, now);
  if (now - move_wanted_since_ < kMoveDelay && live_->get_condition() != LinkCondition::kDraining) return;
  set_standby(now, &preferred);
  // The standby is ready when it is about as complete as the live upstream.
  const Instant live_slot = std::min(missing_slot, live_->find_upstream_missing_slot(feed_).value_or(missing_slot));
  if (preferred.find_upstream_missing_slot(feed_).value_or(kLongAgo) >
          std::max(live_slot - get_budget() / 10, now + 1ms) &&
      now - standby_since_ > 2 * get_review_interval()) {
    set_live(now, &preferred);
  } else if (now - standby_since_ > kStandbyTrial) {
    penalize(now, &preferred);
    set_standby(now, nullptr);
  }
}

void FeedPuller::set_live(Instant now, LinkReceiver* link) {
  if (link == live_) return;
  if (link != nullptr) {
    spdlog::debug("{}: upstream {} replaces {} with a margin of {:.0f} ms", feed_.get_name(), link->get_peer_name(),
                  live_ != nullptr ? live_->get_peer_name() : "none",
                  to_milliseconds(feed_.get_first_missing_slot(now) - now));
  }
  if (link == standby_) standby_ = nullptr;
  set_standby(now, nullptr);
  if (live_ != nullptr) {
    live_->set_pull(now, feed_, PullMode::kNone);
    change_count_ += link != nullptr ? 1 : 0;
  }
  live_ = link;
  live_since_ = now;
  move_wanted_since_ = kNever;
  if (live_ != nullptr) live_->set_pull(now, feed_, PullMode::kLive);
}

void FeedPuller::set_standby(Instant now, LinkReceiver* link) {
  if (link == standby_) return;
  if (standby_ != nullptr) standby_->set_pull(now, feed_, PullMode::kNone);
  standby_ = link;
  standby_since_ = now;
  standby_ahead_since_ = kNever;
  if (standby_ == nullptr) return;
  spdlog::debug("{}: {} is on standby with a margin of {:.0f} ms", feed_.get_name(), link->get_peer_name(),
                to_milliseconds(feed_.get_first_missing_slot(now) - now));
  standby_->set_pull(now, feed_, PullMode::kStandby);
}

void FeedPuller::stop(Instant now) {
  set_standby(now, nullptr);
  set_live(now, nullptr);
}

void FeedPuller::forget_link(const LinkReceiver* link) {
  if (live_ == link) live_ = nullptr;
  if (standby_ == link) standby_ = nullptr;
  std::erase_if(penalties_, [&](const Penalty& penalty) { return penalty.link == link; });
}

void FeedPuller::renew_pulls() {
  if (live_ != nullptr) live_->renew_pulls();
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
