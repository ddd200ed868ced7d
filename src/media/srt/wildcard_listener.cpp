#include "media/srt/wildcard_listener.h"

#include <ifaddrs.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "platform/native_address.h"

namespace feedrelay {
namespace {

// Each address costs libsrt two threads.
constexpr size_t kMaxInitialAddressCount = 16;
constexpr size_t kMaxAddressCount = 64;

}  // namespace

Result<WildcardListener> WildcardListener::open(const SocketAddress& wildcard, BindCallback bind_address) {
  Result<UdpSocket> socket = UdpSocket::open(wildcard, {.buffer_bytes = 65536});
  if (!socket) return tl::unexpected(socket.error());
  WildcardListener listener;
  listener.bind_address_ = std::move(bind_address);
  listener.socket_ = std::move(*socket);
  listener.bind_interface_addresses();
  return listener;
}

void WildcardListener::bind_dialled_addresses() {
  std::set<SocketAddress> dialled_addresses;
  socket_.receive(
      [&](Instant, const Route& route, std::span<const Datagram>) { dialled_addresses.insert(route.local); });
  for (const SocketAddress& address : dialled_addresses) {
    if (addresses_.size() == kMaxAddressCount) return;
    if (const Result<> bound = bind_once(address); !bound)
      spdlog::warn("cannot answer callers at {}: {}", address.to_string(), bound.error().message);
  }
}

// An address that cannot be bound now is tried again, and reported, when it is dialled.
void WildcardListener::bind_interface_addresses() {
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return;
  for (const ifaddrs* entry = interfaces; entry != nullptr && addresses_.size() < kMaxInitialAddressCount;
       entry = entry->ifa_next) {
    const int family = entry->ifa_addr != nullptr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if (family != AF_INET && (family != AF_INET6 || socket_.get_address().is_ipv4())) continue;
    NativeAddress native;
    std::memcpy(&native.ipv6, entry->ifa_addr, family == AF_INET ? sizeof native.ipv4 : sizeof native.ipv6);
    // Binding it needs a scope ID, which SocketAddress lacks.
    if (family == AF_INET6 && IN6_IS_ADDR_LINKLOCAL(&native.ipv6.sin6_addr)) continue;
    SocketAddress address = native.to_address();
    address.port = socket_.get_address().port;
    if (!bind_once(address)) addresses_.erase(address);
  }
  freeifaddrs(interfaces);
}

// The port is shared only during the call, so that no other process can bind it.
Result<> WildcardListener::bind_once(SocketAddress address) {
  address.port = socket_.get_address().port;
  if (!addresses_.insert(address).second) return {};
  socket_.set_address_reuse(true);
  Result<> result = bind_address_(address);
  socket_.set_address_reuse(false);
  return result;
}

}  // namespace feedrelay
