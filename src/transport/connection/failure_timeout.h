#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace feedrelay {

// The silence after which a receiver gives up on its upstream: half of the interruption that a healthy path may have.
constexpr Duration get_failure_timeout(Duration delay) { return std::clamp<Duration>(delay / 10, 60ms, 300ms); }

}  // namespace feedrelay
