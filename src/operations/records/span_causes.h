// The causes of a span's gap. A party is named only on a recorded fact about the same packets.
#pragma once

#include "operations/records/feed_timeline.h"

namespace feedrelay {

class SpanCauses {
 public:
  explicit SpanCauses(const NetworkHistory& history) : history_(history) {}

  // Appends the time from `start` to `end`, in which `record` implies `reported`. That is the record's own time, or
  // else the unreported time after it.
  void add_intervals(const Record& record, Outcome reported, WallTime start, WallTime end,
                     std::vector<Interval>& timeline) const;

 private:
  void add_phase(const Record& record, Outcome reported, WallTime start, const Phase& phase, Duration slot_offset,
                 std::vector<Interval>& timeline) const;

  const NetworkHistory& history_;
  mutable std::map<std::string, FeedTimeline> feeds_;  // Built at their first use.
};

}  // namespace feedrelay
