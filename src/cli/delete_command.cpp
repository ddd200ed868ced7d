// feedrelay delete: removes a part of a feed's recording from all archives, for good.
#include <CLI/CLI.hpp>

#include "admin/config_file.h"
#include "admin/credential_files.h"
#include "archive/deletion.h"
#include "cli/command.h"
#include "cli/option_checks.h"
#include "cli/selection_options.h"
#include "runtime/host_environment.h"
#include "runtime/udp_network.h"

namespace feedrelay {
namespace {

struct DeleteArguments {
  std::string config_path;
  std::string feed;
  SelectionArguments selection;
  bool selects_all = false;
  bool is_confirmed = false;
};

struct DeleteSetup {
  Authority authority;
  Credentials credentials;
  DeletionOptions options;
};

// Only for the connections: the signature on the order is what authorizes a deletion. The key is never stored.
Result<Credentials> issue_credentials(const Authority& authority, const std::string& feed) {
  return authority.issue({.name = "operator", .grant = {.replay_feeds = {feed}}, .expiry = read_wall_clock() + 48h})
      .and_then(Credentials::load);
}

Result<DeleteSetup> load_setup(const DeleteArguments& arguments) {
  if (const Result<> valid = check_feed_option(arguments.feed); !valid) return tl::unexpected(valid.error());
  if (arguments.selects_all == arguments.selection.has_bound())
    return make_error("give either --all, or a time range, an epoch or a sequence range");
  const Result<Selection> selection = parse_selection(arguments.feed, arguments.selection, read_wall_clock());
  if (!selection) return tl::unexpected(selection.error());
  const Result<NetworkConfig> config = load_network_config(arguments.config_path);
  if (!config) return tl::unexpected(config.error());
  DeletionOptions options{*selection, {}, !arguments.is_confirmed, from_seconds(arguments.selection.timeout_seconds)};
  for (const NodeConfig& node : config->nodes) {
    if (node.role == Role::kArchive) options.archives.push_back({node.name, node.bulk_addresses});
  }
  if (options.archives.empty()) return make_error("{} has no archives", arguments.config_path);
  const Result<Authority> authority = load_authority(arguments.config_path);
  if (!authority) return make_error("deleting needs the authority's key: {}", authority.error().message);
  return issue_credentials(*authority, arguments.feed).map([&](const Credentials& credentials) {
    return DeleteSetup{*authority, credentials, options};
  });
}

ExitStatus run_delete(const DeleteArguments& arguments) {
  const Result<DeleteSetup> setup = load_setup(arguments);
  if (!setup) return report_failure(ExitStatus::kBadUsage, setup.error());
  const Result<std::unique_ptr<UdpNetwork>> network = UdpNetwork::open_client();
  if (!network) return report_failure(ExitStatus::kFailure, network.error());
  EventLoop loop;
  DeletionClient client(create_host_environment(**network, setup->credentials), setup->authority, setup->options);
  const HostedNode hosted(loop, **network, client);
  while (!client.get_result()) loop.run_once();

  const DeletionResult& result = *client.get_result();
  if (result.error) return report_failure(ExitStatus::kFailure, *result.error);
  if (result.epochs.empty()) {
    fmt::print("nothing of feed {} is recorded in the selected range\n", arguments.feed);
  } else {
    fmt::print("{}{}\n", format_epoch_table(result.epochs),
               arguments.is_confirmed ? "deleted" : "nothing was deleted; repeat with --yes to delete these packets");
  }
  return ExitStatus::kSuccess;
}

CommandAction define_command(CLI::App& command) {
  auto arguments = std::make_shared<DeleteArguments>();
  command.add_option("--config", arguments->config_path, "The network.toml, with authority.toml beside it")
      ->type_name("FILE")
      ->required();
  command.add_option("--feed", arguments->feed, "The feed whose recording to delete")->type_name("NAME")->required();
  add_selection_options(command, arguments->selection);
  command.add_flag("--all", arguments->selects_all, "Select all that is recorded of the feed");
  command.add_flag("--yes", arguments->is_confirmed, "Delete; without it, only show what is selected");
  return [arguments] { return run_delete(*arguments); };
}

const CommandRegistration kRegistration("delete", "Delete a recording from all archives", define_command);

}  // namespace
}  // namespace feedrelay
