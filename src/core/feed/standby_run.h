// The time for which one process is a feed's standby. It may start to record at any moment, so archives have to know of
// it before they know of its epochs.
#pragma once

#include <algorithm>

#include "core/base/ids.h"
#include "core/base/units.h"

namespace feedrelay {

// Only grows, so that copies can be merged in any order. The times are by the standby's clock.
struct StandbyRun {
  EpochId id{};           // Of no epoch. Replays list it among the open epochs, and an operator ends it like one.
  uint64_t spool_id = 0;  // Zero while it is unknown.
  // Input that arrived before it is in an epoch that the archives know, or will never be saved.
  WallTime unknown_start;
  // Until then it has recorded into such an epoch, or has had the ingests' view and so would have replaced an active
  // publisher whose input paused.
  WallTime monitored_end;
  bool has_ended = false;  // The archives know all of its epochs.

  void merge(const StandbyRun& other) {
    spool_id = std::max(spool_id, other.spool_id);
    unknown_start = std::max(unknown_start, other.unknown_start);
    monitored_end = std::max(monitored_end, other.monitored_end);
    has_ended |= other.has_ended;
  }
  bool operator==(const StandbyRun&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(id, spool_id, unknown_start, monitored_end, has_ended);
  }
};

}  // namespace feedrelay
