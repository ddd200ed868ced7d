// Per-peer tags of media datagrams: a MAC of the packet's digest, with a key of one direction of one connection.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "core/wire/block_cipher.h"
#include "transport/connection/endpoint.h"
#include "transport/connection/tag_lists.h"

namespace feedrelay {

// Fills the first packets.size() elements of `tags` and of `datagrams`. The datagrams point into `tags`.
void tag_packets(BlockCipher& cipher, std::span<const Packet* const> packets, Block* tags, Datagram* datagrams);

// The authentic packets of a run of media datagrams, valid while both this object and the datagrams are.
class VerifiedPackets {
 public:
  // There is at least one datagram, and each has a tag. Counts the rejected ones in `counters`. `tag_list` may be
  // null.
  VerifiedPackets(BlockCipher& cipher, TagList* tag_list, std::span<const Datagram> datagrams,
                  EndpointCounters& counters);

  std::span<const Packet* const> get_packets() const { return packets_; }

 private:
  // The most datagrams that UDP GRO coalesces. Longer runs allocate.
  static constexpr size_t kInlineCount = 64;

  PacketBuilder parsed_packets_;
  absl::InlinedVector<const Packet*, kInlineCount> packets_;
};

}  // namespace feedrelay
