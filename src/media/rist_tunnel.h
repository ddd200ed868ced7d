// The packet layout that RIST's main profile (VSF TR-06-2) and its simple profile share.
#pragma once

#include <netinet/in.h>

#include <bit>

#include "base/bytes.h"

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

// `packet` is RTP or RTCP, of at least kMinRistPacketBytes.
inline bool is_rist_rtcp(Bytes packet) { return packet[1] >= 200; }

inline size_t get_ssrc_offset(Bytes packet) { return is_rist_rtcp(packet) ? 4 : 8; }

// The lowest bit of the SSRC marks a retransmission.
inline uint32_t read_rist_flow_id(Bytes packet) {
  return ntohl(load_integer<uint32_t>(&packet[get_ssrc_offset(packet)])) & ~1U;
}

}  // namespace feedrelay
