// Where a standby publisher's epoch replaces the epoch of the publisher that it took over from.
#pragma once

#include "base/ids.h"
#include "base/units.h"

namespace feedrelay {

struct EpochCut {
  EpochId epoch{};     // The replaced one.
  Sequence end = 0;    // Its packets from here on do not air.
  WallTime timestamp;  // Of its packet before `end`.
  // True if both carry the same stream: the successor's first payload is that of packet `end`.
  bool is_seamless = false;

  bool operator==(const EpochCut&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, end, timestamp, is_seamless);
  }
};

}  // namespace feedrelay
