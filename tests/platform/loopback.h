// Sockets and datagrams for tests over loopback.
#pragma once

#include <poll.h>

#include <vector>

#include "platform/udp_socket.h"

namespace feedrelay {

inline SocketAddress parse_address(std::string_view text) { return SocketAddress::parse(text).value(); }

inline bool has_ipv6() { return UdpSocket::open(parse_address("[::1]:0")).has_value(); }

inline UdpSocket open_socket(std::string_view address = "127.0.0.1:0") {
  return UdpSocket::open(parse_address(address)).value();
}

inline Buffer copy_datagram(const Datagram& datagram) {
  Buffer bytes(datagram.body.begin(), datagram.body.end());
  if (datagram.tag != nullptr) bytes.insert(bytes.end(), datagram.tag, datagram.tag + kTagBytes);
  return bytes;
}

inline std::vector<Datagram> to_datagrams(const std::vector<Buffer>& payloads) {
  std::vector<Datagram> datagrams;
  datagrams.reserve(payloads.size());
  for (const Buffer& payload : payloads) datagrams.push_back(Datagram::from_bytes(payload));
  return datagrams;
}

// Payload i is filled with the byte i.
inline std::vector<Buffer> create_payloads(const std::vector<size_t>& sizes) {
  std::vector<Buffer> payloads;
  payloads.reserve(sizes.size());
  for (const size_t size : sizes) payloads.emplace_back(size, static_cast<uint8_t>(payloads.size()));
  return payloads;
}

struct Reception {
  std::vector<Buffer> payloads;
  Route route;  // Of the last datagram.
};

// Returns fewer than `count` datagrams only after a timeout.
inline Reception receive_datagrams(const UdpSocket& socket, size_t count) {
  Reception reception;
  pollfd readiness{socket.get_descriptor(), POLLIN};
  while (reception.payloads.size() < count && poll(&readiness, 1, 5000) == 1) {
    socket.receive([&](Instant, const Route& route, std::span<const Datagram> datagrams) {
      reception.route = route;
      for (const Datagram& datagram : datagrams) reception.payloads.push_back(copy_datagram(datagram));
    });
  }
  return reception;
}

}  // namespace feedrelay
