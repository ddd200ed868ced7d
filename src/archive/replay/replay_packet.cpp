#include "archive/replay/replay_packet.h"

#include <algorithm>
#include <string_view>

#include "core/wire/ts_packet.h"

namespace feedrelay {
namespace {

// A table starts with a pointer field and its ID, and a PES packet with this start code.
bool starts_table(const TsPacket& packet) {
  constexpr std::array<uint8_t, 3> kPesStartCode{0, 0, 1};
  return packet.is_unit_start && !packet.is_scrambled &&
         (packet.payload.size() < kPesStartCode.size() ||
          !std::ranges::equal(packet.payload.first(kPesStartCode.size()), kPesStartCode));
}

PayloadKind classify_ts_packets(Bytes payload, size_t packet_size) {
  bool is_stuffing = true;
  bool has_pcr = false;
  bool has_content = false;
  const size_t sync_offset = packet_size == kM2tsPacketBytes ? kM2tsPacketBytes - kTsPacketBytes : 0;
  for (size_t offset = sync_offset; offset < payload.size(); offset += packet_size) {
    const std::optional<TsPacket> packet = TsPacket::parse(payload.subspan(offset, kTsPacketBytes));
    if (!packet) return PayloadKind::kOpaque;
    if (packet->pid == kNullPid) continue;
    is_stuffing = false;
    has_pcr |= packet->pcr.has_value();
    has_content |= !packet->payload.empty() && !starts_table(*packet);
  }
  if (is_stuffing) return PayloadKind::kStuffing;
  return has_pcr && has_content ? PayloadKind::kClockReference : PayloadKind::kTransportStream;
}

}  // namespace

void ReplayPacket::classify_payload() {
  if (kind != PayloadKind::kUnclassified) return;
  const Bytes payload = record.payload;
  digest = std::hash<std::string_view>{}({reinterpret_cast<const char*>(payload.data()), payload.size()});
  kind = PayloadKind::kOpaque;
  for (const size_t packet_size : kTsPacketSizes) {
    if (kind == PayloadKind::kOpaque && !payload.empty() && payload.size() % packet_size == 0)
      kind = classify_ts_packets(payload, packet_size);
  }
}

bool ReplayPacket::has_same_payload(const ReplayPacket& other) const {
  return digest == other.digest && std::ranges::equal(record.payload, other.record.payload);
}

}  // namespace feedrelay
