// feedrelay archive: records feeds to a directory, and serves saving, rebuild and replay.
#include <CLI/CLI.hpp>

#include "app/cli/command.h"
#include "app/cli/option_checks.h"
#include "app/cli/process_setup.h"
#include "app/daemon/archive_host.h"
#include "archive/save/directories.h"
#include "archive/storage/device_id.h"

namespace feedrelay {
namespace {

struct ArchiveArguments {
  std::string config_path;
  std::string node_name;
  std::string data_directory;
  double scrub_mbps = ArchiveOptions{}.scrub_rate.to_mbps();
  bool uses_on_demand_memory = false;
};

ExitStatus run_archive_command(const ArchiveArguments& arguments) {
  prepare_node_signals(kNodeStopTimeout);
  Result<NodeSetup> setup = load_node_setup(arguments.config_path, arguments.node_name);
  if (!setup) return report_setup_failure(setup.error());
  if (setup->node.role != Role::kArchive) {
    return report_failure(ExitStatus::kBadUsage,
                          {fmt::format("node \"{}\" has the role {}; run it with `feedrelay relay`", setup->node.name,
                                       get_role_name(setup->node.role))});
  }
  setup->uses_on_demand_memory = arguments.uses_on_demand_memory;
  Result<std::unique_ptr<Disk>> disk = open_archive_disk(arguments.data_directory);
  if (!disk) return report_setup_failure(disk.error().add_context("--data-dir"));
  const Result<DiskIds> disk_ids = read_disk_ids(arguments.data_directory);
  if (!disk_ids) return report_failure(ExitStatus::kFailure, disk_ids.error());
  const Result<> result =
      run_archive(*setup, {.scrub_rate = DataRate::from_mbps(arguments.scrub_mbps), .disk_ids = *disk_ids},
                  std::move(*disk), std::filesystem::path(arguments.data_directory) / "delivery");
  return result ? ExitStatus::kSuccess : report_failure(ExitStatus::kFailure, result.error());
}

CommandAction define_command(CLI::App& command) {
  auto arguments = std::make_shared<ArchiveArguments>();
  command.add_option("--config", arguments->config_path, "The network.toml")->type_name("FILE")->required();
  command.add_option("--node", arguments->node_name, "This archive's name in it")->type_name("NAME")->required();
  command.add_option("--data-dir", arguments->data_directory, "Where to keep the recordings; created if necessary")
      ->type_name("DIR")
      ->required();
  command.add_option("--scrub-mbps", arguments->scrub_mbps, "How fast to reread the recordings in search of damage")
      ->check(make_range_check(1.0, 100000.0))
      ->capture_default_str();
  command.add_flag("--on-demand-memory", arguments->uses_on_demand_memory,
                   "Hold memory only for the carried feeds; needs a host that supplies pages fast");
  command.footer(
      "SIGHUP reloads the configuration. SIGTERM and SIGINT stop the archive; so may SIGKILL, without harm.");
  return [arguments] { return run_archive_command(*arguments); };
}

const CommandRegistration kRegistration("archive", "Run an archive", define_command);

}  // namespace
}  // namespace feedrelay
