// Where a standby publisher's epoch replaces the epoch of the publisher that it took over from.
#pragma once

#include "core/base/ids.h"
#include "core/base/units.h"

namespace feedrelay {

struct EpochCut {
  EpochId epoch{};     // The replaced one.
  Sequence end = 0;    // Its packets from here on do not air.
  WallTime timestamp;  // Of its packet before `end`.
  // True if both carry the same stream: the successor's first payload is that of packet `end`.
  bool is_seamless = false;
  // By the successor's clock: a lower bound of its first timestamp, and when it claimed the feed.
  WallTime successor_start;
  WallTime takeover_time;

  bool operator==(const EpochCut&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, end, timestamp, is_seamless, successor_start, takeover_time);
  }
};

}  // namespace feedrelay
