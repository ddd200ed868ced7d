#include "archive/replay/replay_packet.h"

#include <algorithm>
#include <map>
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

constexpr int kContinuityModulus = 16;
constexpr uint64_t kPcrModulus = uint64_t{300} << 33;
constexpr double kPcrTicksPerSecond = 27e6;

std::optional<size_t> count_continuity_errors(ReplayPackets packets) {
  std::map<uint16_t, uint8_t> counters;  // By PID.
  size_t error_count = 0;
  for (const ReplayPacket& packet : packets) {
    const Bytes payload = packet.record.payload;
    if (packet.kind == PayloadKind::kOpaque || payload.size() % kTsPacketBytes != 0) return {};
    for (size_t offset = 0; offset < payload.size(); offset += kTsPacketBytes) {
      const std::optional<TsPacket> parsed = TsPacket::parse(payload.subspan(offset, kTsPacketBytes));
      if (!parsed) return {};
      if (parsed->pid == kNullPid || parsed->payload.empty()) continue;
      const auto [counter, is_first] = counters.try_emplace(parsed->pid);
      const uint8_t previous = std::exchange(counter->second, parsed->continuity_counter);
      if (!is_first && parsed->continuity_counter != (previous + 1) % kContinuityModulus) ++error_count;
    }
  }
  return error_count;
}

// The first one that has a PCR, and `pid` if that is set.
std::optional<TsPacket> find_pcr_packet(const ReplayPacket& packet, std::optional<uint16_t> pid) {
  const Bytes payload = packet.record.payload;
  if (packet.kind == PayloadKind::kOpaque || payload.size() % kTsPacketBytes != 0) return {};
  for (size_t offset = 0; offset < payload.size(); offset += kTsPacketBytes) {
    const std::optional<TsPacket> parsed = TsPacket::parse(payload.subspan(offset, kTsPacketBytes));
    if (parsed && parsed->pcr && parsed->pid == pid.value_or(parsed->pid)) return parsed;
  }
  return {};
}

}  // namespace

std::optional<Duration> measure_pcr_step(ReplayPackets earlier, ReplayPackets later) {
  std::optional<TsPacket> first;
  for (size_t index = 0; index < later.size() && !first; ++index) first = find_pcr_packet(later[index], {});
  std::optional<TsPacket> last;
  for (size_t end = earlier.size(); first && end > 0 && !last; --end)
    last = find_pcr_packet(earlier[end - 1], first->pid);
  if (!last) return {};
  const uint64_t tick_count = (*first->pcr + kPcrModulus - *last->pcr % kPcrModulus) % kPcrModulus;
  return from_seconds(static_cast<double>(tick_count) / kPcrTicksPerSecond);
}

std::optional<size_t> count_input_losses(ReplayPackets packets) {
  const auto is_numbered = [](const ReplayPacket& packet) { return packet.record.rtp_step > 0; };
  if (std::ranges::none_of(packets, is_numbered)) return count_continuity_errors(packets);
  return std::ranges::count_if(packets.subspan(1),
                               [](const ReplayPacket& packet) { return packet.record.rtp_step != 1; });
}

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
