// feedrelay relay: runs an ingest, a gateway or an edge.
#include <CLI/CLI.hpp>

#include "app/cli/command.h"
#include "app/cli/process_setup.h"
#include "app/daemon/relay_host.h"

namespace feedrelay {
namespace {

struct RelayArguments {
  std::string config_path;
  std::string node_name;
};

ExitStatus run_relay(const RelayArguments& arguments) {
  prepare_node_signals();
  Result<NodeSetup> setup = load_node_setup(arguments.config_path, arguments.node_name);
  if (!setup) return report_failure(ExitStatus::kBadUsage, setup.error());
  if (setup->node.role == Role::kArchive) {
    return report_failure(
        ExitStatus::kBadUsage,
        {fmt::format("node \"{}\" is an archive; run it with `feedrelay archive`", setup->node.name)});
  }
  const Result<> result = RelayHost::open(std::move(*setup)).and_then([](const auto& host) { return host->run(); });
  return result ? ExitStatus::kSuccess : report_failure(ExitStatus::kFailure, result.error());
}

CommandAction define_command(CLI::App& command) {
  auto arguments = std::make_shared<RelayArguments>();
  command.add_option("--config", arguments->config_path, "The network's configuration")->required()->type_name("FILE");
  command.add_option("--node", arguments->node_name, "This node's name in the configuration")
      ->required()
      ->type_name("NAME");
  command.footer(
      "The node's key is keys/NAME.toml, next to the configuration.\n\n"
      "Signals:\n"
      "  SIGHUP           reload the configuration; an invalid one is rejected and the old one stays\n"
      "  SIGTERM, SIGINT  move downstream peers to other nodes, then exit, within 5 s; a second signal exits at once");
  return [arguments] { return run_relay(*arguments); };
}

const CommandRegistration kRegistration("relay", "Run an ingest, a gateway or an edge", define_command);

}  // namespace
}  // namespace feedrelay
