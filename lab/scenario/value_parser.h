// The kinds of value that several tables of a scenario share. Errors are recorded in the TomlDocument.
#pragma once

#include <utility>

#include "lab/scenario/scenario.h"
#include "operations/admin/toml_reader.h"

namespace feedrelay::lab {

inline constexpr double kMaxMilliseconds = 60'000;
inline constexpr double kMaxRateMbps = 1e7;
inline constexpr int64_t kMaxSubscriptions = 1'000'000;

size_t parse_count(TomlValue value, int64_t minimum, int64_t maximum);
// An integer below `count`.
size_t parse_index(TomlValue value, size_t count);
Duration parse_seconds(TomlValue value, double minimum);
// The elements of a [min, max] pair, or a plain value twice.
std::pair<TomlValue, TomlValue> split_pair(TomlValue value);
NumberRange parse_range(TomlValue value, double minimum, double maximum);
NumberRange parse_clock_offset(TomlValue value);
LinkSettings parse_link_settings(TomlValue table);

}  // namespace feedrelay::lab
