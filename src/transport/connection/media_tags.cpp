#include "transport/connection/media_tags.h"

#include "core/base/prefetch.h"
#include "core/wire/gcm.h"

namespace feedrelay {

// A CBC-MAC of two blocks: the digest, and the epoch with the sequence number. A publisher could find two packets with
// one SHA-256 digest in 2^64 steps, and must not be able to move the tag of its own to one of another feed.
void encrypt_digests(BlockCipher& cipher, std::span<const Packet* const> packets, Block* blocks) {
  cipher.encrypt_blocks({blocks, packets.size()});
  for (size_t index = 0; index < packets.size(); ++index) {
    const PacketHeader& header = packets[index]->get_header();
    uint8_t* block = blocks[index].data();
    store_integer(block, load_integer<uint64_t>(block) ^ static_cast<uint64_t>(header.epoch));
    store_integer(block + 8, load_integer<uint64_t>(block + 8) ^ header.sequence);
  }
  cipher.encrypt_blocks({blocks, packets.size()});
}

void MediaTagger::compute_tags(std::span<const Packet* const> packets, Block* tags) {
  constexpr size_t kPrefetchDistance = 2;
  if (hash_key_) {
    for (size_t index = 0; index < packets.size(); ++index) {
      if (index + kPrefetchDistance < packets.size()) {
        const Bytes body = packets[index + kPrefetchDistance]->get_body();
        prefetch_bytes(body.data(), body.size());
      }
      tags[index] = compute_gmac(*hash_key_, packets[index]->get_body());
    }
  } else {
    Packet::collect_digests(packets, tags);
  }
  encrypt_digests(cipher_, packets, tags);
}

VerifiedPackets::VerifiedPackets(MediaTagger& tagger, TagList* tag_list, std::span<const Datagram> datagrams,
                                 EndpointCounters& counters)
    : packets_(datagrams.size()) {
  thread_local std::vector<Block> tag_storage;
  thread_local std::vector<const uint8_t*> pointer_storage;
  if (tag_storage.size() < datagrams.size()) {
    tag_storage.resize(datagrams.size());
    pointer_storage.resize(datagrams.size());
  }
  Block* const expected_tags = tag_storage.data();
  const uint8_t** const received_tags = pointer_storage.data();
  const Packet** const packets = packets_.data();

  if (datagrams.front().packet == nullptr) parsed_packets_.reserve(datagrams.size());
  size_t packet_count = 0;
  for (const Datagram& datagram : datagrams) {
    packets[packet_count] = datagram.packet != nullptr ? datagram.packet : parsed_packets_.add_parsed(datagram.body);
    received_tags[packet_count] = datagram.tag;
    packet_count += packets[packet_count] != nullptr ? 1 : 0;
  }
  counters.malformed_datagrams += datagrams.size() - packet_count;
  tagger.compute_tags({packets, packet_count}, expected_tags);

  size_t untagged_count = 0;
  while (untagged_count < packet_count && is_zero_block(received_tags[untagged_count])) ++untagged_count;
  size_t authentic_count =
      tag_list != nullptr && untagged_count > 0 ? tag_list->verify_run({expected_tags, untagged_count}) : 0;
  for (size_t index = authentic_count; index < packet_count; ++index) {
    if (tag_list != nullptr && is_zero_block(received_tags[index])) {
      if (tag_list->verify_packet(*packets[index], expected_tags[index])) packets[authentic_count++] = packets[index];
    } else if (is_equal_block(expected_tags[index], received_tags[index])) {
      packets[authentic_count++] = packets[index];
    } else {
      ++counters.unauthenticated_datagrams;
    }
  }
  packets_.resize(authentic_count);
}

}  // namespace feedrelay
