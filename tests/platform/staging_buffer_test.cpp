#include "platform/staging_buffer.h"

#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/wire/media_key.h"
#include "tests/platform/loopback.h"

namespace feedrelay {
namespace {

class StagingBufferTest : public testing::Test {
 protected:
  PacketRef create_packet(size_t payload_bytes = 1316) {
    return Packet::seal({EpochId{1}, next_sequence_++}, Buffer(payload_bytes), key_);
  }

  std::vector<PacketRef> create_run(size_t count) {
    std::vector<PacketRef> run(count);
    for (PacketRef& packet : run) packet = create_packet();
    return run;
  }

  // Stages `packets` with new tags and a trailing control datagram, checks the bytes, and returns the iovec count.
  size_t stage_packets(const std::vector<PacketRef>& packets) {
    std::vector<Block> tags(packets.size());
    std::vector<Datagram> datagrams;
    for (size_t index = 0; index < packets.size(); ++index) {
      store_integer(tags[index].data(), random_.draw_bits());
      datagrams.push_back({packets[index]->get_body(), tags[index].data(), packets[index].get()});
    }
    const Buffer control(random_.draw_index(200), static_cast<uint8_t>(random_.draw_bits()));
    datagrams.push_back(Datagram::from_bytes(control));

    const auto addresses = staging_.stage(datagrams);
    size_t fragment_count = 0;
    const uint8_t* end = nullptr;
    for (size_t index = 0; index < datagrams.size(); ++index) {
      if (addresses[index] != end) ++fragment_count;
      end = addresses[index] + datagrams[index].get_size();
      EXPECT_EQ(Buffer(static_cast<const uint8_t*>(addresses[index]), end), copy_datagram(datagrams[index]));
    }
    return fragment_count;
  }

  MediaKey key_;
  Sequence next_sequence_ = 0;
  Random random_{1};
  StagingBuffer staging_;
};

TEST_F(StagingBufferTest, AFanOutCopiesEachPacketOnceAndNeedsOneVector) {
  const std::vector<PacketRef> run = create_run(47);
  for (int peer = 0; peer < 1000; ++peer) ASSERT_EQ(stage_packets(run), 1);
  EXPECT_EQ(staging_.get_copied_packet_count(), 47);
}

TEST_F(StagingBufferTest, RepairsAtBothEndsDoNotCopyTheRunAgain) {
  const std::vector<PacketRef> run = create_run(44);
  stage_packets(run);
  for (int peer = 0; peer < 20; ++peer) {
    std::vector<PacketRef> packets = run;
    packets.insert(packets.begin(), create_packet());
    packets.push_back(create_packet());
    EXPECT_EQ(stage_packets(packets), 3);
  }
  EXPECT_EQ(staging_.get_copied_packet_count(), 44 + 2 * 20);
}

TEST_F(StagingBufferTest, MakesAFragmentedRunContiguous) {
  const std::vector<PacketRef> run = create_run(40);
  stage_packets({run.rbegin(), run.rend()});
  EXPECT_EQ(stage_packets(run), 1);
}

TEST_F(StagingBufferTest, DoesNotMistakeANewPacketAtAReusedAddress) {
  create_run(100);  // Starts a chunk that holds packets of one size only.
  const Packet* first_address = nullptr;
  {
    const PacketRef first = create_packet();
    first_address = first.get();
    stage_packets({first});
  }
  PacketRef reused;
  for (int count = 0; count < 100'000 && reused.get() != first_address; ++count) reused = create_packet();
  ASSERT_EQ(reused.get(), first_address);
  stage_packets({reused});
  EXPECT_EQ(staging_.get_copied_packet_count(), 2);
}

TEST_F(StagingBufferTest, KeepsBytesIntactForOverlappingRunsWithRepeatedPackets) {
  std::vector<PacketRef> pool(600);
  for (PacketRef& packet : pool) packet = create_packet(random_.draw_index(kMaxPayloadBytes + 1));
  for (int call = 0; call < 2000 && !HasFailure(); ++call) {
    const auto begin = pool.begin() + static_cast<int>(random_.draw_index(500));
    std::vector<PacketRef> packets(begin, begin + static_cast<int>(random_.draw_index(70)));
    for (uint64_t count = random_.draw_index(4); count > 0; --count)
      packets.push_back(begin[static_cast<int>(random_.draw_index(90))]);
    stage_packets(packets);
  }
}

}  // namespace
}  // namespace feedrelay
