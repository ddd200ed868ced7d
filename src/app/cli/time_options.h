// The values of the options that name a time. All of them accept the same forms.
#pragma once

#include <optional>
#include <string>

#include "core/base/error.h"
#include "core/base/units.h"

namespace feedrelay {

inline constexpr std::chrono::years kMaxGrantLifetime{100};

// Each sets `time` from the value of `option`, if it was given.
// Fails unless it is in the years 1970 to 2199.
Result<> parse_time(const char* option, const std::optional<std::string>& text, WallTime now,
                    std::optional<WallTime>& time);
// For a bound of packets or records. Clamps it to the times that those can have, which selects the same ones.
Result<> parse_time_bound(const char* option, const std::optional<std::string>& text, WallTime now,
                          std::optional<WallTime>& time);

// Of --expires, which has to be in the future.
Result<WallTime> parse_expiry(const std::string& text, WallTime now);

}  // namespace feedrelay
