#include "app/cli/command.h"

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <map>
#include <string>

#include "app/cli/process_setup.h"
#include "core/security/protocol_version.h"
#include "core/security/software_version.h"
#include "operations/admin/logging.h"

namespace feedrelay {
namespace {

constexpr const char* kExitStatusHelp =
    "Run `feedrelay SUBCOMMAND --help` for the options of a subcommand.\n\n"
    "Exit status:\n"
    "  0  success, or stopped by SIGINT or SIGTERM\n"
    "  1  any other failure\n"
    "  2  bad usage or configuration\n"
    "  3  final refusal\n"
    "  4  incomplete replay";

struct CommandDefinition {
  const char* description;
  CommandRegistration::DefineFunction define;
};

std::map<std::string, CommandDefinition>& get_command_definitions() {
  static std::map<std::string, CommandDefinition> definitions;
  return definitions;
}

void add_logging_options(CLI::App& command, LoggingOptions& options) {
  command.add_option("--log-level", options.level, "Lowest severity to write to standard error")
      ->transform(CLI::IsMember({"debug", "info", "warning", "error"}, CLI::ignore_case))
      ->capture_default_str()
      ->group("Logging");
  command.add_option("--log-format", options.format, "Plain text, or one JSON object per line")
      ->transform(CLI::IsMember({"text", "json"}, CLI::ignore_case))
      ->capture_default_str()
      ->group("Logging");
}

}  // namespace

ExitStatus report_failure(ExitStatus status, const Error& error) {
  spdlog::error("{}", error.message);
  return status;
}

CommandRegistration::CommandRegistration(const char* name, const char* description, DefineFunction define) noexcept {
  get_command_definitions()[name] = {description, define};
}

ExitStatus run_command_line(int argument_count, const char* const* arguments) {
  CLI::App program("Relays live video feeds between continents, on time and without loss.", "feedrelay");
  program.set_version_flag("--version",
                           fmt::format("feedrelay {} (protocol {})", get_own_version().release, kProtocolVersion));
  program.set_help_all_flag("--help-all", "Print the help of every subcommand and exit");
  program.require_subcommand(0, 1);
  LoggingOptions logging_options;
  std::map<const CLI::App*, CommandAction> actions;
  for (const auto& [name, definition] : get_command_definitions()) {
    CLI::App* command = program.add_subcommand(name, definition.description);
    actions[command] = definition.define(*command);
    add_logging_options(*command, logging_options);
  }
  // Set last, so that the subcommands do not inherit it.
  program.footer(kExitStatusHelp);

  try {
    program.parse(argument_count, arguments);
    // require_subcommand(1) would report a misspelled subcommand as a missing one.
    if (program.get_subcommands().empty()) throw CLI::RequiredError::Subcommand(1);
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? ExitStatus::kSuccess : ExitStatus::kBadUsage;
  }
  const LoggingScope logging(logging_options);
  try {
    const ExitStatus status = actions.at(program.get_subcommands().front())();
    const Result<> flushed = flush_standard_output();
    return flushed ? status : report_failure(ExitStatus::kFailure, flushed.error());
  } catch (const std::exception& error) {
    return report_failure(ExitStatus::kFailure, {error.what()});
  }
}

}  // namespace feedrelay
