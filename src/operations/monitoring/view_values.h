// The JSON values of the network view. An unknown or unlimited one is null.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "core/base/units.h"

namespace feedrelay {

inline nlohmann::json create_rate_value(DataRate rate) {
  return rate >= kUnlimitedRate ? nlohmann::json() : nlohmann::json(static_cast<uint64_t>(rate.bytes_per_second));
}

inline nlohmann::json create_duration_value(const std::optional<Duration>& duration) {
  return duration ? nlohmann::json(static_cast<double>(*duration / 1us) / 1e6) : nlohmann::json();
}

}  // namespace feedrelay
