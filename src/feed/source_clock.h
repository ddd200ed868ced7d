// Follows the offset of a publisher's clock across changes of upstream.
#pragma once

#include "base/units.h"

namespace feedrelay {

// The first samples of a new connection may have waited in a queue, and a detour may be asymmetric. Either makes the
// round trip longer than the best one so far, by at least twice the error. Within that bound the offset stays
// continuous, and only the later changes of the measurement, which are drift, are followed.
class SourceClock {
 public:
  SourceClock(Duration offset, Duration round_trip)
      : offset_(offset), target_(offset), best_round_trip_(round_trip), last_round_trip_(round_trip) {}

  // `measured_offset` is the publisher's clock minus the local one, measured over `round_trip`.
  void update(Instant now, Duration measured_offset, Duration round_trip);
  // From now on the offset changes gradually, so that releases keep their spacing.
  void start_slewing() { is_slewing_ = true; }

  Duration get_offset() const { return offset_; }
  Duration get_round_trip() const { return best_round_trip_; }

 private:
  Duration offset_;
  Duration target_;
  Duration bias_{};
  Duration best_round_trip_;
  Duration last_round_trip_;
  Instant update_time_ = kLongAgo;
  bool is_slewing_ = false;
};

}  // namespace feedrelay
