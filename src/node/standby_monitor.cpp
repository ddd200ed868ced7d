#include "node/standby_monitor.h"

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

// The active publisher needs two of its slow requests to learn of the standby.
constexpr Duration kMinObservationTime = 600ms;
// Ingests that have just started know of no publisher until it has redialled.
constexpr Duration kRedialTimeout = 1500ms;
// If both publishers share a congested uplink, a takeover helps neither. They must not alternate quickly.
constexpr Duration kStallDampingTime = 5s;
// Subscribers release a packet that is this much late.
constexpr Duration kMaxBackdating = 10ms;

InputHistory::Iterator find_keyframe(const InputHistory& history, Instant time) {
  return std::find_if(history.find_after(time), history.end(),
                      [](const InputHistory::Entry& entry) { return entry.is_keyframe && entry.is_content; });
}

}  // namespace

void StandbyMonitor::add_view(Instant request_time, Instant reply_time, const PublisherView& view, Duration delay) {
  const Duration timeout = get_standby_timeout(delay);
  if (reply_time - request_time > timeout) return;
  if (request_time > view_time_ + 2 * timeout) {
    first_view_time_ = missing_time_ = request_time;
    active_.reset();
    checkpoints_.clear();
  }
  if (request_time > view_time_) {
    view_time_ = request_time;
    round_trip_ = reply_time - request_time;
    previous_missing_time_ = missing_time_;
    // Gateways leave an ingest whose publisher is silent, and still lack the same packets.
    const bool has_been_heard = !active_ || active_->heard_time > demand_time_ + timeout / 2;
    if (has_been_heard || view.missing_time) missing_time_ = request_time;
  }
  if (view.missing_time && request_time > view_time_ - timeout / 2) {
    missing_time_ = std::min(missing_time_, *view.missing_time - (reply_time - request_time));
    demand_time_ = view_time_;
  }
  if (missing_time_ < previous_missing_time_ - timeout) backlog_request_time_ = view_time_;
  if (!view.active) return;
  term_ = std::max(term_, view.active->term);
  if (active_ && !view.active->is_newer_than(*active_)) return;
  active_ = view.active;
  for (const Checkpoint& checkpoint : active_->checkpoints) add_checkpoint(checkpoint, delay);
}

void StandbyMonitor::add_checkpoint(Checkpoint checkpoint, Duration delay) {
  if (!checkpoints_.empty() && checkpoints_.back().epoch != checkpoint.epoch) checkpoints_.clear();
  // A queue on the way makes a checkpoint seem newer than it is.
  if (!checkpoints_.empty()) {
    const Checkpoint& previous = checkpoints_.back();
    const Duration elapsed = std::clamp<Duration>(checkpoint.timestamp - previous.timestamp, 0s, 24h);
    checkpoint.time = std::min(checkpoint.time, previous.time + scale_duration(elapsed, kMaxClockRate));
  }
  if (checkpoints_.empty() || checkpoints_.back().end < checkpoint.end) checkpoints_.push_back(checkpoint);
  while (checkpoints_.size() > 1 && checkpoints_.front().time < view_time_ - delay) checkpoints_.pop_front();
}

// Cuts at the newest checkpoint before the first packet that the network lacks. Each packet after the cut is sent
// again, which a gateway's request for a backlog is not worth beyond half the delay.
Takeover StandbyMonitor::choose_cut(const InputHistory& history, Duration delay) const {
  const Duration max_age = is_catching_up(delay) ? delay / 2 : delay;
  auto chosen = checkpoints_.rbegin();
  while (chosen + 1 != checkpoints_.rend() && chosen->time >= missing_time_ &&
         (chosen + 1)->time > view_time_ - max_age) {
    ++chosen;
  }
  // A datagram that only one publisher has received spoils the fingerprints after it.
  const Instant oldest_time = chosen->time - get_standby_timeout(delay);
  for (auto checkpoint = chosen; checkpoint != checkpoints_.rend() && checkpoint->time >= oldest_time; ++checkpoint) {
    if (const auto position = history.find_position(checkpoint->fingerprint, checkpoint->time)) {
      return {EpochCut{checkpoint->epoch, checkpoint->end, checkpoint->timestamp, true}, *checkpoint, *position,
              std::max((*position - 1)->arrival_time, checkpoint->time - round_trip_ - kMaxBackdating)};
    }
  }
  return {EpochCut{chosen->epoch, chosen->end, chosen->timestamp}, *chosen, find_keyframe(history, chosen->time)};
}

std::optional<Takeover> StandbyMonitor::find_takeover(Instant now, const InputHistory& history, Duration delay) const {
  const Duration timeout = get_standby_timeout(delay);
  const Duration observation_time = view_time_ - first_view_time_;
  if (now - view_time_ > timeout || observation_time < kMinObservationTime) return {};
  const auto find_content = [&](InputHistory::Iterator begin) {
    return std::find_if(begin, history.end(), [](const InputHistory::Entry& entry) { return entry.is_content; });
  };
  if (checkpoints_.empty()) {
    const auto first_packet = find_keyframe(history, now - delay / 2);
    if (observation_time < kRedialTimeout || first_packet == history.end()) return {};
    return Takeover{
        .first_packet = first_packet, .start_time = first_packet->arrival_time - 1ns, .reason = "no_publisher"};
  }

  const auto get_wait = [&](InputHistory::Iterator begin) {
    const auto content = find_content(begin);
    return content != history.end() ? view_time_ - content->add_time : Duration{};
  };
  const Checkpoint& newest = checkpoints_.back();
  const Duration silence = view_time_ - active_->heard_time;
  const auto later_input = history.find_after(newest.time);
  // A publisher's small messages may pass a link that its packets do not. A gateway needs part of this time to try
  // another ingest.
  const bool may_be_stalled = !is_catching_up(delay) && view_time_ > replacement_time_ + kStallDampingTime;
  const Duration stall = may_be_stalled ? (view_time_ - missing_time_) * 2 / 3 : Duration{};
  // The search for a fingerprint is costly, and the times usually rule out a takeover.
  if (std::max({silence, stall, get_wait(later_input)}) < timeout) return {};
  const auto position = history.find_position(newest.fingerprint, newest.time);
  // This publisher's input has failed too, and earlier.
  if (!position && find_content(later_input) == history.end()) return {};

  Takeover takeover = choose_cut(history, delay);
  if (!takeover.cut->is_seamless) {
    if (takeover.first_packet == history.end()) return {};
    takeover.start_time = takeover.first_packet->arrival_time - 1ns;
  }
  // Without a match, input that arrived soon after the checkpoint may be a late copy of what that covers.
  const Duration input_wait =
      position ? get_wait(*position) : get_wait(history.find_after(newest.time + timeout / 2)) + timeout / 2;
  const Duration wait = std::max(silence, input_wait);
  // A change of stream costs packets, so it waits out the interruption that a healthy path may have.
  const Duration required_wait = takeover.cut->is_seamless ? timeout : std::max(timeout * 3 / 2, delay / 4);
  if (std::max(wait, stall) < required_wait) return {};
  takeover.reason = silence >= timeout ? "publisher_silent" : wait >= required_wait ? "input_lost" : "delivery_stalled";
  return takeover;
}

}  // namespace feedrelay
