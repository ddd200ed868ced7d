#include "media/mpegts/ts_checker.h"

#include <gtest/gtest.h>

#include <functional>

#include "core/base/random.h"
#include "tests/media/ts_builder.h"

namespace feedrelay {
namespace {

using Errors = std::map<std::string_view, uint64_t>;

class TsCheckerTest : public testing::Test {
 protected:
  void SetUp() override { send_for(1s); }

  // Numbers the packet, unless it is to be a duplicate.
  Buffer number_packet(Buffer packet, int step = 1) {
    uint8_t& counter = counters_[ts_get_pid(packet.data())];
    counter = static_cast<uint8_t>((counter + step) % 16);
    ts_set_cc(packet.data(), counter);
    return packet;
  }

  // Datagrams end in the middle of packets.
  void send_packet(const Buffer& packet) {
    const Buffer bytes = extend_ts_packets(packet, packet_size_);
    checker_.add_datagram(now_, Bytes(bytes).first(100));
    checker_.add_datagram(now_, Bytes(bytes).subspan(100));
  }

  // Every 100 ms, one packet of each PID but `missing_pid`.
  void send_for(Duration duration, int missing_pid = -1) {
    for (; duration > 0s; duration -= 100ms) {
      now_ += 100ms;
      for (const Buffer& packet : {build_pat(), pmt_, video_, build_ts_packet({kAudioPid})}) {
        if (ts_get_pid(packet.data()) != missing_pid) send_packet(number_packet(packet));
      }
      send_packet(build_ts_packet({}));
    }
  }

  Errors list_errors() const {
    Errors errors;
    for (size_t index = 0; index < kTsIndicatorNames.size(); ++index) {
      if (checker_.get_counts()[index] > 0) errors[kTsIndicatorNames[index]] = checker_.get_counts()[index];
    }
    return errors;
  }

  TsChecker checker_;
  Instant now_{100s};
  size_t packet_size_ = kTsPacketBytes;
  std::map<uint16_t, uint8_t> counters_;
  Buffer pmt_ = build_pmt(PMT_STREAMTYPE_VIDEO_AVC);
  const Buffer video_ = build_ts_packet({kVideoPid});
};

TEST_F(TsCheckerTest, AValidStreamOfAnyPacketSizeHasNoErrorsAlsoAfterABreak) {
  for (const size_t size : {188, 192, 204, 208}) {
    packet_size_ = size;
    counters_.clear();
    now_ += 1min;
    send_for(7s);
  }
  EXPECT_EQ(list_errors(), Errors{});
  send_packet(number_packet(video_, 2));
  send_for(100ms);
  EXPECT_EQ(list_errors(), (Errors{{"continuity_count_error", 1}}));
}

TEST_F(TsCheckerTest, OtherDataIsNotChecked) {
  now_ += 1min;
  Random random(1);
  Buffer datagram(kTsDatagramBytes);
  for (int count = 0; count < 2000; ++count) {
    for (uint8_t& byte : datagram) byte = static_cast<uint8_t>(random.draw_bits());
    checker_.add_datagram(now_ += 5ms, datagram);
  }
  EXPECT_EQ(list_errors(), Errors{});
}

TEST_F(TsCheckerTest, TwoBadSyncBytesInARowLoseSynchronization) {
  Buffer packet = build_ts_packet({});
  packet[0] = 0;
  send_packet(packet);
  send_for(1s);
  EXPECT_EQ(list_errors(), (Errors{{"sync_byte_error", 1}}));
  send_packet(concatenate({packet, packet, packet}));
  send_for(1s);
  EXPECT_EQ(list_errors(), (Errors{{"sync_byte_error", 3}, {"ts_sync_loss", 1}}));
  checker_.add_datagram(now_, Buffer(17));
  send_for(1s);
  EXPECT_EQ(list_errors(), (Errors{{"sync_byte_error", 5}, {"ts_sync_loss", 2}}));
}

TEST_F(TsCheckerTest, OneDuplicateASignalledJumpAndAPacketWithoutPayloadAreContinuous) {
  send_packet(number_packet(video_, 0));
  Buffer packet = video_;
  packet[3] &= ~0x10;  // The payload flag.
  for (int count = 0; count < 3; ++count) send_packet(number_packet(packet, 0));
  packet = video_;
  tsaf_set_discontinuity(packet.data());
  send_packet(number_packet(packet, 7));
  send_packet(number_packet(video_, 0));
  EXPECT_EQ(list_errors(), Errors{});
  send_packet(number_packet(video_, 0));
  EXPECT_EQ(list_errors(), (Errors{{"continuity_count_error", 1}}));
}

TEST_F(TsCheckerTest, TablesMustRepeatWithinHalfASecond) {
  send_for(400ms, 0);
  send_for(400ms, kPmtPid);
  send_for(1s);
  EXPECT_EQ(list_errors(), Errors{});
  send_for(500ms, 0);
  send_for(1500ms, kPmtPid);
  EXPECT_EQ(list_errors(), (Errors{{"pat_error", 1}, {"pmt_error", 2}}));
}

TEST_F(TsCheckerTest, ScrambledDamagedAndForeignTablesAreErrors) {
  for (Buffer packet : {build_pat(), pmt_}) {
    ts_set_scrambling(packet.data(), 2);
    send_packet(number_packet(packet));
  }
  Buffer packet = pmt_;
  ts_set_pid(packet.data(), 0);
  send_packet(number_packet(packet));
  EXPECT_EQ(list_errors(), (Errors{{"pat_error", 2}, {"pmt_error", 1}}));
  pmt_.back() ^= 1;
  send_for(700ms);
  EXPECT_EQ(list_errors(), (Errors{{"pat_error", 2}, {"pmt_error", 2}}));
}

TEST_F(TsCheckerTest, VideoAndAudioMustNotPauseForFiveSecondsAndDataMay) {
  send_for(4900ms, kAudioPid);
  send_for(5100ms, kVideoPid);
  EXPECT_EQ(list_errors(), (Errors{{"pid_error", 1}}));
  pmt_ = build_pmt(PMT_STREAMTYPE_PRIVATE_PES);
  send_for(20s, kVideoPid);
  EXPECT_EQ(list_errors(), (Errors{{"pid_error", 1}}));
}

TEST_F(TsCheckerTest, TheStreamsOfAProgramThatHasLeftThePatAreNotMissed) {
  Buffer section(PSI_MAX_SIZE);
  pat_init(section.data());
  pat_set_length(section.data(), PAT_PROGRAM_SIZE);
  patn_set_program(&section[PAT_HEADER_SIZE], 2);
  patn_set_pid(&section[PAT_HEADER_SIZE], kPmtPid);
  const Buffer pat = finish_section(0, section, 176);
  Buffer pmt = build_pmt(PMT_STREAMTYPE_VIDEO_AVC, 176, 1);
  ts_set_pid(pmt.data(), kPmtPid);
  for (int count = 0; count < 120; ++count) {
    now_ += 100ms;
    for (const Buffer& packet :
         {pat, pmt, build_ts_packet({kVideoPid + kProgramPidStep}), build_ts_packet({kAudioPid + kProgramPidStep})})
      send_packet(number_packet(packet));
  }
  EXPECT_EQ(list_errors(), Errors{});
}

}  // namespace
}  // namespace feedrelay
