// `feedrelay-lab emulate`: a scenario's links for any UDP protocol.
#pragma once

#include <string>
#include <vector>

#include "lab/check/scenario_command.h"

namespace feedrelay::lab {

// Each of `forwardings` is LISTEN,TARGET,FROM,TO[,PATH]. Writes a JSON line to standard output at time zero, and
// another at SIGINT or SIGTERM, after which it returns. Of the events, it applies cut, impair and flap.
CommandResult<> run_standalone_emulator(const std::string& scenario_path, const std::vector<std::string>& forwardings);

}  // namespace feedrelay::lab
