#include "transport/connection/tag_lists.h"

#include <gtest/gtest.h>

#include <set>

#include "core/base/random.h"
#include "core/wire/codec.h"
#include "core/wire/packet_memory.h"
#include "tests/support/test_endpoint.h"
#include "tests/support/test_feed.h"
#include "transport/connection/connection_frames.h"

namespace feedrelay {
namespace {

constexpr size_t kPacketCount = 220;
constexpr size_t kListCount = 5;

bool is_list(const SentDatagram& datagram) {
  return datagram.get_type() == DatagramType::kControl && datagram.bytes.size() > kMaxMessageBytes;
}

bool is_untagged(const SentDatagram& datagram) {
  return load_integer<Block>(Datagram::from_bytes(datagram.bytes).tag) == Block{};
}

class TagListsTest : public testing::Test, protected EndpointPair {
 protected:
  TagListsTest() {
    receiver_.connection->enable_media_input();
    // The first batch also measures the MTU.
    EXPECT_EQ(send_batch(), kPacketCount);
  }

  // Returns the number of its packets that were delivered.
  size_t send_batch(size_t packet_count = kPacketCount, size_t payload_bytes = 1316) {
    receiver_.sequences.clear();
    network.history.clear();
    std::vector<PacketRef> references;
    std::vector<const Packet*> packets;
    while (packets.size() < packet_count) {
      references.push_back(make_test_packet(EpochId{1}, next_sequence_++, 1s, false, payload_bytes));
      packets.push_back(references.back().get());
    }
    server.accepted.back().connection->allow_tag_lists(network.get_time());
    server.accepted.back().connection->send_media(0, packets, {});
    network.run_for(100ms);
    return std::set(receiver_.sequences.begin(), receiver_.sequences.end()).size();
  }

  size_t count_sent(bool (*is_match)(const SentDatagram&)) const {
    return static_cast<size_t>(std::ranges::count_if(network.history, is_match));
  }

  void drop_lists(const std::set<size_t>& indexes) {
    network.filter = [indexes, index = size_t{0}](SentDatagram& datagram) mutable {
      return !is_list(datagram) || !indexes.contains(index++);
    };
  }

