// A clock that the edges and gateways of a region agree on, however wrong their own ones are.
#pragma once

#include <algorithm>

#include "transport/connection/environment.h"

namespace feedrelay {

// It follows the node that is furthest ahead, and never goes back. It orders admissions and expires tickets.
class RegionClock {
 public:
  explicit RegionClock(const Environment& environment)
      : offset_(environment.start_wall_time.time_since_epoch() - environment.start_time.time_since_epoch()) {}

  WallTime get_time(Instant now) const { return WallTime{now.time_since_epoch() + offset_}; }
  // `time` is what another node read when it sent a message that has arrived by `now`.
  void merge_time(Instant now, WallTime time) {
    if (time > get_time(now) && time.time_since_epoch() < kMaxTime) offset_ += time - get_time(now);
  }

 private:
  static constexpr Duration kMaxTime{int64_t{1} << 62};

  Duration offset_;
};

}  // namespace feedrelay
