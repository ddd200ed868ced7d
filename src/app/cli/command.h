// The subcommands of `feedrelay`, one per source file.
#pragma once

#include <functional>

#include "core/base/error.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace feedrelay {

enum class ExitStatus : int {
  kSuccess = 0,  // Also after SIGINT and SIGTERM.
  kFailure = 1,
  kBadUsage = 2,  // Of the command line, the configuration or a profile.
  kRefused = 3,
  kIncompleteReplay = 4,
};

// Logs `error` and returns `status`.
ExitStatus report_failure(ExitStatus status, const Error& error);
// As report_failure, with kBadUsage unless `error` is transient: the units are not restarted after that status.
inline ExitStatus report_setup_failure(const Error& error) {
  return report_failure(error.is_transient ? ExitStatus::kFailure : ExitStatus::kBadUsage, error);
}

// Runs once the command line is parsed and logging is set up.
using CommandAction = std::function<ExitStatus()>;

// Defined at namespace scope in a subcommand's source file, to add that subcommand to the program.
struct CommandRegistration {
  // Adds the subcommand's options to `command`, and returns the action that uses their values.
  using DefineFunction = CommandAction (*)(CLI::App& command);
  CommandRegistration(const char* name, const char* description, DefineFunction define) noexcept;
};

// Parses the command line and runs the subcommand that it names.
ExitStatus run_command_line(int argument_count, const char* const* arguments);

}  // namespace feedrelay
