// Measures how much a site that is behind can take, and finds out when that grows.
#pragma once

#include <algorithm>
#include <array>
#include <deque>

#include "core/base/units.h"

namespace feedrelay {

// The rate that it grants runs in cycles. Each starts just below what has last arrived, so that repairs meet no full
// queue, and then grows ever faster. It ends when loss or a queue shows that the rate has passed the capacity.
class CapacityProbe {
 public:
  struct Sample {
    Instant time;
    // Running totals.
    uint64_t received_bytes = 0;
    uint64_t lost_bytes = 0;
    Duration queue_delay{};
  };

  // `round_trip` is without the queue.
  void add_sample(const Sample& sample, Duration round_trip);
  // Forgets the samples, because an outage says nothing about the capacity.
  void discard_samples() { samples_.clear(); }
  // Starts the first cycle of a shortage, at the rate that is arriving.
  void restart(Instant now);
  // What arrived at the end of the last cycle, or since then if that is more.
  DataRate get_capacity() const { return std::max(capacity_, arrival_rate_); }
  // What the site's feeds together may send now. Unless `tolerates_loss`, it grows slowly until more arrives.
  DataRate get_rate(Instant now, bool tolerates_loss) const;

 private:
  void start_cycle(Instant now);

  std::deque<Sample> samples_;
  Instant cycle_start_ = kLongAgo;
  DataRate arrival_rate_;
  DataRate capacity_ = kUnlimitedRate;
  std::array<double, 2> min_losses_{};  // Of the last cycle and the current one.
  double random_loss_ = 0;
};

}  // namespace feedrelay
