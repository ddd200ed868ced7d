// What a host knows about true time.
#pragma once

#include "core/base/units.h"

namespace feedrelay {

// The error bound that Linux reports while no time service disciplines its clock.
inline constexpr Duration kUnsynchronizedClockError = 16s;

struct HostClock {
  Duration offset{};  // The wall clock minus the monotonic clock.
  Duration max_error = kUnsynchronizedClockError;
};

}  // namespace feedrelay
