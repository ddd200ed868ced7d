// Recognizes addresses that no other host can reach.
#pragma once

#include "core/base/address.h"

namespace feedrelay {

inline bool is_loopback(const SocketAddress& address) {
  return address.is_ipv4() ? address.ip[12] == 127 : address.ip == SocketAddress::parse("[::1]:1")->ip;
}

}  // namespace feedrelay
