// Finds MPEG-TS packets in a sequence of datagrams. Packets may span datagrams, as with ffmpeg's default of 1,472
// bytes, and may have the extra bytes of M2TS or of Reed-Solomon coding between them.
#pragma once

#include <array>
#include <vector>

#include "core/wire/ts_packet.h"

namespace feedrelay {

struct FramedPacket {
  TsPacket packet;
  uint64_t datagram_index = 0;  // Of the datagram that holds the packet's first byte, counted from 0.
  size_t end_offset = 0;        // In the last datagram. Includes its parity bytes, which may exceed the datagram.
};

// The offset of the first sync byte from `offset` on, or the size of `bytes` if there is none.
size_t find_sync_byte(Bytes bytes, size_t offset);

struct TsLayout {
  size_t packet_size = kTsPacketBytes;  // From one sync byte to the next: 188, 192, 204 or 208.
  size_t sync_offset = 0;               // Of the first sync byte.

  // Returns nothing if `bytes` is not MPEG-TS, or is too short to tell.
  static std::optional<TsLayout> find(Bytes bytes);
  // Returns the offset of the last boundary between packets that is not after `max_offset`, which is at least 416.
  size_t get_last_boundary(size_t max_offset) const;
};

class TsFramer {
 public:
  // Returns the packets that end in `datagram`. They are valid until the next call, and while `datagram` is.
  std::span<const FramedPacket> add_datagram(Bytes datagram);

  // The last datagram was MPEG-TS.
  bool is_synchronized() const { return is_synchronized_; }
  // A packet that ends in the last datagram was malformed, or had its error indicator set.
  bool has_damaged_packet() const { return has_damaged_packet_; }
  // The last datagram ends inside a packet that may be a PAT.
  bool has_partial_pat() const;

 private:
  bool synchronize(Bytes datagram);
  void complete_partial_packet(Bytes datagram);
  void add_packet(Bytes bytes, uint64_t datagram_index, size_t end_offset);

  uint64_t datagram_count_ = 0;
  bool is_synchronized_ = false;
  bool has_damaged_packet_ = false;
  size_t packet_size_ = kTsPacketBytes;
  size_t sync_offset_ = 0;  // Of the first sync byte in the next datagram.
  Buffer unframed_bytes_;   // The last datagrams, while they are not recognized and too short for that by themselves.
  Buffer partial_packet_;
  uint64_t partial_datagram_index_ = 0;
  Buffer completed_packet_;
  std::vector<FramedPacket> packets_;
};

}  // namespace feedrelay
