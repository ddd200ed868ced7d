// The values of spreadsheet cells, as people type them and spreadsheets format them. Nothing ambiguous is guessed.
#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>
#include <vector>

#include "core/base/error.h"
#include "core/base/units.h"

namespace feedrelay {

enum class DateOrder : uint8_t { kUnknown, kDayFirst, kMonthFirst };

struct TimeConventions {
  std::optional<absl::TimeZone> zone;  // Of the times that name none.
  DateOrder date_order = DateOrder::kUnknown;
};

// A name of the tz database, UTC, or an offset such as +02:00.
Result<absl::TimeZone> parse_time_zone(const std::string& text);
// A date and a time of day, or Unix seconds. With `allows_date_alone`, a date stands for its first instant.
Result<WallTime> parse_cell_time(const std::string& text, const TimeConventions& conventions, bool allows_date_alone);
// Whether `text` starts like a date.
bool is_like_time(const std::string& text);

Result<bool> parse_cell_flag(const std::string& text);
Result<uint32_t> parse_cell_count(const std::string& text, uint32_t minimum, uint32_t maximum);
// Commas, semicolons, bars and white space separate the items.
std::vector<std::string> split_cell_list(const std::string& text);

}  // namespace feedrelay
