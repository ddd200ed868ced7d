#include "core/feed/signal_monitor.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Longer than the time between heartbeats, so that a silent encoder is not taken for a lost signal.
constexpr Duration kSignalTimeout = 400ms;
// Longer than any pause between the frames of a running encoder.
constexpr Duration kSourceTimeout = 500ms;
// Bounds the number of stored pauses. A shorter one causes no timeout.
constexpr Duration kMinPause = 100ms;

}  // namespace

void SignalMonitor::record_release(Instant now) {
  signal_slot_ = now + early_lead_;
  gap_time_ = kNever;
  set_signal(now, true);
  record_source_packet(now);
}

void SignalMonitor::record_gap(Instant now) {
  gap_time_ = now;
  record_source_packet(now);
}

void SignalMonitor::record_epoch_change(Instant now) {
  pauses_.clear();
  newest_pause_ = {};
  heartbeat_ = {};
  // The time without a publisher says nothing about the encoder.
  source_packet_time_ = now;
}

Instant SignalMonitor::poll_before_start(Instant now) {
  const Epoch* newest = feed_.find_newest_epoch();
  if (newest == nullptr) return kNever;
  Instant last_slot = kLongAgo;
  Instant deadline = kNever;
  for (const auto& epoch : feed_.get_epochs()) {
    if (epoch->get_start_slot() > now) {
      deadline = std::min(deadline, epoch->get_start_slot());
    } else if (epoch->get_last_slot() > now || signal_slot_ != kLongAgo) {
      // An edge that did not carry the feed answers with an old heartbeat at first, which proves no loss.
      last_slot = std::max(last_slot, epoch->get_last_slot());
    }
  }
  if (last_slot != kLongAgo) last_slot = std::max(last_slot, std::min(feed_.demand.first_slot, now + kSignalTimeout));
  if (last_slot != kLongAgo || signal_slot_ != kLongAgo) deadline = std::min(deadline, update_signal(now, last_slot));

  const Sequence end = newest->get_info().published_end;
  if (std::exchange(newest_pause_.end, end) != end || source_packet_time_ == kNever) record_source_packet(now);
  // For one delay, the slot of a published packet may be ahead.
  const Duration timeout = kSourceTimeout + feed_.get_parameters().delay;
  return std::min(deadline, update_source(now, timeout, newest->get_last_slot() > now));
}

Instant SignalMonitor::poll(Instant now, const Epoch* epoch, Sequence next) {
  if (epoch == nullptr) return update_signal(now, kLongAgo);
  record_heartbeat(now, *epoch);
  Instant silence_end = find_silence_end(*epoch, next);
  const bool is_silent = silence_end > now + lookahead_;
  if (gap_time_ != kNever && epoch->get_ring().find(next) == nullptr) {
    // If the heartbeats have stopped too, the gap is the start of a blackout, and a pause in it does not end it.
    const Duration heartbeat_timeout = std::max(kSignalTimeout, feed_.get_parameters().delay / 4);
    if (now - heartbeat_time_ > heartbeat_timeout) silence_end = std::min(silence_end, gap_time_);
  }
  if (silence_end > now) gap_time_ = kNever;
  // A missing packet can arrive until its slot. But a successor is released early, and would hide the pause before it.
  const Instant signal_deadline =
      update_signal(now, silence_end, feed_.find_newest_epoch() != epoch ? early_lead_ : 0s);
  return std::min(signal_deadline, update_source(now, kSourceTimeout, is_silent && has_signal_));
}

void SignalMonitor::record_heartbeat(Instant now, const Epoch& epoch) {
  const EpochInfo& info = epoch.get_info();
  if (info.heartbeat == heartbeat_) return;
  // A cut has retracted heartbeats.
  if (std::exchange(heartbeat_, info.heartbeat) > info.heartbeat) {
    std::erase_if(pauses_, [&](const Pause& pause) { return pause.end >= info.published_end; });
    newest_pause_ = {};
  }
  heartbeat_time_ = now;
  if (info.published_end != newest_pause_.end || newest_pause_.first_slot == kLongAgo) {
    if (newest_pause_.last_slot - newest_pause_.first_slot >= kMinPause) pauses_.push_back(newest_pause_);
    newest_pause_ = {info.published_end, epoch.get_last_slot()};
  }
  newest_pause_.last_slot = epoch.get_last_slot();
}

// Returns the slot up to which the publisher is known to have run without publishing `next`.
Instant SignalMonitor::find_silence_end(const Epoch& epoch, Sequence next) {
  while (!pauses_.empty() && pauses_.front().end < next) pauses_.pop_front();
  const Packet* packet = epoch.get_ring().find(next);
  if (packet != nullptr && epoch.find_key(packet->get_header().timestamp) != nullptr) return epoch.get_slot(*packet);
  if (epoch.get_info().published_end <= next) return epoch.get_last_slot();
  return !pauses_.empty() && pauses_.front().end == next ? pauses_.front().last_slot : kLongAgo;
}

Instant SignalMonitor::update_signal(Instant now, Instant silence_end, Duration lead) {
  // A cut may retract the proof for the slots that are ahead.
  signal_slot_ = std::max(signal_slot_, std::min(silence_end, now));
  const Instant timeout = std::max(signal_slot_, silence_end) + kSignalTimeout - lead;
  if (now >= timeout) {
    set_signal(now, false);
  } else if (silence_end > now + lookahead_) {
    set_signal(now, true);
  }
  return has_signal_ ? timeout : kNever;
}

Instant SignalMonitor::update_source(Instant now, Duration timeout, bool is_silent) {
  if (is_source_silent_) return kNever;
  if (now < source_packet_time_ + timeout) return source_packet_time_ + timeout;
  is_source_silent_ = is_silent;
  if (is_silent) listener_.on_source_changed(now, true);
  return kNever;
}

void SignalMonitor::record_source_packet(Instant now) {
  source_packet_time_ = now;
  if (std::exchange(is_source_silent_, false)) listener_.on_source_changed(now, false);
}

void SignalMonitor::set_signal(Instant now, bool has_signal) {
  if (std::exchange(has_signal_, has_signal) != has_signal) listener_.on_signal_changed(now, has_signal);
}

}  // namespace feedrelay
