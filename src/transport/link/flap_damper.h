// Holds a path or an upstream back after a failure, for longer with each recent failure.
#pragma once

#include <algorithm>
#include <cmath>

#include "core/base/units.h"

namespace feedrelay {

class FlapDamper {
 public:
  FlapDamper() = default;
  // `hold_down` follows a first failure.
  FlapDamper(Duration hold_down, Duration half_life) : hold_down_(hold_down), half_life_(half_life) {}

  // Call it regularly. Every change to unhealthy adds a penalty, and the hold-down runs from the last unhealthy call.
  // `jitter` stretches the hold-down, so that peers do not all return at once.
  void update(Instant now, bool is_healthy, double jitter = 1) {
    if (!is_healthy) {
      if (was_healthy_) {
        penalty_ = get_penalty(now) + 1;
        penalty_time_ = now;
      }
      const double factor = std::min(kMaxHoldDownFactor, std::exp2(penalty_ - 1));
      if (penalty_ > 0) hold_down_end_ = now + scale_duration(hold_down_, jitter * factor);
    }
    was_healthy_ = is_healthy;
  }

  bool is_held_down(Instant now) const { return now < hold_down_end_; }
  // The number of failures, each halved in weight every half-life.
  double get_penalty(Instant now) const {
    return penalty_ * std::exp2(-to_seconds(now - penalty_time_) / to_seconds(half_life_));
  }

 private:
  static constexpr double kMaxHoldDownFactor = 16;

  Duration hold_down_ = 2s;   // NOLINT(readability-identifier-naming): misread as public.
  Duration half_life_ = 15s;  // NOLINT(readability-identifier-naming): misread as public.
  bool was_healthy_ = false;  // So that coming up for the first time is no failure.
  double penalty_ = 0;
  Instant penalty_time_ = kLongAgo;
  Instant hold_down_end_ = kLongAgo;
};

}  // namespace feedrelay
