// The kinds of values that network.toml and profiles have in common.
#pragma once

#include <string>
#include <vector>

#include "admin/toml_reader.h"
#include "base/address.h"

namespace feedrelay {

std::string read_name(const TomlValue& value);
// An address to bind: its IP address may be a wildcard.
SocketAddress read_listen_address(const TomlValue& value);
// One address per path. An absent key is an error.
std::vector<SocketAddress> read_listen_addresses(const TomlValue& value);
// The same for addresses to dial, which exclude wildcards.
std::vector<SocketAddress> read_dial_addresses(const TomlValue& value);

// A whole line, or nothing if `addresses` is empty.
std::string format_addresses(std::string_view key, const std::vector<SocketAddress>& addresses);

}  // namespace feedrelay
