// Tells a link that is short of capacity from one that is catching up.
#pragma once

#include <cstdint>

#include "core/base/units.h"

namespace feedrelay {

// A receiver has no margin for up to a delay after a shortage has ended, so its margin does not show whether the
// shortage lasts. The bytes that arrive do. The detector sums what has arrived beyond a minimum rate, and the link is
// short whenever that surplus is used up. So a pause during a catch-up does not count.
class ShortageDetector {
 public:
  // `received_bytes` is the peer's running total. `demand` and `slack` are as in LinkLoad.
  void add_report(Instant now, uint64_t received_bytes, DataRate demand, Duration slack);

  // When a report last showed a shortage or an outage. A link that has yet to deliver counts as short.
  Instant get_shortage_time() const { return shortage_time_; }

 private:
  // As of the last report.
  Instant report_time_ = kLongAgo;
  uint64_t received_bytes_ = 0;
  DataRate demand_;

  double surplus_bytes_ = 0;
  Instant shortage_time_ = kLongAgo;
};

}  // namespace feedrelay
