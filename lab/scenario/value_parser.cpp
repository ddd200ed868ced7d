#include "lab/scenario/value_parser.h"

#include <algorithm>
#include <cmath>

namespace feedrelay::lab {
namespace {

constexpr double kMaxSeconds = 86'400;
constexpr double kMaxClockOffsetMs = 365 * 86'400'000.0;

struct LinkKeyLimits {
  std::string_view name;
  double minimum;
  double maximum;
};

// In the order of LinkKey.
constexpr std::array<LinkKeyLimits, kLinkKeyCount> kLinkKeys{{
    {"rtt_ms", 0, kMaxMilliseconds},
    {"jitter_ms", 0, kMaxMilliseconds},
    {"loss_percent", 0, 100},
    {"loss_burst_packets", 1, 1e6},
    {"reorder_percent", 0, 100},
    {"duplicate_percent", 0, 100},
    {"rate_mbps", 0.001, kMaxRateMbps},
    {"queue_ms", 0, kMaxMilliseconds},
    {"mtu_bytes", 68, 65'535},
    {"policer_mbps", 0.001, kMaxRateMbps},
    {"policer_burst_ms", 0, kMaxMilliseconds},
}};

}  // namespace

// After an error a getter's result is arbitrary. Clamping keeps later steps of the parser well defined.
size_t parse_count(TomlValue value, int64_t minimum, int64_t maximum) {
  return static_cast<size_t>(std::clamp(value.get_integer(minimum, maximum), minimum, maximum));
}

size_t parse_index(TomlValue value, size_t count) {
  if (count == 0) value.reject("the scenario has no such item");
  return count == 0 ? 0 : parse_count(value, 0, static_cast<int64_t>(count) - 1);
}

Duration parse_seconds(TomlValue value, double minimum) {
  return Duration{std::llround(value.get_number(minimum, kMaxSeconds) * 1e9)};
}

std::pair<TomlValue, TomlValue> split_pair(TomlValue value) {
  if (!value.is_array()) return {value, value};
  const std::vector<TomlValue> elements = value.get_elements();
  if (elements.size() == 2) return {elements[0], elements[1]};
  value.reject("must be a number or a [min, max] pair");
  return {value, value};
}

NumberRange parse_range(TomlValue value, double minimum, double maximum) {
  const auto [low, high] = split_pair(value);
  const NumberRange range{low.get_number(minimum, maximum), high.get_number(minimum, maximum)};
  if (range.minimum > range.maximum) value.reject("the pair's min exceeds its max");
  return range;
}

NumberRange parse_clock_offset(TomlValue value) { return parse_range(value, -kMaxClockOffsetMs, kMaxClockOffsetMs); }

LinkSettings parse_link_settings(TomlValue table) {
  LinkSettings settings;
  for (size_t key = 0; key < kLinkKeyCount; ++key) {
    const LinkKeyLimits& limits = kLinkKeys[key];
    if (const auto value = table[limits.name]) settings[key] = parse_range(value, limits.minimum, limits.maximum);
  }
  return settings;
}

}  // namespace feedrelay::lab
