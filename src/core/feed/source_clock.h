// Follows the offset of a publisher's clock across changes of upstream.
#pragma once

#include "core/base/host_clock.h"
#include "core/base/units.h"

namespace feedrelay {

// A wrong wall clock is unlikely to be this close to an estimate, and harmless if it is.
inline constexpr Duration kClockAgreementThreshold = 3ms;

// The first samples of a new connection may have waited in a queue, and a detour may be asymmetric. Either makes the
// round trip longer than the best one so far, by at least twice the error. Within that bound the offset stays
// continuous, and only the later changes of the measurement, which are drift, are followed.
//
// No measurement can tell a queue that existed from the start from a direction that became shorter. The clocks of the
// publisher's host and of this one can: they confirm an estimate that has agreed with them for some time, and they
// bound it if both are synchronized and the measurement does not refute them.
class SourceClock {
 public:
  SourceClock(Duration offset, Duration round_trip)
      : offset_(offset), estimate_(offset), best_round_trip_(round_trip), last_round_trip_(round_trip) {}

  // `measured_offset` is the publisher's clock minus the local one, measured over `round_trip`. `hosts` is the same
  // offset by the wall clocks, with the sum of both hosts' error bounds.
  void update(Instant now, Duration measured_offset, Duration round_trip, const HostClock& hosts = {});
  // From now on a small error is corrected gradually, so that releases keep their spacing.
  void start_slewing() { is_slewing_ = true; }

  Duration get_offset() const { return offset_; }
  Duration get_round_trip() const { return best_round_trip_; }

 private:
  Duration offset_;
  Duration estimate_;  // Before the bound of the wall clocks.
  Duration bias_{};
  Duration best_round_trip_;
  Duration last_round_trip_;
  Instant update_time_ = kLongAgo;
  Instant agreement_start_ = kNever;  // Since when estimate_ has agreed with the wall clocks.
  bool is_slewing_ = false;
};

}  // namespace feedrelay
