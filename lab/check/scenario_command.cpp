#include "lab/check/scenario_command.h"

#include <absl/strings/numbers.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <limits>

namespace feedrelay::lab {
namespace {

constexpr uint64_t kMaxSeed = std::numeric_limits<int64_t>::max();

struct Arguments {
  std::string scenario_path;
  std::string report_path;
  std::optional<uint64_t> seed;
};

int execute_scenario(const Arguments& arguments, const std::function<CommandResult<Report>(const Plan&)>& execute) {
  Result<Scenario> scenario = load_scenario(arguments.scenario_path);
  if (!scenario) return print_error(kExitBadUsage, scenario.error().message);
  scenario->seed = arguments.seed.value_or(scenario->seed);
  std::error_code ignored;
  if (std::filesystem::equivalent(arguments.report_path, arguments.scenario_path, ignored)) {
    return print_error(kExitBadUsage, "--report names the scenario file");
  }
  // Opened first, so that a wrong path costs no run and an earlier report cannot pass for this run's.
  std::ofstream report_file;
  if (!arguments.report_path.empty()) report_file.open(arguments.report_path);
  const auto describe_write_error = [&] { return make_file_error("write", arguments.report_path).value().message; };
  if (report_file.fail()) return print_error(kExitBadUsage, describe_write_error());

  const CommandResult<Report> report = execute(make_plan(*scenario));
  if (!report) return print_error(report.error().exit_status, report.error().message);
  fmt::print("{}", format_verdict(*report));
  if (report_file.is_open()) report_file << report->dump(2, ' ', false, Report::error_handler_t::replace) << std::endl;
  if (report_file.fail()) return print_error(kExitFailure, describe_write_error());
  return (*report)["passed"].get<bool>() ? 0 : kExitFailure;
}

}  // namespace

CLI::Validator make_seed_validator() {
  const auto normalize_seed = [](std::string& text) -> std::string {
    uint64_t seed = 0;
    if (!absl::SimpleAtoi(text, &seed) || seed > kMaxSeed)
      return fmt::format("{} is invalid; expected a decimal integer from 0 to {}", quote_text(text), kMaxSeed);
    text = std::to_string(seed);
    return {};
  };
  return {normalize_seed, ""};
}

int print_error(int exit_status, std::string_view message) {
  fmt::print(stderr, "feedrelay-lab: {}\n", message);
  return exit_status;
}

CLI::App* add_scenario_command(CLI::App& app, const std::string& name, const std::string& description, int& exit_status,
                               std::function<CommandResult<Report>(const Plan&)> execute) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand(name, description);
  command->add_option("SCENARIO", arguments->scenario_path, "The scenario's TOML file")->required();
  command->add_option("--report", arguments->report_path, "Write the report to this JSON file");
  command->add_option("--seed", arguments->seed, "Replace the scenario's seed")
      ->type_name("N")
      ->transform(make_seed_validator());
  command->callback(
      [arguments, &exit_status, execute = std::move(execute)] { exit_status = execute_scenario(*arguments, execute); });
  return command;
}

}  // namespace feedrelay::lab
