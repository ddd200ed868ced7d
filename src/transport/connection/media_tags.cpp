#include "transport/connection/media_tags.h"

namespace feedrelay {
namespace {

bool is_untagged(const Datagram& datagram) { return load_integer<Block>(datagram.tag) == Block{}; }

// A CBC-MAC of two blocks: the digest, and the epoch with the sequence number. A publisher could find two packets with
// one digest in 2^64 steps, and must not be able to move the tag of its own to one of another feed. The tag of a null
// packet is unspecified.
void compute_tags(BlockCipher& cipher, std::span<const Packet* const> packets, Block* tags) {
  for (size_t index = 0; index < packets.size(); ++index) {
    if (packets[index] != nullptr) tags[index] = packets[index]->get_digest();
  }
  cipher.encrypt_blocks({tags, packets.size()});
  for (size_t index = 0; index < packets.size(); ++index) {
    if (packets[index] == nullptr) continue;
    const PacketHeader& header = packets[index]->get_header();
    uint8_t* tag = tags[index].data();
    store_integer(tag, load_integer<uint64_t>(tag) ^ static_cast<uint64_t>(header.epoch));
    store_integer(tag + 8, load_integer<uint64_t>(tag + 8) ^ header.sequence);
  }
  cipher.encrypt_blocks({tags, packets.size()});
}

}  // namespace

void tag_packets(BlockCipher& cipher, std::span<const Packet* const> packets, Block* tags, Datagram* datagrams) {
  compute_tags(cipher, packets, tags);
  for (size_t index = 0; index < packets.size(); ++index)
    datagrams[index] = {packets[index]->get_body(), tags[index].data(), packets[index]};
}

VerifiedPackets::VerifiedPackets(BlockCipher& cipher, TagList* tag_list, std::span<const Datagram> datagrams,
                                 EndpointCounters& counters)
    : packets_(datagrams.size()) {
  thread_local std::vector<Block> tag_storage;
  if (tag_storage.size() < datagrams.size()) tag_storage.resize(datagrams.size());
  const std::span<Block> expected_tags(tag_storage.data(), datagrams.size());
  const Packet** packets = packets_.data();

  if (datagrams.front().packet == nullptr) parsed_packets_.reserve(datagrams.size());
  for (size_t index = 0; index < datagrams.size(); ++index) {
    const Datagram& datagram = datagrams[index];
    packets[index] = datagram.packet != nullptr ? datagram.packet : parsed_packets_.add_parsed(datagram.body);
  }
  parsed_packets_.finish_packets();
  compute_tags(cipher, {packets, datagrams.size()}, expected_tags.data());

  size_t authentic_count = 0;
  for (size_t index = 0; index < datagrams.size(); ++index) {
    if (packets[index] == nullptr) {
      ++counters.malformed_datagrams;
    } else if (tag_list != nullptr && is_untagged(datagrams[index])) {
      if (tag_list->verify_packet(*packets[index], expected_tags[index])) packets[authentic_count++] = packets[index];
    } else if (is_equal_block(expected_tags[index], datagrams[index].tag)) {
      packets[authentic_count++] = packets[index];
    } else {
      ++counters.unauthenticated_datagrams;
    }
  }
  packets_.resize(authentic_count);
}

}  // namespace feedrelay
