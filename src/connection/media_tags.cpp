#include "connection/media_tags.h"

namespace feedrelay {
namespace {

bool is_untagged(const Datagram& datagram) { return load_integer<Block>(datagram.tag) == Block{}; }

}  // namespace

void tag_packets(BlockCipher& cipher, std::span<const Packet* const> packets, Block* tags, Datagram* datagrams) {
  for (size_t index = 0; index < packets.size(); ++index) {
    const Packet* packet = packets[index];
    tags[index] = packet->get_digest();
    datagrams[index] = {packet->get_body(), tags[index].data(), packet};
  }
  cipher.encrypt_blocks({tags, packets.size()});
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
  for (size_t index = 0; index < datagrams.size(); ++index) {
    if (packets[index] != nullptr) expected_tags[index] = packets[index]->get_digest();
  }
  cipher.encrypt_blocks(expected_tags);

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
