#include "media/rtp_reorder_buffer.h"

#include <gmock/gmock.h>

namespace feedrelay {
namespace {

using testing::ElementsAre;

class RtpReorderBufferTest : public testing::Test {
 protected:
  void add_packets(Duration time, std::initializer_list<uint16_t> sequences, uint32_t source_id = 1) {
    for (const uint16_t sequence : sequences) {
      buffer_.add_packet(Instant(time), {source_id, sequence, {reinterpret_cast<const uint8_t*>(&sequence), 2}},
                         output_);
    }
  }
  std::vector<uint16_t> get_sequences() const {
    std::vector<uint16_t> sequences;
    for (const InputPacket& packet : output_) sequences.push_back(load_integer<uint16_t>(packet.payload.data()));
    return sequences;
  }

  RtpReorderBuffer buffer_{30ms};
  InputPackets output_;
};

TEST_F(RtpReorderBufferTest, ReordersAndDropsDuplicatesAcrossTheWrap) {
  add_packets(0ms, {65534, 1, 0, 0});
  add_packets(5ms, {65535, 65534, 2});
  EXPECT_THAT(get_sequences(), ElementsAre(65534, 65535, 0, 1, 2));
  EXPECT_EQ(output_[2].arrival_time, Instant(5ms));
  EXPECT_EQ(buffer_.get_lost_count(), 0);
}

TEST_F(RtpReorderBufferTest, SkipsAHoleAtItsDeadlineAndDropsTheStraggler) {
  add_packets(0ms, {10, 13});
  EXPECT_EQ(buffer_.get_deadline(), Instant(30ms));
  buffer_.expire_holes(Instant(30ms), output_);
  add_packets(31ms, {11, 14});
  EXPECT_THAT(get_sequences(), ElementsAre(10, 13, 14));
  EXPECT_EQ(buffer_.get_lost_count(), 2);
}

TEST_F(RtpReorderBufferTest, FollowsARestartedSender) {
  add_packets(0ms, {500, 502});
  add_packets(1ms, {100, 101}, 2);
  add_packets(1s, {0, 1}, 2);
  EXPECT_THAT(get_sequences(), ElementsAre(500, 502, 100, 101, 0, 1));
}

TEST(RtpPacket, RemovesSourcesExtensionAndPadding) {
  Buffer datagram{0xb1, 33, 0x12, 0x34, 0, 0, 0, 0, 0, 0, 0, 9, 1, 1, 1, 1, 0xbe, 0xde, 0, 1, 2, 2, 2, 2, 7, 8, 0, 2};
  const RtpPacket packet = RtpPacket::parse(datagram).value();
  EXPECT_EQ(packet.sequence, 0x1234);
  EXPECT_THAT(Buffer(packet.payload.begin(), packet.payload.end()), ElementsAre(7, 8));
  datagram.back() = 5;
  EXPECT_FALSE(RtpPacket::parse(datagram));
}

TEST(RtpPacket, RefusesRtcpAndRawMpegTs) {
  EXPECT_FALSE(RtpPacket::parse(Buffer{0x80, 200, 0, 6, 0, 0, 0, 0, 0, 0, 0, 0}));
  EXPECT_FALSE(RtpPacket::parse(Buffer(188, 0x47)));
}

}  // namespace
}  // namespace feedrelay
