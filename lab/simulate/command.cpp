#include "lab/simulate/command.h"

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "archive/protocol/replica_placement.h"
#include "lab/check/scenario_command.h"
#include "lab/simulate/billing_check.h"
#include "lab/simulate/log_context.h"
#include "lab/simulate/simulation.h"
#include "lab/simulate/sweep.h"
#include "platform/worker_pool.h"

namespace feedrelay::lab {
namespace {

constexpr double kDiskOverheadFactor = 1.5;
const CLI::Range kJobRange(1, 1024);

// Simulated disks are in memory.
Result<> check_memory(const Plan& plan) {
  DataRate rate;
  for (size_t index = 0; index < plan.scenario.feeds.count; ++index) rate += plan.feeds[index].bitrate;
  const auto copy_count = static_cast<double>(std::min(kReplicaCount, plan.scenario.topology.archives));
  const double required_bytes = kDiskOverheadFactor * copy_count * rate.get_bytes(plan.scenario.duration);
  const double installed_bytes =
      static_cast<double>(sysconf(_SC_PHYS_PAGES)) * static_cast<double>(sysconf(_SC_PAGESIZE));
  if (required_bytes <= installed_bytes) return {};
  return make_error("the simulated disks need {:.1f} GB of memory, and this host has {:.1f} GB", required_bytes / 1e9,
                    installed_bytes / 1e9);
}

const CLI::Option* add_billing_flag(CLI::App& command) {
  return command.add_flag("--billing")->description("Check only the delivery records; a seed has further blackouts");
}

void add_sweep_command(CLI::App& app, int& exit_status) {
  struct Arguments {
    uint64_t first_seed = 0;
    int64_t seed_count = 100;
    size_t job_count = count_available_cores();
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand("sweep", "Simulate the random scenarios of a range of seeds");
  command->add_option("--first", arguments->first_seed, "The first seed")
      ->transform(make_seed_validator())
      ->capture_default_str();
  command->add_option("--count", arguments->seed_count, "The number of seeds")
      ->check(CLI::Range(1, 1'000'000'000))
      ->capture_default_str();
  command->add_option("--jobs", arguments->job_count, "Simulations at a time")->check(kJobRange)->capture_default_str();
  const CLI::Option* billing = add_billing_flag(*command);
  command->callback([arguments, billing, &exit_status] {
    configure_simulation_logging();
    const std::vector<uint64_t> failed_seeds =
        sweep_seeds(arguments->first_seed, arguments->seed_count, arguments->job_count, static_cast<bool>(*billing));
    fmt::print("{} of {} seeds failed{}{}\n", failed_seeds.size(), arguments->seed_count,
               failed_seeds.empty() ? "" : ": ", fmt::join(failed_seeds, " "));
    exit_status = failed_seeds.empty() ? 0 : kExitFailure;
  });
}

void add_generate_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("generate", "Print the random scenario of a seed");
  const CLI::Option* seed =
      command->add_option("SEED", "A seed, as in sweep")->required()->transform(make_seed_validator());
  const CLI::Option* reduce =
      command->add_flag("--reduce")->description("Leave out the events that the seed's failure does not need");
  const CLI::Option* billing = add_billing_flag(*command);
  command->callback([seed, reduce, billing] {
    configure_simulation_logging();
    const auto generate = *reduce ? reduce_scenario : generate_sweep_scenario;
    fmt::print("{}", generate(seed->as<uint64_t>(), static_cast<bool>(*billing)).get_text());
  });
}

}  // namespace

void add_simulate_commands(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<SimulationOptions>(SimulationOptions{.thread_count = count_available_cores()});
  const auto simulate = [options](const Plan& plan) -> CommandResult<Report> {
    if (plan.scenario.srt_sockets + plan.scenario.srt_groups > 0)
      return make_usage_error({"SRT callers work only in run"});
    configure_simulation_logging();
    return check_memory(plan).map(
        [&] { return options->keeps_records ? check_billing(plan) : Simulation(plan, *options).finish(); });
  };
  CLI::App* command =
      add_scenario_command(app, "simulate", "Execute a scenario in virtual time", exit_status, simulate);
  command->add_flag("--billing", options->keeps_records, "Check only the delivery records");
  command->add_option("--jobs", options->thread_count, "Threads for a large scenario; the result is the same")
      ->check(kJobRange)
      ->capture_default_str();
  add_sweep_command(app, exit_status);
  add_generate_command(app);
}

}  // namespace feedrelay::lab
