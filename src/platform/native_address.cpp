#include "platform/native_address.h"

#include <cstring>

#include "core/base/bytes.h"

namespace feedrelay {

NativeAddress NativeAddress::from_address(const SocketAddress& address) {
  constexpr size_t kIpv4Offset = 12;
  NativeAddress native;
  if (address.is_ipv4()) {
    native.ipv4 = {AF_INET, htons(address.port), {load_integer<uint32_t>(&address.ip[kIpv4Offset])}};
  } else {
    native.ipv6 = {AF_INET6, htons(address.port)};
    std::memcpy(&native.ipv6.sin6_addr, address.ip.data(), address.ip.size());
  }
  return native;
}

SocketAddress NativeAddress::to_address() const {
  if (generic.sa_family == AF_INET) return SocketAddress::from_ipv4(ntohl(ipv4.sin_addr.s_addr), ntohs(ipv4.sin_port));
  SocketAddress address{.port = ntohs(ipv6.sin6_port)};
  std::memcpy(address.ip.data(), &ipv6.sin6_addr, address.ip.size());
  return address;
}

}  // namespace feedrelay
