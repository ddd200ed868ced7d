// The kernel's record of when the datagrams in a socket have arrived.
#pragma once

#include <optional>

#include "base/units.h"

namespace feedrelay {

// Applies to the datagrams that arrive from now on. It adds no control message to them.
void enable_input_timestamps(int descriptor);
// For how long the oldest queued datagram has waited, by the wall clock. Nullopt if there is none.
std::optional<Duration> peek_input_wait(int descriptor);

}  // namespace feedrelay
