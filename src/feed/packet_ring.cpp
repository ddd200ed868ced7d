#include "feed/packet_ring.h"

#include <algorithm>
#include <bit>

#include "wire/packet_memory.h"

namespace feedrelay {
namespace {

constexpr uint64_t kWordBits = 64;

constexpr uint64_t get_bit(Sequence sequence) { return uint64_t{1} << (sequence % kWordBits); }

}  // namespace

Sequence PacketRing::find_bit(Sequence sequence, uint64_t inversion) const {
  while (sequence < span_.end) {
    const uint64_t bits = (held_bits_[(sequence & mask_) / kWordBits] ^ inversion) >> (sequence % kWordBits);
    if (bits != 0) return std::min(span_.end, sequence + static_cast<uint64_t>(std::countr_zero(bits)));
    sequence += kWordBits - sequence % kWordBits;
  }
  return span_.end;
}

Sequence PacketRing::find_held(Sequence sequence) const { return find_bit(std::max(sequence, span_.begin), 0); }

Sequence PacketRing::find_missing(Sequence sequence) const {
  return sequence < span_.begin ? sequence : find_bit(sequence, ~uint64_t{0});
}

const Packet* PacketRing::find_last_before(WallTime time) const {
  const Packet* result = nullptr;
  Sequence low = span_.begin;
  Sequence high = span_.end;
  // The answer is often near the start, so the probes gallop from there before they bisect.
  for (uint64_t step = 0; low < high; step = step * 16 + 1) {
    step = std::min(step, (high - low) / 2);
    const Sequence probe = low + step;
    const Sequence held = find_held(probe);
    if (held < high && find(held)->get_header().timestamp < time) {
      result = find(held);
      low = held + 1;
    } else {
      high = probe;
    }
  }
  return result;
}

void PacketRing::collect_missing(SequenceRange range, size_t max_count, std::vector<SequenceRange>& missing) const {
  Sequence sequence = range.begin;
  while (missing.size() < max_count) {
    const Sequence begin = std::max(sequence, find_missing(sequence));
    if (begin >= range.end) return;
    sequence = begin < span_.end ? std::min(find_held(begin), range.end) : range.end;
    missing.push_back({begin, sequence});
  }
}

bool PacketRing::is_in_chunk_of(Sequence sequence, const Packet& packet) const {
  const Packet* held = find(sequence);
  return held != nullptr && is_in_same_chunk(held, &packet);
}

bool PacketRing::insert(const Packet& packet) {
  const Sequence sequence = packet.get_header().sequence;
  if (find(sequence) != nullptr) return false;
  const SequenceRange span = is_empty()
                                 ? SequenceRange{sequence, sequence + 1}
                                 : SequenceRange{std::min(span_.begin, sequence), std::max(span_.end, sequence + 1)};
  if (span.get_size() > slots_.size()) {
    if (span.get_size() > kMaxSpan) return false;
    grow(span.get_size());
  }
  const bool follows_run = is_in_chunk_of(sequence - 1, packet);
  const bool precedes_run = is_in_chunk_of(sequence + 1, packet);
  if (!follows_run && !precedes_run) retain_packet_memory(&packet);
  if (follows_run && precedes_run) release_packet_memory(&packet);
  span_ = span;
  slots_[sequence & mask_] = &packet;
  held_bits_[(sequence & mask_) / kWordBits] |= get_bit(sequence);
  ++packet_count_;
  payload_bytes_ += packet.get_payload_size();
  return true;
}

void PacketRing::grow(uint64_t span_size) {
  const uint64_t capacity = std::bit_ceil(std::max(span_size, kWordBits));
  std::vector<const Packet*> slots(capacity);
  std::vector<uint64_t> held_bits(capacity / kWordBits);
  for (Sequence sequence = span_.begin; sequence < span_.end; sequence = find_held(sequence + 1)) {
    slots[sequence % capacity] = slots_[sequence & mask_];
    held_bits[sequence % capacity / kWordBits] |= get_bit(sequence);
  }
  slots_ = std::move(slots);
  held_bits_ = std::move(held_bits);
  mask_ = capacity - 1;
}

void PacketRing::remove_first() {
  const Packet* packet = std::exchange(slots_[span_.begin & mask_], nullptr);
  --packet_count_;
  payload_bytes_ -= packet->get_payload_size();
  if (!is_in_chunk_of(span_.begin + 1, *packet)) release_packet_memory(packet);
  held_bits_[(span_.begin & mask_) / kWordBits] &= ~get_bit(span_.begin);
  span_.begin = find_held(span_.begin + 1);
}

void PacketRing::expire(WallTime time) {
  const Packet* last_expired = find_last_before(time);
  if (last_expired == nullptr) return;
  const Sequence end = last_expired->get_header().sequence;
  while (span_.begin < end) remove_first();
}

void PacketRing::clear() {
  while (!is_empty()) remove_first();
}

}  // namespace feedrelay
