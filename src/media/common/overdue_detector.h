// Tells a library that withholds packets from an encoder that has paused.
#pragma once

#include <deque>
#include <utility>

#include "core/base/units.h"

namespace feedrelay {

class OverdueDetector {
 public:
  // How long a result stays valid. It covers the time between two packets of a slow feed.
  static constexpr Duration kEvidenceLifetime = 250ms;

  // Call it at least every 20 ms. Both counts are totals, and the library holds a packet for `latency`. Returns true if
  // a packet has just become overdue: it has arrived too late for the last release, and too early for a future one.
  bool update_counts(Instant now, uint64_t received_count, uint64_t released_count, Duration latency) {
    if (std::exchange(received_count_, received_count) != received_count) due_times_.push_back(now + latency);
    if (std::exchange(released_count_, released_count) != released_count) release_time_ = now;
    bool is_overdue = false;
    for (; !due_times_.empty() && due_times_.front() + kJitter < now; due_times_.pop_front())
      is_overdue |= due_times_.front() - kJitter > release_time_;
    return is_overdue;
  }

 private:
  static constexpr Duration kJitter = 25ms;

  uint64_t received_count_ = 0;
  uint64_t released_count_ = 0;
  Instant release_time_ = kLongAgo;
  std::deque<Instant> due_times_;
};

}  // namespace feedrelay
