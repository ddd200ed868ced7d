#include "media/endpoints/switch_points.h"

#include <absl/container/inlined_vector.h>

#include "core/wire/ts_packet.h"

namespace feedrelay {
namespace {

// Decrypting these takes about 1 ms of a thread that releases packets.
constexpr uint64_t kMaxDecryptedCount = 2048;

// ISO/IEC 13818-1, table 2-22: the stream IDs 0xe0 to 0xef are video.
bool starts_video_pes(const TsPacket& packet) {
  const Bytes bytes = packet.payload;
  return packet.is_unit_start && !packet.is_scrambled && bytes.size() >= 4 && bytes[0] == 0 && bytes[1] == 0 &&
         bytes[2] == 1 && (bytes[3] & 0xf0) == 0xe0;
}

SequenceRange find_range(const Epoch& epoch, Instant first_slot, Instant last_slot) {
  const auto find_end = [&](Instant slot) {
    const Packet* last = epoch.get_ring().find_last_before(epoch.get_timestamp(slot));
    return last != nullptr ? last->get_header().sequence + 1 : epoch.get_ring().get_span().begin;
  };
  return first_slot < last_slot ? SequenceRange{find_end(first_slot), find_end(last_slot)} : SequenceRange{};
}

}  // namespace

bool is_picture_boundary(Bytes payload) {
  if (payload.size() % kTsPacketBytes != 0) return false;
  absl::InlinedVector<uint16_t, 8> started_pids;
  bool starts_picture = false;
  for (; !payload.empty(); payload = payload.subspan(kTsPacketBytes)) {
    const std::optional<TsPacket> packet = TsPacket::parse(payload.first(kTsPacketBytes));
    if (!packet) return false;
    if (packet->pid == kNullPid || packet->payload.empty()) continue;
    if (!packet->is_unit_start && std::ranges::count(started_pids, packet->pid) == 0) return false;
    started_pids.push_back(packet->pid);
    starts_picture |= starts_video_pes(*packet);
  }
  return starts_picture;
}

Instant find_keyframe_slot(const Feed& feed, Instant first_slot, Instant last_slot) {
  if (feed.demand.first_slot == kNever) return kNever;
  first_slot = std::max(first_slot, feed.demand.first_slot + 2 * kClockNoise);
  Instant slot = kNever;
  for (const auto& epoch : feed.get_epochs()) {
    const SequenceRange range = find_range(*epoch, first_slot, last_slot);
    for (Sequence sequence = range.begin; sequence < range.end; ++sequence) {
      const Packet* packet = epoch->get_ring().find(sequence);
      if (packet == nullptr || !packet->get_header().is_keyframe) continue;
      if (epoch->find_key(packet->get_header().timestamp) != nullptr) slot = std::min(slot, epoch->get_slot(*packet));
      break;
    }
  }
  return slot;
}

std::optional<StreamPosition> find_picture_boundary(const Feed& feed, Instant first_slot, Instant last_slot) {
  std::optional<StreamPosition> boundary;
  Buffer payload;
  for (const auto& epoch : feed.get_epochs()) {
    const SequenceRange range = find_range(*epoch, first_slot, last_slot);
    for (uint64_t count = 1; count <= std::min(range.get_size(), kMaxDecryptedCount); ++count) {
      const Packet* packet = epoch->get_ring().find(range.end - count);
      const MediaKey* key = packet != nullptr ? epoch->find_key(packet->get_header().timestamp) : nullptr;
      if (key == nullptr) continue;
      payload.resize(packet->get_payload_size());
      packet->decrypt(*key, payload);
      if (!is_picture_boundary(payload)) continue;
      boundary = {epoch->get_id(), range.end - count};
      first_slot = epoch->get_slot(*packet);
      break;
    }
  }
  return boundary;
}

}  // namespace feedrelay
