#include "core/feed/takeover_overlap.h"

#include <algorithm>
#include <array>

namespace feedrelay {
namespace {

// By how much the lag between two copies of a stream may have changed since the cut.
constexpr Duration kMaxLagChange = 250ms;

// The packet of `successor` with `payload`: packet `preferred`, or else the one whose slot is nearest to `slot`.
const Packet* find_copy(const Epoch& successor, Bytes payload, Instant slot, Sequence preferred) {
  const PacketRing& ring = successor.get_ring();
  const auto get_distance = [&](const Packet& packet) { return std::chrono::abs(successor.get_slot(packet) - slot); };
  const auto is_copy = [&](const Packet& packet) {
    std::array<uint8_t, kMaxPayloadBytes> buffer;
    const MediaKey* key = successor.find_key(packet.get_header().timestamp);
    return key != nullptr && get_distance(packet) <= kMaxLagChange &&
           std::ranges::equal(packet.decrypt(*key, buffer), payload);
  };
  if (const Packet* packet = ring.find(preferred); packet != nullptr && is_copy(*packet)) return packet;
  const Packet* first = successor.find_start(slot - kMaxLagChange);
  const Packet* copy = nullptr;
  for (const Packet* packet = first; packet != nullptr && successor.get_slot(*packet) <= slot + kMaxLagChange;
       packet = ring.find(ring.find_held(packet->get_header().sequence + 1))) {
    if ((copy == nullptr || get_distance(*packet) <= get_distance(*copy)) && is_copy(*packet)) copy = packet;
  }
  return copy;
}

}  // namespace

Sequence find_continuation(const Epoch& replaced, Sequence next, const Epoch& successor, Sequence counted) {
  const EpochCut cut = successor.get_info().cut.value_or(EpochCut{});
  const Packet* last = replaced.get_ring().find(next - 1);
  const Duration lag =
      std::max<Duration>(successor.get_slot(cut.successor_start) - replaced.get_slot(cut.timestamp), 0s);
  const Instant slot = (last != nullptr ? replaced.get_slot(*last) : replaced.get_last_slot()) + lag;
  const PacketRing& ring = successor.get_ring();
  // Payloads can recur, so one that is equal does not refute a count whose own packet has just expired.
  const bool is_count_untestable = ring.find(counted - 1) == nullptr && ring.find(counted) != nullptr;
  const MediaKey* key = last != nullptr ? replaced.find_key(last->get_header().timestamp) : nullptr;
  if (key != nullptr && !is_count_untestable) {
    std::array<uint8_t, kMaxPayloadBytes> buffer;
    if (const Packet* copy = find_copy(successor, last->decrypt(*key, buffer), slot, counted - 1))
      return copy->get_header().sequence + 1;
  }
  // The count stands unless it would skip a packet that is too new to be a copy.
  const auto find_first_after = [&](Instant time) {
    const Packet* before = ring.find_last_before(successor.get_timestamp(time + 1ns));
    return before != nullptr ? before->get_header().sequence + 1 : ring.get_span().begin;
  };
  const Sequence first_new = ring.find_held(find_first_after(slot + kMaxLagChange));
  if (ring.find(first_new) != nullptr) return first_new < counted ? find_first_after(slot) : counted;
  const bool is_complete = successor.get_last_slot() > slot + kMaxLagChange;
  return is_complete ? std::min(counted, successor.get_info().published_end) : counted;
}

}  // namespace feedrelay
