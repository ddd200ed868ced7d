// What the subcommands that execute a scenario have in common: SCENARIO, --report, --seed and the exit status.
#pragma once

#include <CLI/App.hpp>
#include <functional>
#include <string>

#include "lab/check/report.h"

namespace feedrelay::lab {

inline constexpr int kExitFailure = 1;
inline constexpr int kExitBadUsage = 2;

// A transform for a seed option. CLI11 alone would read 010 as octal, and clamp a number that is too large.
CLI::Validator make_seed_validator();

struct CommandError {
  CommandError(Error error, int status = kExitFailure) : message(std::move(error.message)), exit_status(status) {}

  std::string message;
  int exit_status;
};

template <class Value = void>
using CommandResult = tl::expected<Value, CommandError>;

inline tl::unexpected<CommandError> make_usage_error(Error error) {
  return tl::unexpected(CommandError(std::move(error), kExitBadUsage));
}

// Returns `exit_status`.
int print_error(int exit_status, std::string_view message);

// `execute` runs when the subcommand is chosen, and `exit_status` is set afterwards. Returns the subcommand.
CLI::App* add_scenario_command(CLI::App& app, const std::string& name, const std::string& description, int& exit_status,
                               std::function<CommandResult<Report>(const Plan&)> execute);

}  // namespace feedrelay::lab
