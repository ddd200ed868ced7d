// Holds a path or an upstream back after a failure, for longer with each recent failure.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/units.h"

namespace feedrelay {

class FlapDamper {
 public:
  // Call it regularly. Every change to unhealthy adds a penalty, and the hold-down runs from the last unhealthy call.
  // `jitter` stretches the hold-down, so that peers do not all return at once.
  void update(Instant now, bool is_healthy, double jitter = 1) {
    if (!is_healthy) {
      if (was_healthy_) {
        penalty_ = get_penalty(now) + 1;
        penalty_time_ = now;
      }
      const double factor = std::min(kMaxHoldDownFactor, std::exp2(penalty_ - 1));
      if (penalty_ > 0) hold_down_end_ = now + scale_duration(kHoldDown, jitter * factor);
    }
    was_healthy_ = is_healthy;
  }

  bool is_held_down(Instant now) const { return now < hold_down_end_; }
  // The number of failures, each halved in weight every kHalfLife.
  double get_penalty(Instant now) const {
    return penalty_ * std::exp2(-to_seconds(now - penalty_time_) / to_seconds(kHalfLife));
  }

 private:
  static constexpr Duration kHoldDown = 2s;
  static constexpr double kMaxHoldDownFactor = 16;
  static constexpr Duration kHalfLife = 15s;

  bool was_healthy_ = false;  // So that coming up for the first time is no failure.
  double penalty_ = 0;
  Instant penalty_time_ = kLongAgo;
  Instant hold_down_end_ = kLongAgo;
};

}  // namespace feedrelay
