// How often a publisher may change its epoch on one connection. Each epoch costs every node memory.
#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace feedrelay {

class EpochLimiter {
 public:
  bool permits_change(Instant now) const { return now >= change_time_ + kMinEpochDuration; }
  // A starting publisher may need two changes at once: for its RTP sequence numbers, and for an overlap.
  void add_change(Instant now) { change_time_ = std::max(change_time_ + kMinEpochDuration, now - kMinEpochDuration); }

 private:
  static constexpr Duration kMinEpochDuration = 1s;

  Instant change_time_ = kLongAgo;
};

}  // namespace feedrelay
