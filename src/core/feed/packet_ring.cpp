#include "core/feed/packet_ring.h"

#include <algorithm>
#include <bit>

#include "core/base/prefetch.h"
#include "core/wire/packet_memory.h"

namespace feedrelay {
namespace {

constexpr uint64_t kWordBits = 64;
// The oldest packet that is still being repaired is usually younger.
constexpr Duration kNearEndAge = 400ms;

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
  if (sequence < span_.begin) return sequence;
  const Sequence complete_end = std::max(complete_end_, span_.begin);
  if (sequence > complete_end) return find_bit(sequence, ~uint64_t{0});
  return complete_end_ = find_bit(complete_end, ~uint64_t{0});
}

const Packet* PacketRing::find_last_before(WallTime time) const {
  const Packet* result = nullptr;
  Sequence low = span_.begin;
  Sequence high = span_.end;
  if (is_empty()) return result;
  // The answer is usually near one end, so the probes gallop from there before they bisect. The search then reads
  // packets that are in the CPU cache.
  const bool is_near_end = find(high - 1)->get_header().timestamp - kNearEndAge < time;
  for (uint64_t step = 0; low < high; step = step * 16 + 1) {
    step = std::min(step, (high - low) / 2);
    const Sequence probe = is_near_end ? high - 1 - step : low + step;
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

void PacketRing::prefetch_index(Sequence sequence, size_t count) const {
  if (slots_.empty()) return;
  __builtin_prefetch(&held_bits_[(sequence & mask_) / kWordBits]);
  for (size_t offset = 0; offset < count; offset += kCacheLineBytes / sizeof(void*))
    __builtin_prefetch(&slots_[(sequence + offset) & mask_]);
}

void PacketRing::prefetch_headers(Sequence sequence, size_t count) const {
  for (size_t offset = 0; offset < count; ++offset) __builtin_prefetch(find(sequence + offset));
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
  if (!reserve(span.get_size())) return false;
  const bool follows_run = is_in_chunk_of(sequence - 1, packet);
  const bool precedes_run = is_in_chunk_of(sequence + 1, packet);
  if (!follows_run && !precedes_run) retain_packet_memory(&packet);
  if (follows_run && precedes_run) release_packet_memory(&packet);
  if (is_empty() || sequence < span_.begin) complete_end_ = sequence;
  span_ = span;
  slots_[sequence & mask_] = &packet;
  held_bits_[(sequence & mask_) / kWordBits] |= get_bit(sequence);
  ++packet_count_;
  payload_bytes_ += packet.get_payload_size();
  return true;
}

bool PacketRing::append_run(std::span<const Packet* const> packets) {
  if (is_empty() || !reserve(span_.get_size() + packets.size())) return false;
  Sequence sequence = span_.end;
  const Packet* previous = find(sequence - 1);
  const uint64_t mask = mask_;
  uint64_t payload_bytes = 0;
  for (const Packet* packet : packets) {
    if (!is_in_same_chunk(std::exchange(previous, packet), packet)) retain_packet_memory(packet);
    slots_[sequence & mask] = packet;
    held_bits_[(sequence & mask) / kWordBits] |= get_bit(sequence);
    payload_bytes += packet->get_payload_size();
    ++sequence;
  }
  span_.end = sequence;
  packet_count_ += packets.size();
  payload_bytes_ += payload_bytes;
  return true;
}

bool PacketRing::reserve(uint64_t span_size) {
  if (span_size <= slots_.size()) return true;
  if (span_size > kMaxSpan) return false;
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
  return true;
}

void PacketRing::remove_before(Sequence end) {
  const uint64_t mask = mask_;
  const Sequence span_end = span_.end;
  uint64_t packet_count = 0;
  uint64_t payload_bytes = 0;
  for (Sequence sequence = span_.begin; sequence < end;) {
    const Packet* packet = std::exchange(slots_[sequence & mask], nullptr);
    held_bits_[(sequence & mask) / kWordBits] &= ~get_bit(sequence);
    ++packet_count;
    payload_bytes += packet->get_payload_size();
    const Packet* next = ++sequence < span_end ? slots_[sequence & mask] : nullptr;
    if (!is_in_same_chunk(next, packet)) release_packet_memory(packet);
    if (next == nullptr) sequence = find_held(sequence);
  }
  span_.begin = end;
  packet_count_ -= packet_count;
  payload_bytes_ -= payload_bytes;
}

void PacketRing::remove_from(Sequence begin) {
  while (!is_empty() && (span_.end > begin || find(span_.end - 1) == nullptr)) {
    const Sequence sequence = --span_.end;
    complete_end_ = std::min(complete_end_, sequence);
    const Packet* packet = std::exchange(slots_[sequence & mask_], nullptr);
    if (packet == nullptr) continue;
    held_bits_[(sequence & mask_) / kWordBits] &= ~get_bit(sequence);
    --packet_count_;
    payload_bytes_ -= packet->get_payload_size();
    if (!is_in_chunk_of(sequence - 1, *packet)) release_packet_memory(packet);
  }
}

// It steps through blocks of packets, whose memory can be loaded in parallel, unlike the probes of a search.
void PacketRing::expire(WallTime time) {
  constexpr size_t kBlockSize = 32;
  const auto has_expired = [&](Sequence sequence) {
    return sequence < span_.end && find(sequence)->get_header().timestamp < time;
  };
  if (!has_expired(find_held(span_.begin + 1))) return;
  prefetch_index(span_.begin, 2 * kBlockSize);
  while (true) {
    prefetch_index(span_.begin + 2 * kBlockSize, kBlockSize);
    prefetch_headers(span_.begin + 1, kBlockSize);
    const Sequence block_end = find_held(span_.begin + kBlockSize);
    if (!has_expired(block_end)) break;
    remove_before(block_end);
  }
  if (const Packet* last_expired = find_last_before(time)) remove_before(last_expired->get_header().sequence);
}

void PacketRing::clear() { remove_before(span_.end); }

}  // namespace feedrelay
