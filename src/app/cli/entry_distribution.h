// How the authority's commands add signed entries to network.toml, and send them to the nodes.
#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <span>

#include "app/cli/command.h"
#include "core/config/network_config.h"
#include "core/security/authority.h"
#include "platform/file_descriptor.h"
#include "roles/operator/revocation_client.h"

namespace feedrelay {

// Waits for other commands, which would otherwise overwrite this one's change. The lock is on the directory, because
// the file is replaced. A file system without such locks does not prevent the change.
FileDescriptor lock_config_directory(const std::filesystem::path& config_path);
// store_entries with that lock taken meanwhile.
Result<> append_entries(const std::string& config_path, std::span<const Revocation> entries);

inline constexpr std::string_view kConfirmationText = "every node has confirmed";

// The nodes' names.
using NodeOutcomes = std::map<RevocationClient::Outcome, std::vector<std::string>>;

std::vector<NodeConfig> select_gateways(std::span<const NodeConfig> nodes);
// Sends the entries of `credentials` to `nodes`, and returns once each node has an outcome for `subjects` and `batch`.
Result<NodeOutcomes> send_entries(const Credentials& credentials, std::span<const NodeConfig> nodes,
                                  const std::vector<std::string>& subjects,
                                  std::optional<RevocationClient::AmendmentBatch> batch = {});

struct FetchedEntries {
  std::vector<Revocation> entries;    // The newest that any node has of each subject.
  size_t answer_count = 0;            // The nodes that have answered for every subject.
  bool has_unstored_entries = false;  // One of those cannot store what it has.
};

// These two send the nodes no entry of network.toml.
Result<FetchedEntries> fetch_entries(const Authority& authority, std::span<const NodeConfig> nodes,
                                     const std::vector<std::string>& subjects);
// The serials of the keys with which the reachable `nodes` run, by name.
Result<std::map<std::string, std::string>> fetch_node_serials(const Authority& authority,
                                                              std::span<const NodeConfig> nodes);

// Logs the nodes that have not confirmed. If all have, it prints `success_text` unless that is empty.
ExitStatus report_outcomes(NodeOutcomes outcomes, std::string_view success_text);
// An object with the key `nodes`.
nlohmann::json describe_outcomes_as_json(NodeOutcomes outcomes);

}  // namespace feedrelay
