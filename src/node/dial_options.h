// How a client dials a node of its profile.
#pragma once

#include <algorithm>
#include <numeric>

#include "connection/endpoint.h"
#include "routing/network_config.h"

namespace feedrelay {

// Pairs the node's addresses with the `uplinks` of the Environment, as far as kMaxPaths allows. Path i uses uplink i
// modulo their count, and the first paths cover every uplink and every address.
inline DialOptions make_dial_options(const NodeContact& node, uint8_t worker_index,
                                     std::span<const SocketAddress> uplinks = {}) {
  DialOptions options{.peer_name = node.name, .worker_index = worker_index};
  const size_t uplink_count = std::max<size_t>(uplinks.size(), 1);
  for (size_t index = 0; index < std::min(kMaxPaths, uplink_count * node.addresses.size()); ++index) {
    const size_t round = index / std::lcm(uplink_count, node.addresses.size());
    options.routes.push_back({.local = uplinks.empty() ? SocketAddress{} : uplinks[index % uplink_count],
                              .remote = node.addresses[(index + round) % node.addresses.size()]});
  }
  return options;
}

}  // namespace feedrelay
