// Prefixes the protocol's log lines with the virtual time and the name of the machine that is running.
#pragma once

#include <string_view>

#include "base/units.h"

namespace feedrelay::lab {

struct LogContext {
  Duration time{};
  std::string_view machine_name;
};

inline thread_local LogContext log_context;

// Logs to standard error at the level in SPDLOG_LEVEL, or else only critical messages.
void configure_simulation_logging();

}  // namespace feedrelay::lab
