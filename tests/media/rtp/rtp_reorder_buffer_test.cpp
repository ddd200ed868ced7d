#include "media/rtp/rtp_reorder_buffer.h"

#include <gmock/gmock.h>

#include <numeric>

#include "media/rtp/rtp_source_tracker.h"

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
  add_packets(-30ms, {65534});
  add_packets(0ms, {1, 0, 0});
  add_packets(5ms, {65535, 65534, 2});
  EXPECT_THAT(get_sequences(), ElementsAre(65534, 65535, 0, 1, 2));
  EXPECT_EQ(output_[2].arrival_time, Instant(5ms));
  EXPECT_EQ(buffer_.get_lost_count(), 0);
}

TEST_F(RtpReorderBufferTest, SkipsAHoleAtItsDeadlineAndDropsTheStraggler) {
  add_packets(0ms, {10, 13, 14});
  EXPECT_EQ(buffer_.get_deadline(), Instant(30ms));
  buffer_.expire_holes(Instant(30ms), output_);
  add_packets(31ms, {11, 15});
  EXPECT_THAT(get_sequences(), ElementsAre(10, 13, 14, 15));
  EXPECT_EQ(output_[1].lost_count, 2);
  EXPECT_EQ(buffer_.get_lost_count(), 2);
}

TEST_F(RtpReorderBufferTest, FollowsARestartedSender) {
  add_packets(0ms, {500, 502});
  add_packets(1ms, {100, 101}, 2);
  add_packets(1s, {0, 1}, 2);
  buffer_.expire_holes(Instant(1030ms), output_);
  EXPECT_THAT(get_sequences(), ElementsAre(500, 502, 100, 101, 0, 1));
}

TEST_F(RtpReorderBufferTest, ReordersTheFirstPacketsOfEachSender) {
  add_packets(0ms, {1, 65535, 0});
  add_packets(40ms, {2});
  add_packets(80ms, {402, 403, 400, 401}, 2);
  EXPECT_EQ(buffer_.get_deadline(), Instant(110ms));
  add_packets(120ms, {404}, 2);
  EXPECT_THAT(get_sequences(), ElementsAre(65535, 0, 1, 2, 400, 401, 402, 403, 404));
  EXPECT_EQ(buffer_.get_lost_count(), 0);
}

TEST_F(RtpReorderBufferTest, TheStartTimeoutDoesNotExtendAPauseBeyondTheInputTimeout) {
  add_packets(0ms, {1, 2});
  add_packets(485ms, {400}, 2);
  EXPECT_EQ(buffer_.get_deadline(), Instant(500ms));
}

TEST_F(RtpReorderBufferTest, TheStartTimeoutDoesNotGrowWithMaxDelay) {
  buffer_ = RtpReorderBuffer(200ms);
  add_packets(0ms, {1, 2});
  EXPECT_EQ(buffer_.get_deadline(), Instant(30ms));
}

// Sends one packet per `interval`, each with its index as the payload. Returns the indexes that come out.
std::vector<int> reorder_sequences(const std::vector<int>& sequences, Duration interval) {
  RtpReorderBuffer buffer(30ms);
  InputPackets output;
  for (int index = 0; index < std::ssize(sequences); ++index) {
    const Bytes payload{reinterpret_cast<const uint8_t*>(&index), sizeof index};
    buffer.add_packet(Instant(index * interval), {1, static_cast<uint16_t>(sequences[index]), payload}, output);
  }
  buffer.expire_holes(kNever, output);
  std::vector<int> indexes;
  for (const InputPacket& packet : output) indexes.push_back(load_integer<int>(packet.payload.data()));
  return indexes;
}

std::vector<int> create_range(int first, size_t count) {
  std::vector<int> values(count);
  std::iota(values.begin(), values.end(), first);
  return values;
}

