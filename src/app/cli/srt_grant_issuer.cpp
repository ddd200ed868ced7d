#include "app/cli/srt_grant_issuer.h"

#include <spdlog/spdlog.h>

#include "app/cli/entry_distribution.h"
#include "core/base/random.h"
#include "core/security/revocation_list.h"
#include "core/security/srt_grant.h"
#include "operations/admin/certificate_states.h"
#include "operations/admin/config_file.h"
#include "operations/admin/credential_files.h"
#include "operations/admin/text_file.h"

namespace feedrelay {
namespace {

constexpr size_t kEdgeCount = 2;

void warn_of_unconfirmed_edges(const PreparedSrtGrant& grant, const std::vector<std::string>& confirmed_names) {
  if (confirmed_names.empty()) {
    return spdlog::warn(
        "no node has confirmed, so only network.toml has the SRT grant; it works once a node starts or reloads with "
        "this file");
  }
  for (const NodeConfig& node : grant.nodes) {
    if (node.role == Role::kEdge && std::ranges::count(confirmed_names, node.name) == 0)
      spdlog::warn("not confirmed by {}; it is told when it reaches a gateway", node.name);
  }
}

}  // namespace

// By rendezvous hashing of the holder's name, so that a renewal keeps its addresses.
Result<PreparedSrtGrant> prepare_srt_grant(const std::string& config_path, const NetworkConfig& config,
                                           const Authority& authority, const Credentials& holder) {
  const Identity& identity = holder.get_identity();
  if (identity.name.find("FEED") != std::string::npos)
    return make_error("--name \"{}\" contains FEED, which is the placeholder in SRT URLs", identity.name);
  PreparedSrtGrant grant;
  std::ranges::copy_if(config.nodes, std::back_inserter(grant.nodes), [&](const NodeConfig& node) {
    return node.srt_address && node.region == identity.grant.region && !node.is_draining;
  });
  if (grant.nodes.empty())
    return make_error("--srt needs an edge in region \"{}\" that has an srt_address and is not draining",
                      identity.grant.region);
  std::ranges::sort(grant.nodes, {},
                    [&](const NodeConfig& node) { return hash_text(node.name, hash_text(identity.name)); });
  grant.nodes.resize(std::min(grant.nodes.size(), kEdgeCount));

  std::vector<Credentials> edge_keys;
  for (const NodeConfig& edge : grant.nodes) {
    const Result<Credentials> key = load_node_credentials(config_path, edge.name);
    if (!key)
      return tl::unexpected(key.error().add_context(fmt::format("--srt needs the key of edge \"{}\"", edge.name)));
    edge_keys.push_back(*key);
    grant.edge_names.insert(edge.name);
    grant.urls += fmt::format("srt://{}?passphrase={}&streamid=#!::u={},r=FEED\n",
                              edge.get_srt_dial_address().to_string(), derive_srt_passphrase(holder), identity.name);
  }
  if (edge_keys.size() < kEdgeCount)
    spdlog::warn("there is no backup URL, because only one edge in region \"{}\" serves SRT", identity.grant.region);
  std::ranges::copy_if(config.nodes, std::back_inserter(grant.nodes), [&](const NodeConfig& node) {
    return node.role == Role::kGateway && node.region == identity.grant.region;
  });
  return seal_srt_grant(authority, holder, edge_keys).map([&](const Revocation& entry) {
    grant.entry = entry;
    return grant;
  });
}

Result<> check_srt_edge_keys(const std::string& config_path, const NetworkConfig& config, const Authority& authority,
                             const std::set<std::string>& edge_names) {
  if (edge_names.empty()) return {};
  std::vector<NodeConfig> edges;
  std::ranges::copy_if(config.nodes, std::back_inserter(edges),
                       [&](const NodeConfig& node) { return edge_names.contains(node.name); });
  const Result<std::map<std::string, std::string>> running_serials = fetch_node_serials(authority, edges);
  if (!running_serials) return tl::unexpected(running_serials.error());
  const CertificateStates states(config);
  for (const std::string& name : edge_names) {
    const Result<Credentials> key = load_node_credentials(config_path, name);
    if (!key) return tl::unexpected(key.error());
    const std::string& serial = key->get_identity().serial;
    const std::string path = get_node_key_path(config_path, name);
    if (states.find_state(key->get_identity()) == CertificateState::kRevoked)
      return make_error("--srt needs the key of edge \"{}\", and {} is revoked; replace it", name, path);
    if (const auto running = running_serials->find(name); running != running_serials->end()) {
      if (running->second == serial) continue;
      return make_error(
          "--srt needs the key with which edge \"{}\" runs, serial {}, and {} has {}; copy that file "
          "from the edge's host, or restart the edge with this one",
          name, running->second, path, serial);
    }
    const Result<std::vector<GrantRecord>> records = load_grant_records(config_path);
    if (!records) return tl::unexpected(records.error());
    for (const GrantRecord& record : *records) {
      if (!record.is_node || record.name != name || record.serial == serial ||
          states.find_state(record.to_identity()) == CertificateState::kRevoked)
        continue;
      return make_error(
          "--srt needs the key of edge \"{}\", which does not answer and may have serial {} in place of "
          "{}; start the edge, or revoke that serial",
          name, record.serial, path);
    }
  }
  return {};
}

ExitStatus issue_srt_grant(const std::string& config_path, const NetworkConfig& config, const Authority& authority,
                           const Credentials& holder, const std::string& output_path) {
  const Credentials credentials = issue_operator_credentials(authority, std::chrono::system_clock::now());
  const Result<PreparedSrtGrant> grant = add_configured_revocations(credentials, config, config_path).and_then([&] {
    return prepare_srt_grant(config_path, config, authority, holder);
  });
  if (!grant) return report_failure(ExitStatus::kBadUsage, grant.error());
  if (const Result<> checked = check_srt_edge_keys(config_path, config, authority, grant->edge_names); !checked)
    return report_failure(ExitStatus::kBadUsage, checked.error());
  FEEDRELAY_CHECK(credentials.get_revocations().add_entries({&grant->entry, 1}));
  // No URL exists that network.toml lacks.
  const auto save_grant = [&] {
    return append_entries(config_path, {&grant->entry, 1}).and_then([&] {
      return create_text_file(output_path, grant->urls, kPrivateFileMode);
    });
  };
  Result<NodeOutcomes> outcomes =
      save_recorded_key(config_path, holder.get_identity(), output_path, save_grant).and_then([&] {
        return send_entries(credentials, grant->nodes, {grant->entry.get_subject()});
      });
  if (!outcomes) return report_failure(ExitStatus::kFailure, outcomes.error());
  warn_of_unconfirmed_edges(*grant, (*outcomes)[RevocationClient::Outcome::kConfirmed]);
  return ExitStatus::kSuccess;
}

}  // namespace feedrelay
