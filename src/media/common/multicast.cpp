#include "media/common/multicast.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <cstring>
#include <memory>

#include "media/common/url.h"
#include "platform/file_descriptor.h"
#include "platform/native_address.h"

namespace feedrelay {
namespace {

sockaddr_storage to_storage(const SocketAddress& address) {
  const NativeAddress native = NativeAddress::from_address(address);
  sockaddr_storage storage{};
  std::memcpy(&storage, &native, native.get_size());
  return storage;
}

template <class Value>
Result<> set_group_option(int descriptor, const SocketAddress& group, int name, const Value& value) {
  if (setsockopt(descriptor, group.is_ipv4() ? SOL_IP : SOL_IPV6, name, &value, sizeof value) == 0) return {};
  tl::unexpected<Error> error = make_system_error("cannot use multicast group " + group.to_string());
  error.value().message += "; name an interface with the URL option localaddr (for RIST, miface)";
  return error;
}

Result<> join_multicast_group(int descriptor, const SocketAddress& group, unsigned interface_index,
                              const std::vector<SocketAddress>& sources) {
  if (sources.empty()) {
    return set_group_option(descriptor, group, MCAST_JOIN_GROUP, group_req{interface_index, to_storage(group)});
  }
  for (const SocketAddress& source : sources) {
    const group_source_req request{interface_index, to_storage(group), to_storage(source)};
    if (Result<> joined = set_group_option(descriptor, group, MCAST_JOIN_SOURCE_GROUP, request); !joined) return joined;
  }
  return {};
}

bool has_address(const ifaddrs& entry, const SocketAddress& address) {
  const NativeAddress expected = NativeAddress::from_address(address);
  if (entry.ifa_addr == nullptr || entry.ifa_addr->sa_family != expected.generic.sa_family) return false;
  return reinterpret_cast<const NativeAddress*>(entry.ifa_addr)->to_address().ip == address.ip;
}

// Returns 0 if no interface has `address`.
unsigned find_index_by_address(const SocketAddress& address) {
  ifaddrs* entries = nullptr;
  if (getifaddrs(&entries) != 0) return 0;
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(entries, freeifaddrs);
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    if (has_address(*entry, address)) return if_nametoindex(entry->ifa_name);
  }
  return 0;
}

// Returns the interface of the source address for `group`, or 0 if it has no route. Sends nothing.
unsigned find_index_by_route(const SocketAddress& group) {
  NativeAddress native = NativeAddress::from_address(group);
  socklen_t size = native.get_size();
  const FileDescriptor probe(socket(native.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (connect(probe.get(), &native.generic, size) != 0 || getsockname(probe.get(), &native.generic, &size) != 0)
    return 0;
  if (!group.is_ipv4() && native.ipv6.sin6_scope_id != 0) return native.ipv6.sin6_scope_id;
  return find_index_by_address(native.to_address());
}

}  // namespace

bool is_multicast(const SocketAddress& address) {
  const NativeAddress native = NativeAddress::from_address(address);
  return address.is_ipv4() ? IN_MULTICAST(ntohl(native.ipv4.sin_addr.s_addr)) : address.ip[0] == 0xff;
}

Result<MulticastInterface> MulticastInterface::find(const SocketAddress& group, const std::string& interface) {
  MulticastInterface result;
  result.group_ = group;
  result.name_ = interface;
  if (result.refresh()) return result;
  if (const Result<SocketAddress> address = resolve_address(interface, 0)) {
    result.address_ = *address;
    result.is_routed_ = is_wildcard(*address);
  }
  if (result.refresh() || result.is_routed_) return result;
  const bool is_transient = result.address_ ? !is_multicast(*result.address_) : interface.size() < IFNAMSIZ;
  return tl::unexpected(
      Error{fmt::format("no network interface has the name or address \"{}\"", interface), is_transient});
}

bool MulticastInterface::is_route_elsewhere() const {
  const unsigned route_index = find_index_by_route(group_);
  return !is_routed_ && route_index != 0 && route_index != index_;
}

bool MulticastInterface::refresh() {
  const unsigned index = is_routed_ ? find_index_by_route(group_)
                         : address_ ? find_index_by_address(*address_)
                                    : if_nametoindex(name_.c_str());
  return index != 0 && index != std::exchange(index_, index);
}

void ignore_other_memberships(int descriptor) {
  const int disabled = 0;
  setsockopt(descriptor, SOL_IP, IP_MULTICAST_ALL, &disabled, sizeof disabled);
  setsockopt(descriptor, SOL_IPV6, IPV6_MULTICAST_ALL, &disabled, sizeof disabled);
}

// An IPv6 socket gets its group from every interface on which any socket has joined it, unless it is bound to one.
Result<UdpSocket> open_multicast_socket(const SocketAddress& group, unsigned interface_index, UdpSocketOptions options,
                                        const std::vector<SocketAddress>& sources) {
  options.interface_index = interface_index;
  Result<std::vector<UdpSocket>> sockets = UdpSocket::open_group(group, 1, options);
  if (!sockets) return tl::unexpected(sockets.error());
  UdpSocket& socket = sockets->front();
  ignore_other_memberships(socket.get_descriptor());
  return join_multicast_group(socket.get_descriptor(), group, interface_index, sources).map([&] {
    return std::move(socket);
  });
}

Result<> set_multicast_interface(int descriptor, const SocketAddress& group, unsigned interface_index) {
  if (!group.is_ipv4()) return set_group_option(descriptor, group, IPV6_MULTICAST_IF, interface_index);
  return set_group_option(descriptor, group, IP_MULTICAST_IF,
                          ip_mreqn{.imr_ifindex = static_cast<int>(interface_index)});
}

}  // namespace feedrelay
