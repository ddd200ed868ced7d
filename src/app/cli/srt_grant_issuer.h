// The part of `feedrelay grant --srt` that follows the signing of the certificate.
#pragma once

#include <set>
#include <string>

#include "app/cli/command.h"
#include "core/config/network_config.h"
#include "core/security/authority.h"

namespace feedrelay {

struct PreparedSrtGrant {
  std::vector<NodeConfig> nodes;  // Its edges, followed by their gateways, which tell an edge that is down now.
  std::set<std::string> edge_names;
  std::string urls;
  Revocation entry;
};

// Seals `holder` for two edges of its region.
Result<PreparedSrtGrant> prepare_srt_grant(const std::string& config_path, const NetworkConfig& config,
                                           const Authority& authority, const Credentials& holder);
// Fails unless keys/ has the keys with which the edges run, as far as they or grants/ tell. No other opens a grant.
Result<> check_srt_edge_keys(const std::string& config_path, const NetworkConfig& config, const Authority& authority,
                             const std::set<std::string>& edge_names);
// Does both, and then adds the entry to network.toml, writes the URLs to `output_path` and tells the edges.
ExitStatus issue_srt_grant(const std::string& config_path, const NetworkConfig& config, const Authority& authority,
                           const Credentials& holder, const std::string& output_path);

}  // namespace feedrelay
