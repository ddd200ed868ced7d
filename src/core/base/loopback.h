// Recognizes addresses that no other host can reach.
#pragma once

#include "core/base/address.h"

namespace feedrelay {

inline bool is_loopback(const SocketAddress& address) {
  return address.is_ipv4() ? address.ip[12] == 127 : address.ip == SocketAddress::parse("[::1]:1")->ip;
}

inline bool is_wildcard(const SocketAddress& address) {
  return address.ip == SocketAddress{}.ip || address.ip == SocketAddress::from_ipv4(0, 0).ip;
}

}  // namespace feedrelay
