#include "app/cli/deletion_setup.h"

#include <spdlog/spdlog.h>

#include "app/cli/selection_options.h"
#include "core/security/revocation_list.h"
#include "operations/admin/config_file.h"
#include "operations/admin/credential_files.h"
#include "platform/host_environment.h"
#include "platform/udp_network.h"

namespace feedrelay {

Result<DeletionSetup> DeletionSetup::load(const std::string& config_path) {
  const Result<NetworkConfig> config = load_network_config(config_path);
  if (!config) return tl::unexpected(config.error());
  std::vector<NodeContact> archives;
  for (const NodeConfig& node : config->nodes) {
    if (node.role == Role::kArchive) archives.push_back({node.name, node.bulk_addresses});
  }
  if (archives.empty()) return make_error("{} has no archives", config_path);
  const Result<Authority> authority = load_authority(config_path);
  if (!authority) return make_error("deleting needs the authority's key: {}", authority.error().message);
  return DeletionSetup(*authority, std::move(archives), *config);
}

Result<DeletionResult> DeletionSetup::run_deletion(const DeletionOptions& options) const {
  const auto run = [this](DeletionOptions client_options) {
    Result<DeletionResult> result = run_client(std::move(client_options));
    return result ? std::move(*result) : DeletionResult{.error = result.error()};
  };
  DeletionResult result = options.action == DeletionAction::kResume ? resume_deletions(options, run) : run(options);
  if (result.error) return tl::unexpected(*result.error);
  for (const std::string& warning : result.kept_epoch_warnings) spdlog::warn("{}", warning);
  for (const std::string& problem : result.open_problems) spdlog::warn("{}", problem);
  return result;
}

Result<DeletionResult> DeletionSetup::run_client(DeletionOptions options) const {
  // Only for the connections: the signature on the order is what authorizes a deletion. The key is never stored.
  const std::string pattern = options.selection.feed.empty() ? "*" : options.selection.feed;
  // The late issue time keeps the revocation of a client named "operator" from covering this certificate.
  const WallTime expiry = read_wall_clock() + 48h;
  const Result<Credentials> credentials =
      authority_
          .issue({.name = "operator", .grant = {.replay_feeds = {pattern}}, .expiry = expiry, .issue_time = expiry})
          .and_then(Credentials::load);
  if (!credentials) return tl::unexpected(credentials.error());
  const Result<> added = credentials->get_revocations().add_entries(config_.revocations);
  if (!added) return tl::unexpected(added.error());
  const Result<std::unique_ptr<UdpNetwork>> network = UdpNetwork::open_client();
  if (!network) return tl::unexpected(network.error());
  options.archives = archives_;
  options.revoked_serials = config_.revoked_serials;
  EventLoop loop;
  DeletionClient client(create_host_environment(**network, *credentials), authority_, options);
  const HostedNode hosted(loop, **network, client);
  while (!client.get_result()) loop.run_once();
  return *client.get_result();
}

void print_deletion(const std::vector<RecordedEpoch>& epochs, bool is_confirmed) {
  fmt::print("{}{}\n", format_epoch_table(epochs),
             is_confirmed ? "deleted" : "nothing was deleted; repeat with --yes to delete these packets");
}

}  // namespace feedrelay
