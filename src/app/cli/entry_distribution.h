// How the authority's commands add signed entries to network.toml, and send them to the nodes.
#pragma once

#include <filesystem>
#include <functional>
#include <span>

#include "core/config/network_config.h"
#include "platform/file_descriptor.h"
#include "roles/operator/revocation_client.h"

namespace feedrelay {

// Waits for other commands, which would otherwise overwrite this one's change. The lock is on the directory, because
// the file is replaced. A file system without such locks does not prevent the change.
FileDescriptor lock_config_directory(const std::filesystem::path& config_path);
Result<> append_entries(const std::string& config_path, std::span<const Revocation> entries);

// Sends the entries of `credentials` to `nodes`, and calls `on_finished` once each node has an outcome for `subjects`.
Result<> send_entries(const Credentials& credentials, std::span<const NodeConfig> nodes,
                      const std::vector<std::string>& subjects,
                      const std::function<void(const RevocationClient& client)>& on_finished);

}  // namespace feedrelay
