// Tells the interruptions that a healthy link may have from failures.
#pragma once

#include <algorithm>
#include <array>

#include "core/base/units.h"

namespace feedrelay {

// The interruptions of a healthy path add up to at most a fifth of the delay in each delay. One within that budget is a
// stall.
class InterruptionBudget {
 public:
  // A silence of `duration` has ended at `now`.
  void add_interruption(Instant now, Duration duration, Duration delay) {
    const Instant start_time = now - duration;
    if (duration <= get_balance(start_time, delay)) {
      longest_stall_ = std::max(get_longest_stall(now, delay), duration);
      stall_time_ = now;
    }
    // FlapDamper remembers a long outage.
    spent_ = std::min(get_spent(start_time) + duration, delay * 2 / 5);
    end_time_ = now;
    recent_ = {recent_[1], recent_[2], Interruption{start_time, duration}};
  }

  // The longest silence from `start_time` on that would be a stall.
  Duration get_balance(Instant start_time, Duration delay) const {
    return std::max<Duration>(delay / 5 - get_spent(start_time), 0s);
  }
  // 0 once there has been no stall for kMemoryDelayCount delays.
  Duration get_longest_stall(Instant now, Duration delay) const {
    return now - stall_time_ < kMemoryDelayCount * delay ? longest_stall_ : 0s;
  }
  // True if the last three interruptions exceed the budget, and the link has worked for under half of a delay since
  // the first of them. It seems healthy between them, and each can be shorter than a failure timeout.
  bool is_flapping(Instant now, Duration delay) const {
    const Duration total = recent_[0].duration + recent_[1].duration + recent_[2].duration;
    return total > delay / 5 && now - recent_[0].start_time - total < delay / 2;
  }
  // Of the last interruption.
  Instant get_end_time() const { return end_time_; }

 private:
  struct Interruption {
    Instant start_time = kLongAgo;
    Duration duration{};
  };

  static constexpr int kMemoryDelayCount = 12;

  Duration get_spent(Instant time) const { return spent_ - std::clamp<Duration>((time - end_time_) / 5, 0s, spent_); }

  Instant end_time_ = kLongAgo;
  Duration spent_{};  // At end_time_.
  Instant stall_time_ = kLongAgo;
  Duration longest_stall_{};
  std::array<Interruption, 3> recent_;  // The oldest first.
};

}  // namespace feedrelay
