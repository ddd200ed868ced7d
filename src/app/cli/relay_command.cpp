// feedrelay relay: runs an ingest, a gateway or an edge.
#include <CLI/CLI.hpp>

#include "app/cli/command.h"
#include "app/cli/option_checks.h"
#include "app/cli/process_setup.h"
#include "app/daemon/joined_edge.h"
#include "app/daemon/relay_host.h"
#include "operations/admin/config_values.h"
#include "platform/huge_code_pages.h"

namespace feedrelay {
namespace {

struct RelayArguments {
  std::string config_path;
  std::string node_name;
  std::optional<std::string> token_path;
  std::string state_directory;
  std::vector<std::string> addresses;
  std::vector<std::string> listen_addresses;
  std::optional<std::string> admin_address;
  std::optional<double> uplink_mbps;
  size_t worker_count = 0;
  bool uses_on_demand_memory = false;
};

Result<> parse_addresses(const char* option, const std::vector<std::string>& texts,
                         decltype(&parse_dial_address) parse_address, std::vector<SocketAddress>& addresses) {
  if (texts.size() > kMaxPaths)
    return make_error("{} is given {} times; expected at most {}, one per path", option, texts.size(), kMaxPaths);
  for (const std::string& text : texts) {
    const Result<SocketAddress> address = parse_address(text, resolve_node_host);
    if (!address) return tl::unexpected(address.error().add_context(option));
    if (std::ranges::count(addresses, *address) > 0) return make_error("{} {} is given twice", option, text);
    addresses.push_back(*address);
  }
  return {};
}

Result<JoinOptions> parse_join_options(const RelayArguments& arguments) {
  JoinOptions options{
      arguments.token_path.value(), arguments.state_directory, {.worker_count = arguments.worker_count}};
  options.uses_on_demand_memory = arguments.uses_on_demand_memory;
  NodeConfig& node = options.node;
  if (arguments.uplink_mbps) options.uplink_rate = DataRate::from_mbps(*arguments.uplink_mbps);
  if (arguments.admin_address) {
    const Result<SocketAddress> address = parse_listen_address(*arguments.admin_address, resolve_node_host);
    if (!address) return tl::unexpected(address.error().add_context("--admin-address"));
    node.admin_address = *address;
  }
  return parse_addresses("--address", arguments.addresses, parse_dial_address, node.addresses)
      .and_then([&] {
        return parse_addresses("--listen-address", arguments.listen_addresses, parse_listen_address,
                               node.listen_addresses);
      })
      .map([&] { return std::move(options); });
}

ExitStatus run_joined_edge(const RelayArguments& arguments) {
  prepare_node_signals(kNodeStopTimeout);
  map_code_on_huge_pages();
  const Result<std::unique_ptr<JoinedEdge>> edge = parse_join_options(arguments).and_then(JoinedEdge::open);
  if (!edge) return report_setup_failure(edge.error());
  const Result<> result = (*edge)->run();
  if (result) return ExitStatus::kSuccess;
  return report_failure((*edge)->is_refused() ? ExitStatus::kRefused : ExitStatus::kFailure, result.error());
}

ExitStatus run_relay(const RelayArguments& arguments) {
  if (arguments.config_path.empty())
    return report_failure(ExitStatus::kBadUsage, {"--config FILE and --node NAME are required, or else --join FILE"});
  prepare_node_signals(kNodeStopTimeout);
  map_code_on_huge_pages();
  Result<NodeSetup> setup = load_node_setup(arguments.config_path, arguments.node_name);
  if (!setup) return report_setup_failure(setup.error());
  if (setup->node.role == Role::kArchive) {
    return report_failure(
        ExitStatus::kBadUsage,
        {fmt::format("node \"{}\" is an archive; run it with `feedrelay archive`", setup->node.name)});
  }
  setup->uses_on_demand_memory = arguments.uses_on_demand_memory;
  const Result<> result = RelayHost::open(std::move(*setup)).and_then([](const auto& host) { return host->run(); });
  return result ? ExitStatus::kSuccess : report_failure(ExitStatus::kFailure, result.error());
}

CommandAction define_command(CLI::App& command) {
  auto arguments = std::make_shared<RelayArguments>();
  CLI::Option* config =
      command.add_option("--config", arguments->config_path, "The network's configuration")->type_name("FILE");
  CLI::Option* node =
      command.add_option("--node", arguments->node_name, "This node's name in the configuration")->type_name("NAME");
  config->needs(node);
  command.add_flag("--on-demand-memory", arguments->uses_on_demand_memory,
                   "Hold memory only for the carried feeds; needs a host that supplies pages fast");
  CLI::Option* join = command.add_option("--join", arguments->token_path, "Enroll as an edge with this join token")
                          ->type_name("FILE")
                          ->excludes(config, node);
  const auto add_join_option = [&](const char* name, auto& value, const char* type, const char* description) {
    return command.add_option(name, value, description)->type_name(type)->needs(join);
  };
  join->needs(
      add_join_option("--address", arguments->addresses, "HOST:PORT", "Where subscribers reach it; one per path"));
  join->needs(
      add_join_option("--state-dir", arguments->state_directory, "DIR", "Keeps its identity; created if necessary"));
  add_join_option("--uplink-mbps", arguments->uplink_mbps, "RATE", "Default: the lowest of the region's listed edges")
      ->check(make_range_check(0.001, kUnlimitedRate.to_mbps()));
  add_join_option("--listen-address", arguments->listen_addresses, "HOST:PORT", "What it binds, if not --address");
  add_join_option("--admin-address", arguments->admin_address, "HOST:PORT",
                  "Default: loopback, with its UDP port's number");
  add_join_option("--workers", arguments->worker_count, "COUNT", "Default: chosen from the number of cores")
      ->check(CLI::Range(0, 256));
  command.footer(
      "The node's key is keys/NAME.toml, next to the configuration. An edge with --join needs neither: its gateways "
      "send\n"
      "the configuration. It exits with status 3 if its token is expired, revoked or exhausted.\n\n"
      "Signals:\n"
      "  SIGHUP           reload the configuration; an invalid one is rejected and the old one stays\n"
      "  SIGTERM, SIGINT  move downstream peers to other nodes, then exit, within 5 s; a second signal exits at once");
  return [arguments] { return arguments->token_path ? run_joined_edge(*arguments) : run_relay(*arguments); };
}

const CommandRegistration kRegistration("relay", "Run an ingest, a gateway or an edge", define_command);

}  // namespace
}  // namespace feedrelay
