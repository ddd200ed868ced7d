// The kinds of values that network.toml and profiles have in common.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "core/base/address.h"
#include "operations/admin/toml_reader.h"

namespace feedrelay {

// As resolve_host. Where it is empty, an address needs an IP address.
using HostResolver = std::function<Result<std::vector<SocketAddress>>(const std::string& host)>;

// Accepts HOST:PORT if there is a resolver, and a wildcard.
Result<SocketAddress> parse_listen_address(const std::string& text, const HostResolver& resolver);
// The same without wildcards.
Result<SocketAddress> parse_dial_address(const std::string& text, const HostResolver& resolver);

std::string read_name(const TomlValue& value);
// An address to bind: its IP address may be a wildcard.
SocketAddress read_listen_address(const TomlValue& value, const HostResolver& resolver = {});
// One address per path. An absent key is an error.
std::vector<SocketAddress> read_listen_addresses(const TomlValue& value, const HostResolver& resolver = {});
// The same for addresses to dial, which exclude wildcards.
std::vector<SocketAddress> read_dial_addresses(const TomlValue& value, const HostResolver& resolver = {});

// A whole line, or nothing if `addresses` is empty.
std::string format_addresses(std::string_view key, const std::vector<SocketAddress>& addresses);

}  // namespace feedrelay
