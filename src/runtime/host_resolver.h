// Looks up host names with the system's resolver.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"

namespace feedrelay {

// Blocks. Returns the IPv4 addresses of `host`, or its IPv6 addresses if it has none: at least one, with port 0.
Result<std::vector<SocketAddress>> resolve_host(const std::string& host);
// Does not block. Returns the address with port 0, or nothing if `host` is a name.
std::optional<SocketAddress> parse_numeric_host(const std::string& host);

}  // namespace feedrelay
