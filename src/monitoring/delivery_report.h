// The document behind /report and `feedrelay report`. docs/monitoring.md lists its fields.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "records/record.h"
#include "routing/network_config.h"

namespace feedrelay {

// RFC 3339 in UTC, with milliseconds.
std::string format_utc_time(WallTime time);

// `records` match `query`, and are in the order of their keys. Lists the `max_row_count` newest gaps and events.
nlohmann::json create_delivery_report(const NetworkConfig& config, std::span<const Record> records,
                                      const RecordQuery& query, WallTime now, size_t max_row_count = SIZE_MAX);
// Adds `complete_until` to the `report` of `records`, which have every change that was published up to `covered_time`.
void add_complete_time(nlohmann::json& report, std::span<const Record> records, const RecordQuery& query,
                       WallTime covered_time);

}  // namespace feedrelay
