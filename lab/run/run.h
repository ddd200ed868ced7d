// Executes a plan with real processes, sockets and disks.
#pragma once

#include "lab/check/scenario_command.h"
#include "lab/run/run_options.h"

namespace feedrelay::lab {

// Prints progress to standard error. Fails if the run cannot start or is interrupted. However it ends, it leaves no
// process and no bulk data behind.
CommandResult<Report> run_plan(const Plan& plan, const RunOptions& options);

}  // namespace feedrelay::lab
