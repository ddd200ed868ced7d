// Decides up to which time a subscription's totals can no longer change. journal/final-totals.md has the reasons.
#pragma once

#include "operations/records/finding.h"

namespace feedrelay {

// `series` are the records of one subscription, by index, and `timeline` is their attribution at `now`. The totals of
// a period that ends at or before the result are final. It is kOngoing if those of any period are.
WallTime find_final_time(const EventIndex& events, std::span<const Record> series, std::span<const Interval> timeline,
                         WallTime now);

}  // namespace feedrelay
