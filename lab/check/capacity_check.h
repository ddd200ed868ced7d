// Checks that subscriptions were refused only when their region was full.
#pragma once

#include "lab/check/report.h"

namespace feedrelay::lab {

inline constexpr double kHeadroomFactor = 1.25;
// The lab sees verdicts and departures at the subscribers, and the edges see them up to this much earlier or later.
inline constexpr Duration kObservationSkew = 2s;
// For how long a request may be queued.
inline constexpr Duration kQueueLimit = 30s;

// Adds a failure to measurements.totals for each subscription that was refused although it would have fitted.
void check_capacity_refusals(const Plan& plan, Measurements& measurements);

}  // namespace feedrelay::lab
