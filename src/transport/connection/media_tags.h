// Per-peer tags of media datagrams: a MAC of the packet's digest, with the keys of one direction of one connection.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>

#include "core/wire/block_cipher.h"
#include "transport/connection/endpoint.h"
#include "transport/connection/tag_lists.h"

namespace feedrelay {

// Replaces the digest of packets[i] in blocks[i] by its tag.
void encrypt_digests(BlockCipher& cipher, std::span<const Packet* const> packets, Block* blocks);

// Towards a subscriber, a packet's digest is its SHA-256, which an edge computes once for all of them. A node has few
// peers per feed, so towards a node it is a GMAC with a key of the connection, at an eighth of that cost.
class MediaTagger {
 public:
  MediaTagger() = default;
  MediaTagger(const Block& tag_key, const Block& hash_key, bool is_receiver_node)
      : cipher_(tag_key), hash_key_(is_receiver_node ? std::optional(hash_key) : std::nullopt) {}

  // Fills the first packets.size() elements of `tags`.
  void compute_tags(std::span<const Packet* const> packets, Block* tags);

 private:
  BlockCipher cipher_;
  std::optional<Block> hash_key_;
};

// The authentic packets of a run of media datagrams, valid while both this object and the datagrams are.
class VerifiedPackets {
 public:
  // There is at least one datagram, and each has a tag. Counts the rejected ones in `counters`. `tag_list` may be
  // null.
  VerifiedPackets(MediaTagger& tagger, TagList* tag_list, std::span<const Datagram> datagrams,
                  EndpointCounters& counters);

  std::span<const Packet* const> get_packets() const { return packets_; }

 private:
  // The most datagrams that UDP GRO coalesces. Longer runs allocate.
  static constexpr size_t kInlineCount = 64;

  PacketList parsed_packets_;
  absl::InlinedVector<const Packet*, kInlineCount> packets_;
};

}  // namespace feedrelay
