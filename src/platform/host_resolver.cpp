#include "platform/host_resolver.h"

#include <netdb.h>

#include <algorithm>
#include <cerrno>
#include <functional>
#include <iterator>

#include "platform/file_descriptor.h"
#include "platform/native_address.h"

namespace feedrelay {
namespace {

Result<std::vector<SocketAddress>> list_addresses(const std::string& host, int flags) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_DGRAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &entries); error != 0) {
    return tl::unexpected(
        Error{fmt::format("cannot resolve host \"{}\": {}", host, gai_strerror(error)), error == EAI_AGAIN});
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    NativeAddress native;
    std::copy_n(reinterpret_cast<const char*>(entry->ai_addr), entry->ai_addrlen, reinterpret_cast<char*>(&native));
    if (std::ranges::count(addresses, native.to_address()) == 0) addresses.push_back(native.to_address());
  }
  freeaddrinfo(entries);
  // Most encoders and decoders listen on nothing but IPv4.
  std::stable_partition(addresses.begin(), addresses.end(), std::mem_fn(&SocketAddress::is_ipv4));
  return addresses;
}

}  // namespace

// Connecting a UDP socket looks up the route and sends nothing. EACCES is the answer for a broadcast address.
bool has_route(const SocketAddress& address) {
  constexpr uint16_t kDiscardPort = 9;
  const NativeAddress native = NativeAddress::from_address({address.ip, kDiscardPort});
  const FileDescriptor descriptor(socket(native.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return descriptor.is_open() &&
         (connect(descriptor.get(), &native.generic, native.get_size()) == 0 || (errno == EACCES && address.is_ipv4()));
}

Result<std::vector<SocketAddress>> resolve_host(const std::string& host) { return list_addresses(host, 0); }

Result<std::vector<SocketAddress>> resolve_routed_host(const std::string& host) {
  return resolve_host(host).map([](const std::vector<SocketAddress>& addresses) {
    std::vector<SocketAddress> routed_addresses;
    std::ranges::copy_if(addresses, std::back_inserter(routed_addresses), has_route);
    return routed_addresses.empty() ? addresses : routed_addresses;
  });
}

std::optional<SocketAddress> parse_numeric_host(const std::string& host) {
  const Result<std::vector<SocketAddress>> addresses = list_addresses(host, AI_NUMERICHOST);
  return addresses ? std::optional(addresses->front()) : std::nullopt;
}

}  // namespace feedrelay
