#include "runtime/host_resolver.h"

#include <netdb.h>

#include <algorithm>

#include "runtime/native_address.h"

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
  if (std::ranges::any_of(addresses, &SocketAddress::is_ipv4))
    std::erase_if(addresses, [](const SocketAddress& address) { return !address.is_ipv4(); });
  return addresses;
}

}  // namespace

Result<std::vector<SocketAddress>> resolve_host(const std::string& host) { return list_addresses(host, 0); }

std::optional<SocketAddress> parse_numeric_host(const std::string& host) {
  const Result<std::vector<SocketAddress>> addresses = list_addresses(host, AI_NUMERICHOST);
  return addresses ? std::optional(addresses->front()) : std::nullopt;
}

}  // namespace feedrelay
