#include "media/multicast.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <cstring>
#include <memory>

#include "media/url.h"
#include "runtime/file_descriptor.h"
#include "runtime/native_address.h"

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
  return make_error("cannot use multicast group {}: {}; name an interface with the URL option localaddr",
                    group.to_string(), describe_errno());
}

bool has_address(const ifaddrs& entry, const SocketAddress& address) {
  const NativeAddress expected = NativeAddress::from_address(address);
  if (entry.ifa_addr == nullptr || entry.ifa_addr->sa_family != expected.generic.sa_family) return false;
  return reinterpret_cast<const NativeAddress*>(entry.ifa_addr)->to_address().ip == address.ip;
}

}  // namespace

bool is_multicast(const SocketAddress& address) {
  const NativeAddress native = NativeAddress::from_address(address);
  return address.is_ipv4() ? IN_MULTICAST(ntohl(native.ipv4.sin_addr.s_addr)) : address.ip[0] == 0xff;
}

Result<unsigned> find_interface_index(const std::string& interface) {
  if (const unsigned index = if_nametoindex(interface.c_str()); index != 0) return index;
  const Result<SocketAddress> address = resolve_address(interface, 0);
  if (address && is_wildcard(*address)) return 0;
  ifaddrs* entries = nullptr;
  if (getifaddrs(&entries) != 0) return make_error("cannot list the network interfaces: {}", describe_errno());
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(entries, freeifaddrs);
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    if (address && has_address(*entry, *address)) return if_nametoindex(entry->ifa_name);
  }
  return make_error("no network interface has the name or address \"{}\"", interface);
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

Result<> set_multicast_interface(int descriptor, const SocketAddress& group, unsigned interface_index) {
  if (!group.is_ipv4()) return set_group_option(descriptor, group, IPV6_MULTICAST_IF, interface_index);
  return set_group_option(descriptor, group, IP_MULTICAST_IF,
                          ip_mreqn{.imr_ifindex = static_cast<int>(interface_index)});
}

}  // namespace feedrelay
