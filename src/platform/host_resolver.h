// Looks up host names with the system's resolver.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/address.h"

namespace feedrelay {

// Does not block.
bool has_route(const SocketAddress& address);
// Blocks. Returns the addresses of `host`, IPv4 first: at least one, with port 0.
Result<std::vector<SocketAddress>> resolve_host(const std::string& host);
// The same without the addresses to which this host has no route, unless it has a route to none.
Result<std::vector<SocketAddress>> resolve_routed_host(const std::string& host);
// Does not block. Returns the address with port 0, or nothing if `host` is a name.
std::optional<SocketAddress> parse_numeric_host(const std::string& host);

}  // namespace feedrelay
