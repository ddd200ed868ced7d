// The counters of a site's outputs in /status and /metrics.
#pragma once

#include "media/endpoints/delivery.h"
#include "operations/monitoring/status_report.h"

namespace feedrelay {

// Adds those that write_counters shows.
void add_counters(DeliveryCounters& total, const DeliveryCounters& part);
void write_counters(const StatusSection& section, const DeliveryCounters& counters);

}  // namespace feedrelay
