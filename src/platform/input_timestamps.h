// The kernel's record of when the datagrams in a socket have arrived.
#pragma once

#include <sys/socket.h>

#include <optional>

#include "core/base/units.h"
#include "platform/clock.h"

namespace feedrelay {

// Applies to the datagrams that arrive from now on.
void enable_input_timestamps(int descriptor);
// Nullopt if `control` is no timestamp.
std::optional<WallTime> parse_input_timestamp(const cmsghdr& control);
// For how long a datagram with `timestamp` has waited in a socket that was empty at `empty_time`. Zero if the wall
// clock has been stepped since then, or if `timestamp` is outside that interval and so from another clock.
Duration compute_input_wait(WallTime timestamp, const ClockPair& empty_time, const ClockPair& now);
// For how long the oldest queued datagram has waited, by the wall clock. Nullopt if there is none.
std::optional<Duration> peek_input_wait(int descriptor);

}  // namespace feedrelay
