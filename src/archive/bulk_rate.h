// The send rate of bulk traffic on one path. It backs off on queueing delay, before live traffic loses packets to the
// queue, and ignores the random loss of an ocean path. journal/bulk-rate-control.md explains the constants.
#pragma once

#include <array>
#include <optional>

#include "base/units.h"

namespace feedrelay {

class BulkRateController {
 public:
  void add_round_trip_sample(Instant now, Duration sample);
  void add_acked_bytes(size_t size);
  void add_lost_packet() { ++lost_count_; }
  // The sender had data that the rate held back. Only then is the rate adjusted.
  void note_rate_limit(Instant now);
  void note_timeout();
  // Call it after each acknowledgement.
  void update(Instant now);

  DataRate get_rate() const { return rate_; }
  // The limit of unacknowledged bytes.
  double get_window_bytes() const;
  Duration get_round_trip() const { return round_trip_; }

 private:
  static constexpr DataRate kInitialRate = DataRate::from_mbps(12);
  static constexpr Duration kNoSample = 1h;

  Duration get_base_delay() const { return std::min(base_delays_[0], base_delays_[1]); }
  Duration get_round() const;
  void update_noise(Duration delay);
  Duration get_delay_threshold() const;
  bool detect_heavy_loss(Instant now);
  void reduce_rate(Instant now);
  void check_draining(Instant now, Duration delay);
  void increase_rate(Instant now, Duration interval);

  DataRate rate_ = kInitialRate;
  // What the path delivered at the last congestion. The rate returns to it quickly, and passes it slowly.
  DataRate plateau_ = kUnlimitedRate;
  DataRate delivery_rate_;
  Duration round_trip_{};
  // The least round trips of the current and of the previous period.
  std::array<Duration, 2> base_delays_{kNoSample, kNoSample};
  Instant base_period_start_ = kLongAgo;

  Instant interval_start_ = kLongAgo;
  Duration interval_delay_ = kNoSample;
  double interval_acked_bytes_ = 0;
  std::array<Duration, 2> recent_delays_{kNoSample, kNoSample};  // The least round trips of the last two intervals.
  Duration noise_{};

  Instant loss_window_start_ = kLongAgo;
  uint64_t acked_count_ = 0;
  uint64_t lost_count_ = 0;

  Instant limit_time_ = kLongAgo;
  Instant plateau_time_ = kLongAgo;  // When the rate was last below the plateau.
  // After a reduction, the rate holds until the queue has drained.
  std::optional<Instant> drain_check_time_;
  std::optional<Duration> drain_delay_;  // At the last check.
};

}  // namespace feedrelay
