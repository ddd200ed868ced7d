// Conversion between SocketAddress and the socket API's address structures.
#pragma once

#include <netinet/in.h>

#include "core/base/loopback.h"

namespace feedrelay {

// An IPv4-mapped address becomes a sockaddr_in, which dual-stack UDP sockets accept too.
union NativeAddress {
  sockaddr_in6 ipv6{};
  sockaddr_in ipv4;
  sockaddr generic;

  static NativeAddress from_address(const SocketAddress& address);
  SocketAddress to_address() const;
  socklen_t get_size() const { return generic.sa_family == AF_INET ? sizeof ipv4 : sizeof ipv6; }
};

}  // namespace feedrelay
