#include "lab/run/command.h"

#include <sched.h>

#include <CLI/CLI.hpp>

#include "lab/check/scenario_command.h"
#include "lab/run/run.h"
#include "lab/run/standalone_emulator.h"
#include "lab/run/synthetic_publisher.h"

namespace feedrelay::lab {
namespace {

constexpr size_t kMaxThreadCount = 64;

void add_run_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<RunOptions>();
  CLI::App* command =
      add_scenario_command(app, "run", "Run a scenario with real processes, sockets and disks", exit_status,
                           [options](const Plan& plan) { return run_plan(plan, *options); });
  command->add_option("--work-dir", options->work_directory, "Keep profiles, nodes.json and logs in this directory")
      ->type_name("DIR");
  command->add_flag("--on-demand-memory", options->uses_on_demand_memory, "Pass this option to every node");
  command->add_option("--edge-workers", options->edge_worker_count, "Workers per edge; by default chosen from the load")
      ->check(CLI::Range(size_t{1}, kMaxThreadCount));
  command
      ->add_option("--load-threads", options->load_thread_count,
                   "Load generator threads; by default chosen from the load")
      ->check(CLI::Range(size_t{1}, kMaxThreadCount));
  command
      ->add_option("--subscriber-processes", options->subscriber_process_count,
                   "Subscriptions that are real `feedrelay subscribe` processes; by default up to 16")
      ->check(CLI::Range(size_t{0}, kMaxThreadCount));
  command
      ->add_option("--node-cores", options->node_core_count,
                   "Run relays and archives on this many cores, and the load generator and the rest on the others")
      ->check(CLI::Range(size_t{1}, size_t{CPU_SETSIZE}));
  command->add_flag_callback(
      "--no-gro", [options] { options->uses_gro = false; }, "Receive without UDP GRO in the load generator");
  command->add_flag("--ignore-sync", options->ignores_sync,
                    "Make syncs ineffective on nodes that lose power, to show that the lab detects the loss");
}

void add_emulate_command(CLI::App& app, int& exit_status) {
  const auto scenario_path = std::make_shared<std::string>();
  const auto forwardings = std::make_shared<std::vector<std::string>>();
  CLI::App* command = app.add_subcommand("emulate", "Proxy any UDP traffic through a scenario's links until a signal");
  command->add_option("SCENARIO", *scenario_path, "The scenario's TOML file")->required();
  command
      ->add_option("--forward", *forwardings,
                   "Forward IP:PORT LISTEN to IP:PORT TARGET as if host FROM, such as gateway:0:0 or subscriber:0, "
                   "had dialled host TO on path PATH")
      ->type_name("LISTEN,TARGET,FROM,TO[,PATH]")
      ->allow_extra_args(false)
      ->required();
  command->callback([scenario_path, forwardings, &exit_status] {
    const CommandResult<> result = run_standalone_emulator(*scenario_path, *forwardings);
    if (!result) exit_status = print_error(result.error().exit_status, result.error().message);
  });
}

void add_publisher_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<SyntheticPublisherOptions>();
  CLI::App* command = app.add_subcommand(kSyntheticPublisherCommand, "Internal to run")->group("");
  command->add_option("SCENARIO", options->scenario_path)->required();
  command->add_option("SEED", options->seed)->required();
  command->add_option("PUBLISHER_INDEX", options->publisher_index)->required();
  command->add_option("PROFILE", options->profile_path)->required();
  command->add_option("SPOOL_DIRECTORY", options->spool_directory)->required();
  command->add_option("MEMORY_DESCRIPTOR", options->memory_descriptor)->required();
  command->callback([options, &exit_status] {
    const Result<> result = run_synthetic_publisher(*options);
    if (!result) exit_status = print_error(kExitFailure, result.error().message);
  });
}

}  // namespace

void add_run_commands(CLI::App& app, int& exit_status) {
  add_run_command(app, exit_status);
  add_emulate_command(app, exit_status);
  add_publisher_command(app, exit_status);
}

}  // namespace feedrelay::lab
