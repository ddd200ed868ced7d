// How a client dials a node of its profile.
#pragma once

#include <algorithm>
#include <numeric>

#include "core/config/network_config.h"
#include "transport/connection/endpoint.h"

namespace feedrelay {

// Pairs the node's addresses with the `uplinks` of the Environment, as far as kMaxPaths allows. Pair i uses uplink i
// modulo their count, and the first pairs cover every uplink and every address. The paths start at the pair
// `first_pair_index`, and wrap around after the last pair.
inline DialOptions make_dial_options(const NodeContact& node, uint8_t worker_index,
                                     std::span<const SocketAddress> uplinks = {}, size_t first_pair_index = 0) {
  DialOptions options{.peer_name = node.name, .worker_index = worker_index};
  const size_t uplink_count = std::max<size_t>(uplinks.size(), 1);
  const size_t pair_count = uplink_count * node.addresses.size();
  for (size_t path_index = 0; path_index < std::min(kMaxPaths, pair_count); ++path_index) {
    const size_t index = (first_pair_index + path_index) % pair_count;
    const size_t round = index / std::lcm(uplink_count, node.addresses.size());
    options.routes.push_back({.local = uplinks.empty() ? SocketAddress{} : uplinks[index % uplink_count],
                              .remote = node.addresses[(index + round) % node.addresses.size()]});
  }
  return options;
}

}  // namespace feedrelay
