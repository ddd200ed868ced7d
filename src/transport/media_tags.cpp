#include "transport/media_tags.h"

namespace feedrelay {

void tag_packets(BlockCipher& cipher, std::span<const Packet* const> packets, Block* tags, Datagram* datagrams) {
  for (size_t index = 0; index < packets.size(); ++index) {
    const Packet* packet = packets[index];
    tags[index] = packet->get_digest();
    datagrams[index] = {packet->get_body(), tags[index].data(), packet};
  }
  cipher.encrypt_blocks({tags, packets.size()});
}

VerifiedPackets::VerifiedPackets(BlockCipher& cipher, std::span<const Datagram> datagrams, EndpointCounters& counters)
    : packets_(datagrams.size()) {
  thread_local std::vector<Block> tag_storage;
  if (tag_storage.size() < datagrams.size()) tag_storage.resize(datagrams.size());
  const std::span<Block> expected_tags(tag_storage.data(), datagrams.size());
  const Packet** packets = packets_.data();

  for (size_t index = 0; index < datagrams.size(); ++index) {
    const Packet* packet = datagrams[index].packet;
    if (packet == nullptr) packet = parsed_packets_.emplace_back(Packet::parse(datagrams[index].body)).get();
    if (packet != nullptr) expected_tags[index] = packet->get_digest();
    packets[index] = packet;
  }
  cipher.encrypt_blocks(expected_tags);

  size_t authentic_count = 0;
  for (size_t index = 0; index < datagrams.size(); ++index) {
    if (packets[index] == nullptr) {
      ++counters.malformed_datagrams;
    } else if (is_equal_block(expected_tags[index], datagrams[index].tag)) {
      packets[authentic_count++] = packets[index];
    } else {
      ++counters.unauthenticated_datagrams;
    }
  }
  packets_.resize(authentic_count);
}

}  // namespace feedrelay
