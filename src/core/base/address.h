// IP addresses and ports as plain values.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "core/base/error.h"

namespace feedrelay {

struct SocketAddress {
  std::array<uint8_t, 16> ip{};  // IPv6, or IPv4-mapped IPv6. All zero: unspecified.
  uint16_t port = 0;

  // Parses "192.0.2.1:9000" or "[2001:db8::1]:9000". Host names are not resolved.
  static Result<SocketAddress> parse(std::string_view text);
  // `ipv4` is in host byte order.
  static SocketAddress from_ipv4(uint32_t ipv4, uint16_t port);

  bool is_ipv4() const;
  std::string to_string() const;

  auto operator<=>(const SocketAddress&) const = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const SocketAddress& address) {
    return Hash::combine(std::move(hash), address.ip, address.port);
  }
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(ip, port);
  }
};

// The two ends of a datagram, seen from this host. A default `local` lets the host choose the source address.
struct Route {
  SocketAddress local;
  SocketAddress remote;

  auto operator<=>(const Route&) const = default;
};

}  // namespace feedrelay
