// Finds where two recordings have the same bytes, although their inputs split them into different datagrams.
#pragma once

#include <optional>
#include <vector>

#include "archive/replay/replay_packet.h"

namespace feedrelay {

// The payloads of consecutive packets.
class ByteStream {
 public:
  // Two streams can have fewer equal bytes by coincidence.
  static constexpr size_t kMinOverlapBytes = 16;

  // All packets are classified.
  explicit ByteStream(ReplayPackets packets);

  // The offset in this stream at which `other` starts. It is negative if `other` starts earlier. Empty unless the two
  // overlap, from the later start to the earlier end or for `compared_bytes`, outside padding and at only one offset.
  std::optional<ptrdiff_t> find_start_of(const ByteStream& other, size_t compared_bytes) const;
  // The same for the end of `other`.
  std::optional<ptrdiff_t> find_end_of(const ByteStream& other, size_t compared_bytes) const;
  // Empty unless `payload` occurs exactly once.
  std::optional<ptrdiff_t> find_offset(Bytes payload) const;
  // The packets from `first` to `second` have bytes on both sides of `offset`. At most one does.
  std::pair<size_t, size_t> find_packets(ptrdiff_t offset) const;

 private:
  // The offsets in the other stream before this one's first bytes, and after its last ones.
  std::optional<ptrdiff_t> find_first_bytes_in(const ByteStream& earlier, size_t compared_bytes) const;
  std::optional<ptrdiff_t> find_last_bytes_in(const ByteStream& later, size_t compared_bytes) const;

  Buffer bytes_;
  // Up to the first payload that recurs, and from the last one. Two streams can have equal padding and tables.
  size_t unique_prefix_size_ = 0;
  size_t unique_suffix_size_ = 0;
  std::vector<ptrdiff_t> offsets_{0};  // Of each packet, and of the end.
};

}  // namespace feedrelay
