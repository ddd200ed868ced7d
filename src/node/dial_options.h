// How a client dials a node of its profile.
#pragma once

#include "connection/endpoint.h"
#include "routing/network_config.h"

namespace feedrelay {

inline DialOptions make_dial_options(const NodeContact& node, uint8_t worker_index) {
  DialOptions options{.peer_name = node.name, .worker_index = worker_index};
  for (const SocketAddress& address : node.addresses) {
    if (options.routes.size() < kMaxPaths) options.routes.push_back({.remote = address});
  }
  return options;
}

}  // namespace feedrelay
