#include "runtime/host_resolver.h"

#include <netdb.h>

#include <algorithm>

#include "runtime/native_address.h"

namespace feedrelay {

Result<std::vector<SocketAddress>> resolve_host(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &entries); error != 0) {
    return make_error("cannot resolve host \"{}\": {}", host, gai_strerror(error));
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

}  // namespace feedrelay
