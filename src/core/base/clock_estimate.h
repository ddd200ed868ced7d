// What a connection has measured of its peer's clock. It remains true after that connection has ended.
#pragma once

#include "core/base/units.h"

namespace feedrelay {

struct ClockEstimate {
  // Two oscillators drift apart by at most 12 ms in this time.
  static constexpr Duration kLifetime = 60s;

  Duration offset{};      // The local monotonic clock minus the peer's.
  Duration round_trip{};  // Over which `offset` was measured.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(offset, round_trip);
  }
};

}  // namespace feedrelay
