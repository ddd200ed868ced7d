// IPv4 and IPv6 multicast on UDP sockets.
#pragma once

#include <string>
#include <vector>

#include "base/address.h"

namespace feedrelay {

bool is_multicast(const SocketAddress& address);

// `interface` is an interface's name or one of its addresses. Empty gives 0, which leaves the choice to the routes.
Result<unsigned> find_interface_index(const std::string& interface);

// With `sources`, the join is source-specific.
Result<> join_multicast_group(int descriptor, const SocketAddress& group, unsigned interface_index,
                              const std::vector<SocketAddress>& sources);
Result<> set_multicast_interface(int descriptor, const SocketAddress& group, unsigned interface_index);

}  // namespace feedrelay
