#include "platform/listen_addresses.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/base/loopback.h"
#include "platform/file_descriptor.h"
#include "platform/native_address.h"

namespace feedrelay {
namespace {

bool is_absent(const SocketAddress& address) {
  const NativeAddress native = NativeAddress::from_address({address.ip, 0});
  const FileDescriptor descriptor(socket(native.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return descriptor.is_open() && bind(descriptor.get(), &native.generic, native.get_size()) != 0 &&
         errno == EADDRNOTAVAIL;
}

}  // namespace

bool covers_address(const SocketAddress& address, const SocketAddress& other) {
  return address.port != 0 && address.port == other.port &&
         (address.ip == other.ip || (is_wildcard(address) && (!address.is_ipv4() || other.is_ipv4())));
}

std::vector<Binding> list_bindings(const std::vector<SocketAddress>& addresses) {
  std::vector<Binding> bindings;
  for (const SocketAddress& address : addresses) {
    if (std::ranges::any_of(bindings, [&](const Binding& other) { return covers_address(other.address, address); }))
      continue;
    std::erase_if(bindings, [&](const Binding& other) { return covers_address(address, other.address); });
    bindings.push_back({address, is_absent(address)});
  }
  const bool are_all_absent = std::ranges::all_of(bindings, &Binding::is_absent);
  for (Binding& binding : bindings) {
    binding.is_absent &= !are_all_absent;
    if (binding.is_absent)
      spdlog::warn("this host lacks the address {}; its path is down until it appears", binding.address.to_string());
  }
  return bindings;
}

}  // namespace feedrelay
