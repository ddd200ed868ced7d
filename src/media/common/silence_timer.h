// Measures how long a peer has been silent while this process could hear it.
#pragma once

#include <algorithm>
#include <utility>

#include "core/base/units.h"

namespace feedrelay {

class SilenceTimer {
 public:
  // Call it at least every 50 ms; a longer interval is a stall of this process. `response_time` is when the peer last
  // answered, or kLongAgo.
  void update_silence(Instant now, Instant response_time) {
    const Instant previous_time = std::exchange(update_time_, now);
    if (std::exchange(response_time_, response_time) != response_time) {
      silence_ = Duration{};
    } else if (silence_ != Duration::max()) {
      silence_ += std::min(now - previous_time, kMaxUpdateInterval);
    }
  }

  // Is true for a peer that has never answered.
  bool has_expired(Duration timeout) const { return silence_ > timeout; }

 private:
  static constexpr Duration kMaxUpdateInterval = 50ms;

  Instant update_time_ = kLongAgo;
  Instant response_time_ = kLongAgo;
  Duration silence_ = Duration::max();
};

}  // namespace feedrelay
