// Checks that subscriptions were refused only when their region was full.
#pragma once

#include "lab/check/report.h"

namespace feedrelay::lab {

// Adds a failure to measurements.totals for each subscription that was refused although it would have fitted.
void check_capacity_refusals(const Plan& plan, Measurements& measurements);

}  // namespace feedrelay::lab
