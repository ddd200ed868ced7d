// Decides up to which time a subscription's totals can no longer change. journal/final-totals.md has the reasons.
#pragma once

#include "core/config/network_config.h"
#include "operations/records/finding.h"

namespace feedrelay {

// Since when all ingests of the venue of `feed` have been unreachable, so that a match may have begun without a record.
// It is kOngoing if one of them has been reachable for long enough to report its publishers.
WallTime find_ingest_loss_time(const NetworkConfig& config, const EventIndex& events, const std::string& feed,
                               WallTime now);

// `series` are the records of one subscription, by index, and `timeline` is their attribution at `now`. The totals of
// a period that ends at or before the result are final. It is kOngoing if those of any period are.
WallTime find_final_time(std::span<const Record> series, std::span<const Interval> timeline, WallTime ingest_loss_time,
                         WallTime now);

}  // namespace feedrelay
