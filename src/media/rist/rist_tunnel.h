// The packet layout that RIST's main profile (VSF TR-06-2) and its simple profile share.
#pragma once

#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <bit>

#include "core/base/bytes.h"

namespace feedrelay {

// The protocol type in a GRE header that two virtual ports and an RTP or RTCP packet follow.
inline constexpr uint16_t kReducedOverheadProtocol = 0x88b6;
// The size of an RTP header. librist ignores shorter RTCP packets too.
inline constexpr size_t kMinRistPacketBytes = 12;

// The flags of a GRE header (RFC 2890). Each adds four bytes.
inline constexpr uint8_t kGreChecksumFlag = 0x80;
inline constexpr uint8_t kGreKeyFlag = 0x20;
inline constexpr uint8_t kGreSequenceFlag = 0x10;

// Of the GRE header and the virtual ports.
inline size_t get_tunnel_header_size(uint8_t gre_flags) {
  const unsigned field_flags = gre_flags & (kGreChecksumFlag | kGreKeyFlag | kGreSequenceFlag);
  return 8 + 4 * static_cast<size_t>(std::popcount(field_flags));
}

// Returns nothing if `bytes` carries neither RTP nor RTCP.
inline Bytes remove_tunnel_header(Bytes bytes) {
  if (bytes.size() < 4 || ntohs(load_integer<uint16_t>(&bytes[2])) != kReducedOverheadProtocol) return {};
  return bytes.subspan(std::min(bytes.size(), get_tunnel_header_size(bytes[0])));
}

// `packet` is RTP or RTCP, of at least kMinRistPacketBytes.
inline bool is_rist_rtcp(Bytes packet) { return packet[1] >= 200; }

inline size_t get_ssrc_offset(Bytes packet) { return is_rist_rtcp(packet) ? 4 : 8; }

// The lowest bit of the SSRC marks a retransmission.
inline uint32_t read_rist_flow_id(Bytes packet) {
  return ntohl(load_integer<uint32_t>(&packet[get_ssrc_offset(packet)])) & ~1U;
}

inline bool has_retransmission_ssrc(Bytes packet) { return (packet[get_ssrc_offset(packet) + 3] & 1) != 0; }

inline bool is_first_transmission(Bytes packet) { return !is_rist_rtcp(packet) && !has_retransmission_ssrc(packet); }

// `packet` is RTP.
inline uint16_t read_rist_sequence(Bytes packet) { return ntohs(load_integer<uint16_t>(&packet[2])); }
inline uint32_t read_rist_timestamp(Bytes packet) { return ntohl(load_integer<uint32_t>(&packet[4])); }

// Returns a copy of `datagram`, a tunnel's RTP packet, whose timestamp is XORed with `mask`. The tunnel's AES-CTR is an
// XOR too, so `datagram` may be encrypted.
inline Buffer apply_timestamp_mask(Bytes datagram, uint32_t mask) {
  Buffer result(datagram.begin(), datagram.end());
  uint8_t* timestamp = &result[get_tunnel_header_size(result[0]) + 4];
  store_integer(timestamp, load_integer<uint32_t>(timestamp) ^ htonl(mask));
  return result;
}

// librist ignores data until one RTCP packet has created its peer, and another its flow.
inline constexpr size_t kSessionStartPacketCount = 2;

// An empty receiver report, and a source description with an empty CNAME (RFC 3550).
inline std::array<uint8_t, 20> build_source_description(uint32_t flow_id) {
  std::array<uint8_t, 20> packet{0x80, 201, 0, 1, 0, 0, 0, 0, 0x81, 202, 0, 2, 0, 0, 0, 0, 1};
  for (const size_t offset : {4, 12}) store_integer(&packet[offset], htonl(flow_id));
  return packet;
}

}  // namespace feedrelay
