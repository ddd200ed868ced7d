// The ratios that are computed from the traffic meter.
#pragma once

#include <vector>

#include "lab/check/publication_record.h"
#include "lab/check/totals.h"
#include "lab/link/traffic_meter.h"

namespace feedrelay::lab {

// Intercontinental IP bytes per payload byte that had to cross. The ratios are 0 if nothing had to cross.
struct Overhead {
  double total = 0;
  double worst_window = 0;  // Of 2 s.
  Duration worst_window_time{};
  std::vector<double> by_second;
  uint64_t bulk_bytes = 0;
};

Overhead compute_overhead(const Plan& plan, const PublicationRecord& record, TrafficMeter meter,
                          const std::vector<SubscriptionOutcome>& outcomes);

// IP bytes sent to subscribers per payload byte of their streams; 0 without any.
double compute_access_overhead(TrafficMeter meter, const CheckTotals& totals);
// The share of the IP bytes sent to subscribers that links have dropped, at random or from a full queue.
double compute_access_drop_percent(TrafficMeter meter);

// The bytes of ingests and gateways in the worst 2 s, divided by those in the 2 s before the first fault, or without a
// fault in the publishers' last 2 s. Empty if they sent nothing then.
std::optional<double> compute_relay_amplification(const Plan& plan, TrafficMeter meter);

}  // namespace feedrelay::lab
