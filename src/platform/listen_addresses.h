// Chooses the sockets that serve a node's listen addresses.
#pragma once

#include <vector>

#include "core/base/address.h"

namespace feedrelay {

struct Binding {
  SocketAddress address;
  bool is_absent = false;  // For UdpSocketOptions::allows_absent_address.
};

// True if a socket that is bound to `address` gets the datagrams for `other`, so that a second one cannot bind that.
bool covers_address(const SocketAddress& address, const SocketAddress& other);
// `addresses` without those that another one covers. One that the host lacks is marked, with a warning, unless the
// host lacks all: that is not the failure of a path.
std::vector<Binding> list_bindings(const std::vector<SocketAddress>& addresses);

}  // namespace feedrelay
