// Limits a warning that a remote peer can trigger at will.
#pragma once

#include <atomic>

#include "platform/clock.h"

namespace feedrelay {

// Thread-safe.
class WarningLimiter {
 public:
  // Returns true at most every 5 s.
  bool try_acquire() {
    const Instant now = read_monotonic_clock();
    Instant next_time = next_time_;
    return now >= next_time && next_time_.compare_exchange_strong(next_time, now + 5s);
  }

 private:
  std::atomic<Instant> next_time_ = kLongAgo;
};

}  // namespace feedrelay
