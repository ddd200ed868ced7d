// Reads the RTP and RTCP packets in the datagrams of RIST's main profile (VSF TR-06-2) from one address.
// librist must get no datagram that this class rejects.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "core/wire/datagram.h"

namespace feedrelay {

class RistTunnelReader {
 public:
  // `secret` is empty without encryption.
  explicit RistTunnelReader(std::string secret) : secret_(std::move(secret)) {}

  // `datagram` is from UdpSocket::receive. The result is valid until the next call. It is empty unless the packet is
  // valid, and of the flow of the last source description: the encryption has no other check of the secret.
  Bytes read_packet(const Datagram& datagram);
  // For the datagrams of a receiver, which has no flow.
  bool is_valid_rtcp(const Datagram& datagram);
  // After read_packet has returned a packet: the datagrams that make a new peer of librist accept its flow.
  std::vector<Buffer> build_session_start();

 private:
  Bytes decode_packet(const Datagram& datagram);
  bool apply_cipher(Buffer& datagram);

  std::string secret_;
  std::optional<uint32_t> nonce_;  // Of key_.
  std::array<uint8_t, 32> key_{};  // A key of 128 bits is its first half.
  std::optional<uint32_t> flow_id_;
  Buffer plaintext_;  // Of the last datagram.
};

}  // namespace feedrelay
