// Rate limiter that may be overdrawn, so that a whole batch can be sent as soon as the balance is positive.
#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace feedrelay {

class TokenBucket {
 public:
  // Credits the time since the last refill at `rate`, up to a balance of `burst_bytes`.
  void refill(Instant now, DataRate rate, double burst_bytes) {
    balance_bytes_ = std::min(burst_bytes, balance_bytes_ + rate.get_bytes(now - refill_time_));
    refill_time_ = now;
    rate_ = rate;
  }

  void consume(double bytes) { balance_bytes_ -= bytes; }
  double get_balance() const { return balance_bytes_; }

  // When the balance reaches `bytes` at the rate of the last refill.
  Instant get_ready_time(double bytes = 0) const {
    if (balance_bytes_ >= bytes) return refill_time_;
    return rate_.bytes_per_second > 0 ? refill_time_ + rate_.get_duration(bytes - balance_bytes_) + 1us : kNever;
  }

 private:
  double balance_bytes_ = 0;
  Instant refill_time_ = kLongAgo;
  DataRate rate_;
};

}  // namespace feedrelay
