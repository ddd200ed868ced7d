// Watches a feed's margin, the time until the slot of its oldest missing packet, for signs that delivery is failing.
#pragma once

#include "feed/feed.h"

namespace feedrelay {

// A stall and a trickle look alike: the margin falls below what it has been. Only the speed differs.
class MarginMonitor {
 public:
  // The feed lags once it has lost `lag_fraction` of its usual margin.
  explicit MarginMonitor(double lag_fraction) : lag_fraction_(lag_fraction) {}

  void update(Instant now, const Feed& feed);
  // Until the next update, the feed counts as falling whatever its margin is.
  void set_falling();
  void reset() { *this = MarginMonitor(lag_fraction_); }

  Instant get_missing_slot() const { return missing_slot_; }
  // Earlier packets are the remainder of a blackout.
  Instant get_first_watched_slot() const { return first_slot_; }
  // At the last update, and 0 before the first.
  Duration get_margin() const { return missing_slot_ > update_time_ ? missing_slot_ - update_time_ : 0s; }
  // The loss of margin, as a multiple of the loss at which the feed lags.
  double get_severity() const { return severity_; }
  // True while the feed lags and is not recovering.
  bool is_falling() const { return is_falling_; }
  // True if new packets arrive about as fast as they are published.
  bool is_keeping_up() const { return is_keeping_up_; }
  // When new packets last arrived at more than a small part of the declared bitrate.
  Instant get_flow_time() const { return flow_time_; }
  // For how long the feed has been losing margin to a low arrival rate.
  Duration get_choked_time() const { return update_time_ - std::min(choked_since_, update_time_); }
  // When any new packet or heartbeat last arrived.
  Instant get_arrival_time() const { return arrival_time_; }
  // When the oldest missing packet or heartbeat last arrived.
  Instant get_progress_time() const { return progress_time_; }

 private:
  void measure_arrival_rate(Duration elapsed, const Feed& feed);
  double get_arrival_share(const Feed& feed) const;

  double lag_fraction_;
  Instant update_time_ = kNever;
  Instant first_slot_ = kLongAgo;  // Packets before it are not watched.
  Instant missing_slot_ = kLongAgo;
  Instant progress_time_;
  Instant arrival_time_;
  Instant packet_time_;
  Instant flow_time_ = kLongAgo;
  Instant choked_since_ = kNever;  // Since when the feed has been losing margin to a low arrival rate.
  WallTime heartbeat_;
  Duration usual_margin_{};
  Duration best_arrival_margin_{};
  Duration lowest_margin_{};  // Since the feed began to lag.
  double severity_ = 0;
  bool is_falling_ = false;
  uint64_t received_count_ = 0;
  double arrival_rate_ = 0;  // Packets per second.
  bool is_keeping_up_ = false;
};

}  // namespace feedrelay
