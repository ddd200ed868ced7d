// Bounds everything that a node repeats towards one peer: queries, claims, renewals and dials. A peer that is slow to
// answer therefore gets no more of them than one that is down.
#pragma once

#include <algorithm>

#include "transport/connection/failure_timeout.h"

namespace feedrelay {

// A token bucket that holds kCapacity tokens, and gains two per failure timeout.
class RetryBudget {
 public:
  static constexpr int kCapacity = 16;
  // A message costs one token. A handshake costs its peer public-key operations.
  static constexpr int kHandshakeCost = 4;

  // When the next attempt may be made.
  Instant get_ready_time() const { return ready_time_; }
  bool is_full(Instant now) const { return now >= full_time_; }
  // The last token may be overdrawn. `delay` is the network's.
  void spend(Instant now, Duration delay, int cost = 1) {
    const Duration interval = get_failure_timeout(delay) / 2;
    full_time_ = std::max(full_time_, now) + cost * interval;
    ready_time_ = full_time_ - (kCapacity - 1) * interval;
  }

 private:
  Instant full_time_ = kLongAgo;
  Instant ready_time_ = kLongAgo;
};

}  // namespace feedrelay
