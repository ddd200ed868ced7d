#include "media/rist/rist_packet_validation.h"

#include <utility>

#include "media/rist/rist_tunnel.h"

namespace feedrelay {
namespace {

// librist's receive buffer has 10,000 bytes.
constexpr size_t kMaxPacketBytes = 9000;
// librist copies a CNAME into 128 bytes, and expects a null character.
constexpr size_t kMaxNameBytes = 127;
// librist queues a retransmission for each sequence number.
constexpr size_t kMaxRequestedCount = 65536;
// Null packet deletion (VSF TR-06-2, section 8.3) covers seven TS packets.
constexpr size_t kMaxReducedPayloadBytes = size_t{7} * 204;

enum RtcpType : uint8_t {
  kSenderReport = 200,
  kReceiverReport = 201,
  kSourceDescription = 202,
  kApplication = 204,  // Subtype 0 is a range NACK.
  kBitmaskNack = 205,
  kExtendedReport = 207,
};

size_t read_uint16(Bytes bytes, size_t offset) { return ntohs(load_integer<uint16_t>(&bytes[offset])); }

// Removes the first RTCP packet or XR block. Returns nothing if its length exceeds `bytes`.
Bytes take_block(Bytes& bytes) {
  const size_t size = bytes.size() < 4 ? SIZE_MAX : 4 + 4 * read_uint16(bytes, 2);
  return size <= bytes.size() ? std::exchange(bytes, bytes.subspan(size)).first(size) : Bytes();
}

size_t count_requested_packets(Bytes range_nack) {
  size_t count = 0;
  for (size_t offset = 12; offset < range_nack.size(); offset += 4) count += 1 + read_uint16(range_nack, offset + 2);
  return count;
}

bool has_valid_length(Bytes block) {
  switch (block[1]) {
    case kSenderReport:
      return block.size() >= 28;
    case kReceiverReport:
      return block.size() >= 8;
    case kSourceDescription:
      return block.size() >= 12 && block[9] <= std::min(block.size() - 10, kMaxNameBytes);
    case kApplication:
    case kBitmaskNack:
      return block.size() >= 12;
    case kExtendedReport:
      if (block.size() < 8) return false;
      for (Bytes reports = block.subspan(8); !reports.empty();) {
        if (take_block(reports).empty()) return false;
      }
      return true;
    default:
      return true;
  }
}

bool is_valid_rtcp(Bytes packet) {
  size_t requested_count = 0;
  while (!packet.empty()) {
    const Bytes block = take_block(packet);
    if (block.empty() || block[0] >> 6 != 2 || !has_valid_length(block)) return false;
    if (block[1] == kApplication && (block[0] & 0x1f) == 0) requested_count += count_requested_packets(block);
  }
  return requested_count <= kMaxRequestedCount;
}

// librist frees an uninitialized pointer for an empty payload. It removes no header extension but RIST's own.
bool is_valid_rtp(Bytes packet) {
  constexpr std::array<uint8_t, 4> kExtensionHeader{'R', 'I', 0, 1};
  const Bytes payload = packet.subspan(kMinRistPacketBytes);
  if ((packet[0] & 0x10) == 0) return !payload.empty();
  if (payload.size() < 4) return false;
  if (!std::ranges::equal(payload.first(4), kExtensionHeader)) return true;
  if (payload.size() < 8) return false;
  const bool has_deleted_packets = (payload[4] & 0x80) != 0 && (payload[5] & 0x7f) != 0;
  return has_deleted_packets ? payload.size() - 8 <= kMaxReducedPayloadBytes : payload.size() > 8;
}

}  // namespace

bool is_valid_rist_packet(Bytes packet) {
  if (packet.size() < kMinRistPacketBytes || packet.size() > kMaxPacketBytes || packet[0] >> 6 != 2) return false;
  return is_rist_rtcp(packet) ? is_valid_rtcp(packet) : is_valid_rtp(packet);
}

std::optional<uint32_t> find_described_flow_id(Bytes packet) {
  for (Bytes blocks = packet; !blocks.empty();) {
    const Bytes block = take_block(blocks);
    if (block[1] == kSourceDescription && read_rist_flow_id(block) == read_rist_flow_id(packet))
      return read_rist_flow_id(packet);
  }
  return std::nullopt;
}

}  // namespace feedrelay
