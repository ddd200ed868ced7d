#include "app/cli/entry_distribution.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include "core/security/revocation_list.h"
#include "operations/admin/certificate_states.h"
#include "operations/admin/config_file.h"
#include "platform/host_environment.h"
#include "platform/udp_network.h"

namespace feedrelay {
namespace {

using Outcome = RevocationClient::Outcome;

std::vector<std::string> list_silent_nodes(NodeOutcomes& outcomes) {
  std::vector<std::string> names = outcomes[Outcome::kUnreachable];
  std::ranges::copy(outcomes[Outcome::kUnconfirmed], std::back_inserter(names));
  return names;
}

// Returns what `get_result` makes of the finished client.
template <class Function>
auto run_client(const Credentials& credentials, std::span<const NodeConfig> nodes,
                const std::vector<std::string>& subjects, std::optional<RevocationClient::AmendmentBatch> batch,
                Function get_result) {
  std::vector<NodeContact> contacts;
  contacts.reserve(nodes.size());
  for (const NodeConfig& node : nodes)
    contacts.push_back({node.name, node.role == Role::kArchive ? node.bulk_addresses : node.addresses});
  return UdpNetwork::open_client().map([&](const std::unique_ptr<UdpNetwork>& network) {
    EventLoop loop;
    RevocationClient client(create_host_environment(*network, credentials), contacts, subjects, batch);
    const HostedNode hosted(loop, *network, client);
    while (!client.is_finished()) loop.run_once();
    return get_result(client);
  });
}

}  // namespace

FileDescriptor lock_config_directory(const std::filesystem::path& config_path) {
  std::error_code error;
  FileDescriptor directory(open(canonical(config_path, error).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  flock(directory.get(), LOCK_EX);
  return directory;
}

Result<> append_entries(const std::string& config_path, std::span<const Revocation> entries) {
  const FileDescriptor lock = lock_config_directory(config_path);
  return store_entries(config_path, entries);
}

std::vector<NodeConfig> select_gateways(std::span<const NodeConfig> nodes) {
  std::vector<NodeConfig> gateways;
  std::ranges::copy_if(nodes, std::back_inserter(gateways),
                       [](const NodeConfig& node) { return node.role == Role::kGateway; });
  return gateways;
}

Result<NodeOutcomes> send_entries(const Credentials& credentials, std::span<const NodeConfig> nodes,
                                  const std::vector<std::string>& subjects,
                                  std::optional<RevocationClient::AmendmentBatch> batch) {
  return run_client(credentials, nodes, subjects, batch, [](const RevocationClient& client) {
    NodeOutcomes outcomes;
    for (const Outcome outcome : {Outcome::kUnreachable, Outcome::kUnconfirmed, Outcome::kRevokedNode,
                                  Outcome::kNotStored, Outcome::kOverridden, Outcome::kConfirmed})
      outcomes[outcome] = client.list_nodes(outcome);
    return outcomes;
  });
}

Result<FetchedEntries> fetch_entries(const Authority& authority, std::span<const NodeConfig> nodes,
                                     const std::vector<std::string>& subjects) {
  const Credentials credentials = issue_operator_credentials(authority, std::chrono::system_clock::now());
  return run_client(credentials, nodes, subjects, {}, [&](const RevocationClient& client) {
    const size_t unstored_count = client.list_nodes(Outcome::kNotStored).size();
    FetchedEntries fetched{.answer_count = client.list_nodes(Outcome::kConfirmed).size() + unstored_count,
                           .has_unstored_entries = unstored_count > 0};
    for (const std::string& subject : subjects) {
      if (std::optional<Revocation> entry = credentials.get_revocations().find_entry(subject))
        fetched.entries.push_back(std::move(*entry));
    }
    return fetched;
  });
}

Result<std::map<std::string, std::string>> fetch_node_serials(const Authority& authority,
                                                              std::span<const NodeConfig> nodes) {
  return run_client(issue_operator_credentials(authority, std::chrono::system_clock::now()), nodes, {}, {},
                    [](const RevocationClient& client) { return client.list_node_serials(); });
}

ExitStatus report_outcomes(NodeOutcomes outcomes, std::string_view success_text) {
  const std::vector<std::string>& unstored_names = outcomes[Outcome::kNotStored];
  if (!unstored_names.empty()) {
    spdlog::warn("not confirmed by {}: each has the change in force, but cannot store it; see its log",
                 fmt::join(unstored_names, ", "));
  }
  if (outcomes[Outcome::kConfirmed].empty()) {
    const bool has_answer = std::ranges::any_of(
        outcomes, [](const auto& entry) { return entry.first != Outcome::kUnreachable && !entry.second.empty(); });
    // Without any answer the network may be stopped, and then network.toml is all that there is to change.
    spdlog::log(has_answer ? spdlog::level::err : spdlog::level::warn,
                "no node has confirmed, so only network.toml is sure to have the change; repeat this command, or copy "
                "the file to a node that is not revoked and reload it");
    return has_answer ? ExitStatus::kFailure : ExitStatus::kSuccess;
  }
  if (const std::vector<std::string> names = list_silent_nodes(outcomes); !names.empty()) {
    spdlog::warn("not confirmed by {}; each is told when it reaches another node", fmt::join(names, ", "));
  } else if (unstored_names.empty() && !success_text.empty()) {
    fmt::print("{}\n", success_text);
  }
  return ExitStatus::kSuccess;
}

nlohmann::json describe_outcomes_as_json(NodeOutcomes outcomes) {
  return {{"nodes",
           {{"confirmed", outcomes[Outcome::kConfirmed]},
            {"unconfirmed", list_silent_nodes(outcomes)},
            {"not_stored", outcomes[Outcome::kNotStored]}}}};
}

}  // namespace feedrelay
