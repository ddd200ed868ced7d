// The entry point of the process that runs librist for one input or output.
#pragma once

namespace feedrelay {

// Each program that opens rist:// URLs calls it at the start of main. It returns unless this process is a worker.
void run_rist_worker_if_requested(int argument_count, char** arguments);

}  // namespace feedrelay
