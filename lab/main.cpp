// feedrelay-lab: executes scenarios with real processes or in virtual time.
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "lab/check/scenario_command.h"
#include "lab/run/command.h"
#include "lab/simulate/command.h"

int main(int argument_count, char** arguments) {
  using namespace feedrelay::lab;
  spdlog::set_default_logger(spdlog::stderr_logger_mt("lab"));
  spdlog::cfg::load_env_levels();

  CLI::App app("Checks feedrelay's promises under loss, failure and surge", "feedrelay-lab");
  app.require_subcommand(1);
  int exit_status = 0;
  add_simulate_commands(app, exit_status);
  add_run_commands(app, exit_status);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitBadUsage;
  }
  return exit_status;
}