  RecordingHandler& receiver_ = connect();
  Sequence next_sequence_ = 0;
};

TEST_F(TagListsTest, EachSendHasOneListOfThePacketsSize) {
  EXPECT_EQ(send_batch(), kPacketCount);
  EXPECT_TRUE(std::ranges::is_sorted(receiver_.sequences));
  EXPECT_EQ(count_sent(is_untagged), kPacketCount);
  EXPECT_EQ(count_sent(is_list), kListCount);
  for (const SentDatagram& datagram : network.history) EXPECT_EQ(datagram.bytes.size(), 1359U);
}

TEST_F(TagListsTest, ShortBatchesAndOtherSizesKeepTheirTags) {
  for (const auto& [count, size] : {std::pair<size_t, size_t>{5, 1316}, {100, 188}, {100, 1400}}) {
    EXPECT_EQ(send_batch(count, size), count);
    EXPECT_EQ(count_sent(is_untagged), 0U);
  }
}

TEST_F(TagListsTest, TheLossOfAnyOneListCostsNoPackets) {
  for (const size_t packet_count : {kPacketsPerSend + 1, kMaxBatchPackets, kPacketCount, kMaxBurstPackets}) {
    for (size_t index = 0; index * kPacketsPerSend < packet_count; ++index) {
      drop_lists({index});
      EXPECT_EQ(send_batch(packet_count), packet_count) << "list " << index;
      EXPECT_EQ(count_sent(is_untagged), packet_count);
    }
  }
}

TEST_F(TagListsTest, PacketsWithoutAListAreNotDeliveredAndAreCounted) {
  drop_lists({1, 2});
  EXPECT_EQ(send_batch(), kPacketCount - kPacketsPerSend);
  EXPECT_EQ(send_batch(), kPacketCount);
  EXPECT_EQ(send_batch(), kPacketCount);
  EXPECT_EQ(client.get_counters().unlisted_datagrams, kPacketsPerSend);
}

TEST_F(TagListsTest, NoAlteredPacketIsDelivered) {
  size_t offset = 0;
  network.filter = [&](SentDatagram& datagram) {
    if (is_untagged(datagram)) datagram.bytes[offset++ * 7 % datagram.bytes.size()] ^= 0x40;
    return true;
  };
  EXPECT_EQ(send_batch(), 0U);
  EXPECT_EQ(offset, kPacketCount);
}

TEST_F(TagListsTest, AnAlteredListAuthenticatesNothing) {
  network.filter = [](SentDatagram& datagram) {
    if (is_list(datagram)) datagram.bytes[1340] ^= 1;
    return true;
  };
  EXPECT_EQ(send_batch(), 0U);
  EXPECT_EQ(client.get_counters().unauthenticated_datagrams, kListCount);
}

TEST_F(TagListsTest, HeavyReorderingPausesTheLists) {
  Random random(1);
  network.filter = [&](SentDatagram& datagram) {
    datagram.delay += random.draw_duration(0ms, 5ms);
    return true;
  };
  for (int batch = 0; batch < 5; ++batch) send_batch();
  EXPECT_EQ(send_batch(), kPacketCount);
  EXPECT_EQ(count_sent(is_untagged), 0U);
}

TEST_F(TagListsTest, LossOfTheOnlyListsOfManyBatchesPausesTheLists) {
  drop_lists({1, 3, 5, 7, 9, 11, 13, 15, 17, 19});
  for (int batch = 0; batch < 30; ++batch) send_batch(kPacketsPerSend);
  EXPECT_EQ(count_sent(is_untagged), 0U);
}

TEST_F(TagListsTest, ForgedPacketsCauseNoPauseOnALossyLink) {
  size_t index = 0;
  // An altered packet is both: one that is lost, and one that is forged.
  network.filter = [&](SentDatagram& datagram) {
    if (is_untagged(datagram) && ++index % 20 == 0) datagram.bytes[100] ^= 1;
    return true;
  };
  for (int batch = 0; batch < 30; ++batch) send_batch();
  EXPECT_GT(client.get_counters().unlisted_datagrams, 200U);
  EXPECT_EQ(count_sent(is_untagged), kPacketCount);
}

TEST(TagList, UnlistedPacketsCauseNoPauseWhileTheListedOnesArrive) {
  uint64_t unlisted_count = 0;
  TagList list(unlisted_count);
  const PacketRef packet = make_test_packet(EpochId{1}, 0, 1s);
  std::vector<Block> tags(kPacketsPerSend);
  for (size_t index = 0; index < tags.size(); ++index) tags[index][0] = static_cast<uint8_t>(index);
  std::array<uint8_t, kMaxMessageBytes> frame{};
  uint16_t next_number = 0;
  for (int batch = 0; batch < 20; ++batch) {
    write_tag_list(tags, 0, next_number, frame);
    ASSERT_TRUE(list.read_frame(frame));
    EXPECT_TRUE(list.take_listed_packets().empty());
    EXPECT_FALSE(list.take_pause_request());
    for (const Block& tag : tags) {
      EXPECT_TRUE(list.verify_packet(*packet, tag));
      EXPECT_FALSE(list.verify_packet(*packet, Block{0xff}));
    }
  }
  EXPECT_GT(unlisted_count, 10 * kPacketsPerSend);
}

TEST(TagList, WaitingPacketsRetainNoPacketMemory) {
  uint64_t unlisted_count = 0;
  TagList list(unlisted_count);
  std::set<uintptr_t> chunk_numbers;
  for (size_t index = 0; index < kMaxListedPackets; ++index) {
    const PacketRef packet = make_test_packet(EpochId{1}, index, 1s);
    chunk_numbers.insert(reinterpret_cast<uintptr_t>(packet.get()) / kPacketChunkBytes);
    EXPECT_FALSE(list.verify_packet(*packet, Block{}));
    for (int half = 0; half < 2; ++half) allocate_packet_memory(0, kPacketChunkBytes / 2);
  }
  EXPECT_LT(chunk_numbers.size(), kMaxListedPackets / 2);
}

TEST(TagList, RejectsAFrameThatIsShorterThanItsCountOrTooLong) {
  uint64_t unlisted_count = 0;
  TagList list(unlisted_count);
  for (size_t count = 0; count < 256; ++count) {
    Buffer frame(2 + count * kListedTagBytes);
    frame[0] = kTagListFrameType;
    frame[1] = static_cast<uint8_t>(count);
    EXPECT_EQ(list.read_frame(frame), count <= kMaxListedPackets);
    EXPECT_FALSE(list.read_frame(Bytes(frame).first(frame.size() - 1)));
  }
}

}  // namespace
}  // namespace feedrelay
