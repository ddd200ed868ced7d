// Checks that subscriptions were suspended only during a shortage, in their order and with a true reason.
#pragma once

#include "lab/check/report.h"

namespace feedrelay::lab {

// In measurements.totals, moves every suspended packet that no shortage justifies to the missed ones.
void check_suspensions(const Plan& plan, const PublicationRecord& record, Measurements& measurements);

// The share of the accepted subscriptions that were suspended, at the worst moment, apart from excused suspensions.
double find_max_suspended_percent(const std::vector<SubscriptionOutcome>& outcomes);

}  // namespace feedrelay::lab
