#include "media/rist/rist_packet_validation.h"

#include <gtest/gtest.h>

#include "media/rist/rist_tunnel.h"
#include "media/rist/rist_tunnel_reader.h"
#include "tests/media/ts_builder.h"

namespace feedrelay {
namespace {

const Buffer kReport{0x80, 201, 0, 1, 0, 0, 0, 2};
const Buffer kRtpHeader{0x80, 33, 0, 1, 0, 0, 0, 0, 0, 0, 0, 2};
const Buffer kExtendedRtpHeader{0x90, 33, 0, 1, 0, 0, 0, 0, 0, 0, 0, 2};
const Buffer kTunnelHeader{0, 0x08, 0x88, 0xb6, 0, 1, 0, 2};

bool is_valid_behind_report(const Buffer& block) { return is_valid_rist_packet(concatenate({kReport, block})); }

Buffer build_description(uint8_t name_bytes, uint8_t word_count, uint8_t ssrc = 2) {
  Buffer block{0x81, 202, 0, word_count, 0, 0, 0, ssrc, 1, name_bytes};
  block.resize(4 + size_t{4} * word_count);
  return block;
}

TEST(RistPacketValidation, RejectsAnRtcpLengthThatDiffersFromTheSize) {
  EXPECT_TRUE(is_valid_behind_report({0x81, 203, 0, 1, 0, 0, 0, 2}));
  for (const uint8_t high_byte : {0x01, 0x3f, 0xff})
    EXPECT_FALSE(is_valid_behind_report({0x81, 203, high_byte, 0xff, 0, 0, 0, 2}));
  EXPECT_FALSE(is_valid_behind_report({0x81, 203, 0, 1, 0, 0, 0, 2, 0x80}));
}

TEST(RistPacketValidation, RejectsANameThatExceedsItsPacketOrTheLibrarysBuffer) {
  EXPECT_TRUE(is_valid_behind_report(build_description(127, 40)));
  EXPECT_FALSE(is_valid_behind_report(build_description(128, 40)));
  EXPECT_FALSE(is_valid_behind_report(build_description(3, 2)));
}

TEST(RistPacketValidation, RejectsANackWithoutItsHeaderOrWithTooManyRequests) {
  EXPECT_TRUE(is_valid_behind_report({0x81, 205, 0, 3, 0, 0, 0, 0, 0, 0, 0, 2, 0, 1, 0xff, 0xff}));
  EXPECT_FALSE(is_valid_behind_report({0x81, 205, 0, 1, 0, 0, 0, 0}));
  const Buffer full_range{0x80, 204, 0, 3, 0, 0, 0, 2, 'R', 'I', 'S', 'T', 0, 1, 0xff, 0xff};
  EXPECT_TRUE(is_valid_behind_report(full_range));
  EXPECT_FALSE(is_valid_behind_report(concatenate({full_range, full_range})));
}

TEST(RistPacketValidation, RejectsAnExtendedReportBlockThatExceedsItsPacket) {
  EXPECT_TRUE(is_valid_behind_report({0x80, 207, 0, 2, 0, 0, 0, 2, 4, 0, 0, 0}));
  EXPECT_FALSE(is_valid_behind_report({0x80, 207, 0, 2, 0, 0, 0, 2, 4, 0, 0x3f, 0xff}));
}

TEST(RistPacketValidation, RejectsRtpThatHasNoPayloadAfterItsExtension) {
  EXPECT_TRUE(is_valid_rist_packet(concatenate({kRtpHeader, {1}})));
  EXPECT_FALSE(is_valid_rist_packet(kRtpHeader));
  EXPECT_FALSE(is_valid_rist_packet(concatenate({kExtendedRtpHeader, {'R', 'I', 0, 1, 0}})));
  EXPECT_FALSE(is_valid_rist_packet(concatenate({kExtendedRtpHeader, {'R', 'I', 0, 1, 0, 0, 0, 0}})));
  const Buffer null_packets = concatenate({kExtendedRtpHeader, {'R', 'I', 0, 1, 0x80, 0x7f, 0, 0}});
  EXPECT_TRUE(is_valid_rist_packet(null_packets));
  EXPECT_FALSE(is_valid_rist_packet(concatenate({null_packets, Buffer(8900)})));
}

TEST(RistTunnelReader, KeepsItsFlowAtAReportWithADamagedSsrc) {
  RistTunnelReader reader("");
  const auto is_accepted = [&](const Buffer& datagram) { return !reader.read_packet({datagram}).empty(); };
  const Buffer data = concatenate({kTunnelHeader, kRtpHeader, {1}});
  EXPECT_FALSE(is_accepted(data));
  Buffer report = concatenate({kTunnelHeader, kReport, build_description(0, 2)});
  EXPECT_TRUE(is_accepted(report));
  report[kTunnelHeader.size() + 4] = 1;
  EXPECT_FALSE(is_accepted(report));
  EXPECT_TRUE(is_accepted(data));
}

TEST(RistTunnelReader, RejectsASendersReportFromTheVirtualPortZero) {
  Buffer report = concatenate({kTunnelHeader, kReport, build_description(0, 2)});
  report[5] = 0;
  EXPECT_TRUE(RistTunnelReader("").read_packet({report}).empty());
}

TEST(RistTunnelReader, RejectsPlaintextWhereTheUrlHasASecret) {
  const Buffer report = concatenate({kTunnelHeader, kReport, build_description(0, 2)});
  EXPECT_TRUE(RistTunnelReader("").is_valid_rtcp({report}));
  EXPECT_FALSE(RistTunnelReader("abc").is_valid_rtcp({report}));
}

}  // namespace
}  // namespace feedrelay
