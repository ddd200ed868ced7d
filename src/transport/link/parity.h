// Reed-Solomon parity over a block of one epoch's packets: any k of its k packets and its parity rows restore it.
// A row is a media packet with kParityFlag, so it is authenticated like any other. It never travels past one link.
#pragma once

#include <span>
#include <vector>

#include "core/feed/packet_ring.h"
#include "core/wire/media_header.h"

namespace feedrelay {

// The sequence numbers of a block lie within this span.
inline constexpr size_t kMaxBlockSpan = 64;
inline constexpr size_t kMaxParityRows = 256 - kMaxBlockSpan;
// A row is this much longer than the longest packet of its block.
inline constexpr size_t kParityOverheadBytes = 20;
// The row of a longer payload would exceed a 1,500-byte MTU.
inline constexpr size_t kMaxCodedPayloadBytes = 1500 - kMediaOverheadBytes - kParityOverheadBytes;

inline bool is_parity(const Packet& packet) { return (packet.get_flags() & kParityFlag) != 0; }

// Returns rows 0 to `row_count` - 1 of `block`, which is sorted by sequence number and within the limits above.
std::vector<PacketRef> encode_parity(std::span<const PacketRef> block, size_t row_count);

// Holds the rows of incomplete blocks until there are enough of them.
class ParityDecoder {
 public:
  // Ignores a malformed or repeated `row`, and one whose block is complete in `ring`, which holds its epoch.
  void add_row(const Packet& row, const PacketRing& ring);
  // Returns the packets of `epoch` that `ring` lacks and the rows restore. Drops the blocks stamped before `expiry`.
  std::vector<PacketRef> restore_packets(EpochId epoch, const PacketRing& ring, WallTime expiry);
  size_t get_block_count() const { return blocks_.size(); }

  // Beyond it, the oldest block is dropped.
  static constexpr size_t kMaxBlockCount = 256;

 private:
  std::vector<std::vector<PacketRef>> blocks_;  // The rows of each block, at least one.
};

}  // namespace feedrelay
