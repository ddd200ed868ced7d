// The send rate of bulk traffic on one path. It backs off on queueing delay, before live traffic loses packets to the
// queue, and ignores the random loss of an ocean path. journal/bulk-rate-control.md explains the constants.
#pragma once

#include <array>
#include <optional>

#include "core/base/units.h"

namespace feedrelay {

class BulkRateController {
 public:
  void add_round_trip_sample(Instant now, Duration sample);
  void add_acked_bytes(size_t size);
  void add_lost_packet() { ++lost_count_; }
  // The sender has data for the path. After a pause, the rate returns to the initial one.
  void note_backlog(Instant now);
  // The rate held back some of that data. Only then does it rise.
  void note_rate_limit(Instant now) { limit_time_ = now; }
  void note_timeout();
  // Call it after each acknowledgement.
  void update(Instant now);

  void set_initial_rate(DataRate rate);
  void set_required_rate(DataRate rate) { required_rate_ = rate; }
  // The round trip without a queue.
  Duration get_base_delay() const { return std::min(base_delays_[0], base_delays_[1]); }
  void set_base_delay(Duration delay);

  DataRate get_rate() const { return rate_; }
  DataRate get_delivery_rate() const { return delivery_rate_; }
  Instant get_reduction_time() const { return reduction_time_; }
  // The limit of unacknowledged bytes.
  double get_window_bytes() const;
  Duration get_round_trip() const { return round_trip_; }

 private:
  static constexpr Duration kNoSample = 1h;
  // A longer round trip is a queue on any path.
  static constexpr Duration kMaxBaseDelay = 1s;

  Duration get_round() const;
  void update_noise(Duration delay);
  Duration get_delay_threshold() const;
  bool detect_heavy_loss(Instant now);
  void reduce_rate(Instant now);
  void halve_rate(Instant now);
  void check_draining(Instant now, Duration delay);
  void increase_rate(Instant now, Duration interval);

  DataRate required_rate_;
  DataRate initial_rate_ = DataRate::from_mbps(8);
  DataRate rate_ = initial_rate_;
  // What the path delivered at the last congestion. The rate returns to it quickly, and passes it slowly.
  DataRate plateau_ = kUnlimitedRate;
  DataRate delivery_rate_;
  Duration round_trip_{};
  // The least round trips of the current and of the previous period.
  std::array<Duration, 2> base_delays_{kMaxBaseDelay, kMaxBaseDelay};
  Instant base_period_start_ = kLongAgo;

  Instant interval_start_ = kLongAgo;
  Duration interval_delay_ = kNoSample;
  double interval_acked_bytes_ = 0;
  std::array<Duration, 2> recent_delays_{kNoSample, kNoSample};  // The least round trips of the last two intervals.
  Duration noise_{};

  Instant loss_window_start_ = kLongAgo;
  uint64_t acked_count_ = 0;
  uint64_t lost_count_ = 0;

  Instant backlog_time_ = kLongAgo;
  Instant limit_time_ = kLongAgo;
  Instant plateau_time_ = kLongAgo;  // When the rate was last below the plateau.
  // After a reduction, the rate holds until the queue has drained.
  std::optional<Instant> drain_check_time_;
  std::optional<Duration> drain_delay_;  // At the last check.
  Instant reduction_time_ = kLongAgo;
};

}  // namespace feedrelay
