#include "core/base/address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

#include "core/base/bytes.h"

namespace feedrelay {
namespace {

constexpr std::array<uint8_t, 12> kIpv4Prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

Result<SocketAddress> SocketAddress::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return make_error("address \"{}\" has no port; expected IP:PORT", text);
  uint16_t port = 0;
  const char* text_end = text.data() + text.size();
  const auto [port_end, error] = std::from_chars(text.data() + colon + 1, text_end, port);
  if (error != std::errc{} || port_end != text_end) {
    return make_error("address \"{}\" has an invalid port; expected 0 to 65535", text);
  }
  const std::string host(text.substr(0, colon));
  if (host.size() > 2 && host.front() == '[' && host.back() == ']') {
    SocketAddress address{.port = port};
    if (inet_pton(AF_INET6, host.substr(1, host.size() - 2).c_str(), address.ip.data()) == 1) return address;
  } else if (in_addr ipv4{}; inet_pton(AF_INET, host.c_str(), &ipv4) == 1) {
    return from_ipv4(ntohl(ipv4.s_addr), port);
  }
  return make_error("address \"{}\" has an invalid IP address; expected 192.0.2.1:PORT or [2001:db8::1]:PORT", text);
}

SocketAddress SocketAddress::from_ipv4(uint32_t ipv4, uint16_t port) {
  SocketAddress address{.port = port};
  std::copy(kIpv4Prefix.begin(), kIpv4Prefix.end(), address.ip.begin());
  store_integer(&address.ip[kIpv4Prefix.size()], htonl(ipv4));
  return address;
}

bool SocketAddress::is_ipv4() const { return std::equal(kIpv4Prefix.begin(), kIpv4Prefix.end(), ip.begin()); }

std::string SocketAddress::to_string() const {
  if (is_ipv4()) return fmt::format("{}.{}.{}.{}:{}", ip[12], ip[13], ip[14], ip[15], port);
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(AF_INET6, ip.data(), text.data(), text.size());
  return fmt::format("[{}]:{}", text.data(), port);
}

}  // namespace feedrelay
