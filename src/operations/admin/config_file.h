// network.toml. docs/configuration.md describes its keys.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "core/base/error.h"
#include "core/config/network_config.h"
#include "operations/admin/config_values.h"
#include "platform/host_resolver.h"

namespace feedrelay {

// Errors name the file, the line and the cause. `file_name` is used for nothing else.
Result<NetworkConfig> parse_network_config(std::string_view text, std::string file_name,
                                           const HostResolver& resolver = {});
// Sets NetworkConfig::version too. Resolves host names, and may block for that.
Result<NetworkConfig> load_network_config(const std::filesystem::path& path,
                                          const HostResolver& resolver = resolve_host);
// Adds `entries` to the file, unless load_network_config would reject the result. The caller excludes other writers.
Result<> store_entries(const std::filesystem::path& config_path, std::span<const Revocation> entries);
// The inverse of parse_network_config.
std::string format_network_config(const NetworkConfig& config);

// The values of `delay_ms` and `bonding`, which the lab's scenarios have too.
Duration read_delay(const TomlValue& value);
BondingMode read_bonding_mode(const TomlValue& value);

// Adds the signed revocations of `config` to the list of `credentials`. Fails at one with an invalid signature.
Result<> add_configured_revocations(const Credentials& credentials, const NetworkConfig& config,
                                    const std::filesystem::path& config_path);

// Fails if node `node_name` would have to restart to go from `running` to `reloaded`.
Result<> validate_reload(const NetworkConfig& running, const NetworkConfig& reloaded, std::string_view node_name);

}  // namespace feedrelay
