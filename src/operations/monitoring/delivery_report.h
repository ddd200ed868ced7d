// The document behind /report and `feedrelay report`. docs/monitoring.md lists its fields.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "core/config/network_config.h"
#include "operations/records/record.h"

namespace feedrelay {

// RFC 3339 in UTC, with milliseconds.
std::string format_utc_time(WallTime time);

// Selects the `max_count` newest gaps and events, after skipping those of the offsets.
struct RowSelection {
  size_t max_count = SIZE_MAX;
  size_t gap_offset = 0;
  size_t event_offset = 0;
};

// `records` match `query`, and are in the order of their keys.
nlohmann::json create_delivery_report(const NetworkConfig& config, std::span<const Record> records,
                                      const RecordQuery& query, WallTime now, const RowSelection& selection = {});
// Adds `complete_until` to the `report` of `records`, which have every change that was published up to `covered_time`.
// Totals that are not complete become provisional.
void add_complete_time(nlohmann::json& report, std::span<const Record> records, const RecordQuery& query,
                       WallTime covered_time);

}  // namespace feedrelay
