// Ends a process whose orderly stop is blocked, as by a hung disk or an unread log pipe.
#pragma once

#include <optional>

#include "core/base/units.h"

namespace feedrelay {

// For the writes that follow the end of a command's event loop.
inline constexpr Duration kExitTimeout = 1s;

// The longest orderly stop, and the exit status of one that has been cut short.
struct StopTimeout {
  Duration duration{};
  int exit_status = 0;
};

// Starts a thread that ends the process `timeout` after the first stop signal that a SignalWatcher has handled, or
// kExitTimeout after the second one, with exit status 0. Call it at most once.
void enforce_stop_deadline(std::optional<StopTimeout> timeout);
// Async-signal-safe.
void record_stop_signal();

}  // namespace feedrelay
