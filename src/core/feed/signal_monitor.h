// Decides whether a subscription has a signal, and whether the feed's encoder is silent.
#pragma once

#include <deque>

#include "core/feed/feed.h"
#include "core/feed/release_listener.h"

namespace feedrelay {

// A slot has a signal if a packet is released at it, or if it is proven that the publisher ran and had no packet for
// it. The signal is lost after a timeout without such a slot. Only the same proof makes the encoder count as silent.
class SignalMonitor {
 public:
  // `early_lead` is that of an EarlyRelease.
  SignalMonitor(const Feed& feed, ReleaseListener& listener, Duration lookahead, Duration early_lead = {})
      : feed_(feed), listener_(listener), lookahead_(lookahead), early_lead_(early_lead) {}

  bool has_signal() const { return has_signal_; }

  // Each precedes the listener's call for the same event.
  void record_release(Instant now);
  void record_gap(Instant now);
  void record_epoch_change(Instant now);

  // Before the subscription's first packet. Returns the next deadline.
  Instant poll_before_start(Instant now);
  // `next` is the first packet of `epoch` that is neither released nor reported. `epoch` is null once the feed has
  // dropped it. Returns the next deadline.
  Instant poll(Instant now, const Epoch* epoch, Sequence next);

 private:
  // No packet from `end` on has a slot before `last_slot`.
  struct Pause {
    Sequence end = 0;
    Instant first_slot = kLongAgo;
    Instant last_slot = kLongAgo;
  };

  void record_heartbeat(Instant now, const Epoch& epoch);
  Instant find_silence_end(const Epoch& epoch, Sequence next);
  Instant update_signal(Instant now, Instant silence_end, Duration lead = {});
  Instant update_source(Instant now, Duration timeout, bool is_silent);
  void record_source_packet(Instant now);
  void set_signal(Instant now, bool has_signal);

  const Feed& feed_;
  ReleaseListener& listener_;
  Duration lookahead_;
  Duration early_lead_;
  std::deque<Pause> pauses_;  // In the current epoch, oldest first.
  Pause newest_pause_;        // Up to the newest heartbeat.
  WallTime heartbeat_;
  Instant heartbeat_time_ = kLongAgo;  // When `heartbeat_` arrived.
  Instant signal_slot_ = kLongAgo;     // The last past slot that had a signal. kLongAgo until there is one.
  Instant gap_time_ = kNever;          // kNever if the signal has been confirmed since the last gap.
  // When a packet was last released or reported. Before the start: when the publisher was last seen to publish one.
  Instant source_packet_time_ = kNever;
  bool is_source_silent_ = false;
  bool has_signal_ = true;
};

}  // namespace feedrelay
