// The state of each certificate according to the operator's network.toml, and changes to it.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "admin/grant_record.h"
#include "routing/network_config.h"
#include "security/authority.h"

namespace feedrelay {

// Nullopt if `config` has no entry for `serial`.
std::optional<CertificateState> find_certificate_state(const NetworkConfig& config, const std::string& serial);

// Returns the signed entries that give each of `targets` the state `state`, and one for each unsigned entry of `config`
// that lacks it. Revoked certificates stay revoked. `records` tells which serials are clients'.
std::vector<Revocation> sign_state_changes(const Authority& authority, const NetworkConfig& config,
                                           std::span<const GrantRecord> records, std::span<const std::string> targets,
                                           CertificateState state, WallTime now);

}  // namespace feedrelay
