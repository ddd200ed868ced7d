// Backbone overhead: intercontinental IP bytes per payload byte that had to cross.
#pragma once

#include <vector>

#include "lab/check/publication_record.h"
#include "lab/check/totals.h"
#include "lab/link/backbone_meter.h"

namespace feedrelay::lab {

// The ratios are 0 if nothing had to cross.
struct Overhead {
  double total = 0;
  double worst_window = 0;  // Of 2 s.
  Duration worst_window_time{};
  uint64_t bulk_bytes = 0;
};

Overhead compute_overhead(const Plan& plan, const PublicationRecord& record, BackboneMeter meter,
                          const std::vector<SubscriptionOutcome>& outcomes);

}  // namespace feedrelay::lab
