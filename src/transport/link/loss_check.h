// Decides whether a link loses clearly more than the 5% of a healthy one, whose losses may come in bursts.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "core/base/units.h"

namespace feedrelay {

// A cumulative sum test (CUSUM). No single sample weighs much, so a burst or an interruption does not fail a link.
class LossCheck {
 public:
  void add_packets(Instant now, uint64_t sent_count, uint64_t received_count) {
    sent_count_ += static_cast<double>(sent_count);
    received_count_ += static_cast<double>(received_count);
    if (sent_count_ < kSamplePackets) {
      // A rarely probed link would keep the sum of a past fault, and show it as loss once the link is needed again.
      if (now - sample_start_ > kMaxSampleDuration) restart_test(now);
      return;
    }
    sample_start_ = now;
    const double loss = 1 - std::exchange(received_count_, 0) / std::exchange(sent_count_, 0);
    sum_ = std::clamp(sum_ + std::clamp(loss, 0.0, kMaxSampleLoss) - kToleratedLoss, 0.0, 1 + kMaxSampleLoss);
    if (sum_ > 1) lossy_time_ = now;
    if (sum_ < 1 + kMaxSampleLoss / 2) below_limit_time_ = now;
  }
  // When the link last lost too much.
  Instant get_lossy_time() const { return lossy_time_; }
  // For how long it had done so in nearly every sample.
  Duration get_lossy_duration() const { return lossy_time_ - std::min(lossy_time_, below_limit_time_); }

 private:
  static constexpr double kSamplePackets = 24;
  // SourceState::lossy_probe_count shows the loss of a link that sends too little for a sample in this time.
  static constexpr Duration kMaxSampleDuration = 3s;
  static constexpr double kToleratedLoss = 0.09;
  static constexpr double kMaxSampleLoss = 0.4;

  void restart_test(Instant now) {
    sent_count_ = received_count_ = sum_ = 0;
    sample_start_ = now;
  }

  double sent_count_ = 0;
  double received_count_ = 0;
  double sum_ = 0;
  Instant sample_start_ = kLongAgo;
  Instant lossy_time_ = kLongAgo;
  Instant below_limit_time_ = kLongAgo;
};

}  // namespace feedrelay
