#include "lab/emulator/datagram_batch.h"

#include <gtest/gtest.h>

#include <deque>

#include "core/base/random.h"
#include "core/wire/media_key.h"

namespace feedrelay::lab {
namespace {

Buffer copy_bytes(const Datagram& datagram) {
  Buffer bytes(datagram.body.begin(), datagram.body.end());
  if (datagram.tag != nullptr) bytes.insert(bytes.end(), datagram.tag, datagram.tag + kTagBytes);
  return bytes;
}

TEST(DatagramBatchTest, ReturnsEveryByteOfAnyMixOfDatagramsAfterTheirSourceIsGone) {
  const MediaKey key = MediaKey::generate();
  Random random(1);
  DatagramBatch batch;
  std::vector<Datagram> storage;
  for (int round = 0; round < 50; ++round) {
    batch.clear();
    std::vector<std::pair<Buffer, const Packet*>> expected;
    for (int call = 0; call < 4; ++call) {
      std::deque<Buffer> buffers;
      std::vector<PacketRef> packets;
      std::vector<Datagram> datagrams;
      for (uint64_t count = random.draw_bits() % 150; count > 0; --count) {
        const auto value = static_cast<uint8_t>(random.draw_bits());
        if (random.draw_fraction() < 0.2) {
          const size_t size = std::array<size_t, 4>{0, 5, kTagBytes, 1359}[value % 4];
          datagrams.push_back(Datagram::from_bytes(buffers.emplace_back(size, value)));
        } else {
          const PacketRef& packet = packets.emplace_back(Packet::seal({.sequence = count}, Buffer(1316, value), key));
          Buffer& tag = buffers.emplace_back(kTagBytes);
          if (value % 3 == 0) tag[value % kTagBytes] = 1;
          datagrams.push_back({packet->get_body(), tag.data(), packet.get()});
        }
        expected.emplace_back(copy_bytes(datagrams.back()), datagrams.back().packet);
      }
      batch.append_datagrams(datagrams);
    }
    // Overwrites any chunk that the batch has not retained.
    for (int count = 0; count < 600; ++count) Packet::seal({}, Buffer(1316), key);

    std::vector<std::pair<Buffer, const Packet*>> actual;
    for (const Datagram& datagram : batch.list_datagrams(storage))
      actual.emplace_back(copy_bytes(datagram), datagram.packet);
    ASSERT_TRUE(actual == expected) << "round " << round;
  }
}

}  // namespace
}  // namespace feedrelay::lab
