// The verdict of a run or a simulation.
#pragma once

#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "lab/check/archive_checker.h"
#include "lab/check/publication_record.h"
#include "lab/check/totals.h"
#include "lab/link/traffic_meter.h"

namespace feedrelay::lab {

struct Measurements {
  CheckTotals totals;  // The host adds its own failures, such as a crashed node, to totals.failures.
  ArchiveTotals archive;
  Duration host_stall_max{};
  // By role: "ingest", "gateway", "edge", "archive" and any others.
  std::map<std::string, double> cpu_seconds;
  std::map<std::string, double> peak_rss_mb;
  // Whether the region's edges were measurably near CPU saturation around `time`. Unset: never.
  std::function<bool(size_t region, Duration time)> are_edges_saturated;
  // The same for SaturationMonitor::lacks_reserve.
  std::function<bool(size_t region, Duration time)> lacks_cpu_reserve;
};

// Keys keep their order. A host may add keys of its own.
using Report = nlohmann::ordered_json;

// Applies the checks that need all subscriptions, and the scenario's [expect] table.
Report make_report(const Plan& plan, const PublicationRecord& record, TrafficMeter meter, Measurements measurements);

// A few lines for a terminal.
std::string format_verdict(const Report& report);

}  // namespace feedrelay::lab
