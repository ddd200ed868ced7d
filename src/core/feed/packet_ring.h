// The packets of one epoch, indexed by sequence number.
#pragma once

#include <vector>

#include "core/base/ids.h"
#include "core/wire/packet.h"

namespace feedrelay {

// Grows in both directions, up to kMaxSpan sequence numbers. Unless it is empty, its first and last packets are held.
class PacketRing {
 public:
  static constexpr uint64_t kMaxSpan = uint64_t{1} << 21;

  PacketRing() = default;
  PacketRing(const PacketRing&) = delete;
  PacketRing& operator=(const PacketRing&) = delete;
  ~PacketRing() { clear(); }

  bool is_empty() const { return span_.is_empty(); }
  // From the first packet to the last.
  SequenceRange get_span() const { return span_; }
  uint64_t get_packet_count() const { return packet_count_; }
  uint64_t get_payload_bytes() const { return payload_bytes_; }
  // The size of the index, in sequence numbers. It never shrinks.
  uint64_t get_capacity() const { return slots_.size(); }

  const Packet* find(Sequence sequence) const { return span_.contains(sequence) ? slots_[sequence & mask_] : nullptr; }
  // The first held, or missing, sequence number from `sequence` on; get_span().end if the span has none.
  Sequence find_held(Sequence sequence) const;
  Sequence find_missing(Sequence sequence) const;
  // The last packet with a timestamp before `time`, or null.
  const Packet* find_last_before(WallTime time) const;
  // Appends to `missing` the parts of `range` that are not held, until it has `max_count` elements.
  void collect_missing(SequenceRange range, size_t max_count, std::vector<SequenceRange>& missing) const;

  // Starts to load the index of `count` packets from `sequence` on into the CPU cache. They need not be held yet.
  void prefetch_index(Sequence sequence, size_t count) const;
  // The same for the headers of the held packets.
  void prefetch_headers(Sequence sequence, size_t count) const;

  // False if `packet` is already held, or would make the span exceed kMaxSpan.
  bool insert(const Packet& packet);
  // `packets` have the sequence numbers from get_span().end on. False if the ring is empty, or would exceed kMaxSpan.
  bool append_run(std::span<const Packet* const> packets);
  // Removes the packets with timestamps before `time`, except the last of them: that one shows whether the next
  // packet is missing.
  void expire(WallTime time);
  // Removes the packets before `end`, which is held or is the end of the span.
  void remove_before(Sequence end);
  // Removes the packets from `begin` on.
  void remove_from(Sequence begin);
  void clear();

 private:
  Sequence find_bit(Sequence sequence, uint64_t inversion) const;
  bool is_in_chunk_of(Sequence sequence, const Packet& packet) const;
  bool reserve(uint64_t span_size);

  // Consecutive packets in one chunk of memory share one reference, which belongs to the last of them.
  std::vector<const Packet*> slots_;
  std::vector<uint64_t> held_bits_;
  uint64_t mask_ = 0;
  SequenceRange span_;
  mutable Sequence complete_end_ = 0;  // No packet from span_.begin up to it is missing. At most span_.end.
  uint64_t packet_count_ = 0;
  uint64_t payload_bytes_ = 0;
};

}  // namespace feedrelay
