// Prefixes the protocol's log lines with the virtual time and the name of the machine that is running.
#pragma once

#include <string_view>

#include "lab/scenario/scenario.h"

namespace feedrelay::lab {

struct LogContext {
  Duration time{};
  std::string_view machine_name;
  const Scenario* scenario = nullptr;
};

inline thread_local LogContext log_context;

// Logs to standard error at the level in SPDLOG_LEVEL, or else only critical messages. An abort, as from a failed
// check, prints the scenario, the seed, the time and the machine.
void configure_simulation_logging();

}  // namespace feedrelay::lab
