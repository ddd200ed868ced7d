// What the time service of a scenario's host reports.
#pragma once

#include "core/base/host_clock.h"
#include "lab/scenario/plan.h"

namespace feedrelay::lab {

// That of NTP with a nearby server.
inline constexpr Duration kSynchronizedClockError = 2ms;

// A host whose clock the scenario makes wrong has no time service.
inline Duration get_reported_error(const ClockError& clock) {
  return clock.offset == 0s && clock.drift == 0 ? kSynchronizedClockError : kUnsynchronizedClockError;
}

}  // namespace feedrelay::lab