TEST(RtpReorderBuffer, LosesNothingWhenTheSequenceRestartsWithoutAPause) {
  for (const Duration interval : {1ms, 40ms}) {
    for (const int step : {-30'000, -20'000, -1000, -50, -3, 5, 50, 1000, 20'000}) {
      std::vector<int> sequences = create_range(20'000, 400);
      for (size_t index = 200; index < sequences.size(); ++index) sequences[index] += step;
      EXPECT_EQ(reorder_sequences(sequences, interval), create_range(0, 400)) << step;
    }
  }
}

TEST(RtpReorderBuffer, DropsOnlyThePacketWithAStraySequenceNumber) {
  for (const Duration interval : {1ms, 40ms}) {
    for (const int step : {-30'000, -1000, -50, 50, 1000, 20'000}) {
      std::vector<int> sequences = create_range(20'000, 400);
      sequences.insert(sequences.begin() + 200, sequences[200] + step);
      std::vector<int> expected_indexes = create_range(0, 401);
      std::erase(expected_indexes, 200);
      EXPECT_EQ(reorder_sequences(sequences, interval), expected_indexes) << step;
    }
  }
}

TEST(RtpReorderBuffer, LosesNothingOfTheStreamAfterARunOfStraySequenceNumbers) {
  for (const Duration interval : {1ms, 40ms}) {
    for (const int step : {-1000, 50, 1000, 20'000}) {
      for (const int stray_count : {2, 10}) {
        std::vector<int> sequences = create_range(20'000, 1500);
        const std::vector<int> strays = create_range(sequences[200] + step, stray_count);
        sequences.insert(sequences.begin() + 200, strays.begin(), strays.end());
        const auto remove_strays = [&](std::vector<int> indexes) {
          std::erase_if(indexes, [&](int index) { return index >= 200 && index < 200 + stray_count; });
          return indexes;
        };
        EXPECT_EQ(remove_strays(reorder_sequences(sequences, interval)),
                  remove_strays(create_range(0, sequences.size())))
            << stray_count << " at " << step << ", every " << interval / 1ms << " ms";
      }
    }
  }
}

TEST_F(RtpReorderBufferTest, DropsARunOfStragglersBetweenTwoFramesAndALoneOneAtTheEnd) {
  add_packets(0ms, {10, 15, 16});
  add_packets(35ms, {11, 12, 13});
  add_packets(200ms, {17, 14});
  buffer_.expire_holes(kNever, output_);
  EXPECT_THAT(get_sequences(), ElementsAre(10, 15, 16, 17));
  EXPECT_EQ(buffer_.take_stray_count(), 0);
}

TEST_F(RtpReorderBufferTest, DoesNotMistakeARunOfDuplicatesForARestart) {
  add_packets(0ms, {1, 2, 3, 4});
  add_packets(100ms, {1, 2, 3, 4});
  buffer_.expire_holes(kNever, output_);
  EXPECT_THAT(get_sequences(), ElementsAre(1, 2, 3, 4));
}

// Returns the loss that is counted for a step after 1,000 packets, at one packet per millisecond and 90 ticks.
uint64_t count_loss_after_step(int sequence_step, int elapsed_ms, uint32_t tick_step) {
  RtpReorderBuffer buffer(30ms);
  InputPackets output;
  for (int index = 0; index < 1100; ++index) {
    const int is_late = index >= 1000 ? 1 : 0;
    const RtpPacket packet{1,
                           static_cast<uint16_t>(index + is_late * sequence_step),
                           {},
                           90 * static_cast<uint32_t>(index) + (is_late != 0 ? tick_step : 0)};
    buffer.add_packet(Instant((index + is_late * elapsed_ms) * 1ms), packet, output);
  }
  EXPECT_EQ(output.size(), 1100);
  return buffer.get_lost_count();
}

TEST(RtpReorderBuffer, CountsAnOutageOfAnyLengthAndNoRestartOrPause) {
  for (const int count : {3325, 40'000, 66'000, 200'000})
    EXPECT_EQ(count_loss_after_step(count, count, 90 * static_cast<uint32_t>(count)), count);
  EXPECT_EQ(count_loss_after_step(20'000, 0, 0), 0);
  EXPECT_EQ(count_loss_after_step(20'000, 20'000, 0x7000'0000), 0);
  EXPECT_EQ(count_loss_after_step(0, 65'536, 90 * 65'536), 0);
}

TEST(RtpSourceTracker, SeparatesEncodersWithOneSsrcAndFollowsAStreamToAnotherPort) {
  RtpSourceTracker tracker;
  const auto identify = [&](uint16_t port, uint32_t source_id, uint16_t sequence) {
    return tracker.identify_source(SocketAddress::from_ipv4(1, port), {source_id, sequence});
  };
  const SourceId first = identify(1, 7, 1000);
  EXPECT_NE(identify(2, 7, 0), first);
  EXPECT_NE(identify(1, 8, 1001), first);
  EXPECT_EQ(identify(3, 7, 1001), first);
  EXPECT_EQ(identify(1, 7, 0), first);
}

TEST(RtpSourceTracker, TellsASecondPathFromASecondEncoderByThePayloads) {
  RtpSourceTracker tracker;
  const auto identify = [&](uint16_t port, uint16_t sequence, uint8_t content) {
    return tracker.identify_source(SocketAddress::from_ipv4(1, port), {7, sequence, {&content, 1}});
  };
  const SourceId first = identify(1, 10, 1);
  EXPECT_EQ(identify(2, 10, 1), first);
  EXPECT_NE(identify(3, 10, 2), first);
  EXPECT_NE(identify(3, 11, 2), first);
  identify(1, 11, 1);
  EXPECT_EQ(identify(4, 12, 3), first) << "it is ahead, like a new port";
  EXPECT_EQ(identify(1, 12, 1), first);
  EXPECT_NE(identify(4, 13, 3), first);
}

TEST(RtpPacket, RemovesSourcesExtensionAndPadding) {
  Buffer datagram{0xb1, 33, 0x12, 0x34, 0, 0, 0, 0, 0, 0, 0, 9, 1, 1, 1, 1, 0xbe, 0xde, 0, 1, 2, 2, 2, 2, 7, 8, 0, 2};
  const RtpPacket packet = RtpPacket::parse(datagram).value();
  EXPECT_EQ(packet.sequence, 0x1234);
  EXPECT_EQ(packet.source_id, 9);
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
