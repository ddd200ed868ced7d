// Process-wide settings of signals, resource limits and the standard streams.
#pragma once

#include <vector>

#include "core/base/error.h"
#include "core/base/units.h"
#include "platform/stop_deadline.h"

namespace feedrelay {

// Call it before any file is opened.
void prepare_process();
// While no SignalWatcher exists, the stop signals end the process at once with exit status 0. While one exists,
// `timeout` applies as in enforce_stop_deadline.
void exit_on_stop_signals(std::optional<StopTimeout> timeout = {});
// The same, and a SIGHUP is kept for the next SignalWatcher, so that a reload during start-up does not kill the
// process.
void prepare_node_signals(std::optional<StopTimeout> timeout = {});
// For a command that ends by itself: the stop signals, and SIGHUP unless it is ignored, as under nohup(1).
std::vector<int> list_interrupt_signals();
// Ends the process with `exit_status` if it still runs after `timeout`, for instance in a join of a hung disk's thread.
void schedule_exit(Duration timeout, int exit_status);
// Fails if anything that was printed to the standard output could not be written.
Result<> flush_standard_output();

}  // namespace feedrelay
