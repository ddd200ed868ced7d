#include "lab/simulate/command.h"

#include <CLI/CLI.hpp>

#include "lab/check/scenario_command.h"
#include "lab/simulate/log_context.h"
#include "lab/simulate/simulation.h"

namespace feedrelay::lab {

void add_simulate_commands(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<SimulationOptions>();
  const auto simulate = [options](const Plan& plan) -> Result<Report> {
    configure_simulation_logging();
    return Simulation(plan, *options).finish();
  };
  add_scenario_command(app, "simulate", "Execute a scenario in virtual time", exit_status, simulate)
      ->add_option("--workers", options->worker_count, "Workers of each relay")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
}

}  // namespace feedrelay::lab
