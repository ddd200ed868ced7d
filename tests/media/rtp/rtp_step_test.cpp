#include "media/rtp/rtp_step.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

TEST(RtpStep, IsKnownOnlyForAShortStepForwardOfOneEncoder) {
  const RtpHeader previous{7, 65'535};
  EXPECT_EQ(get_rtp_step(previous, {.rtp = RtpHeader{7, 0}}), 1);
  EXPECT_EQ(get_rtp_step(previous, {.lost_count = 2, .rtp = RtpHeader{7, 2}}), 3);
  EXPECT_EQ(get_rtp_step(previous, {.lost_count = 65'536, .rtp = RtpHeader{7, 0}}), 0);
  EXPECT_EQ(get_rtp_step(previous, {.rtp = RtpHeader{7, kMaxRtpStep}}), 0);
  EXPECT_EQ(get_rtp_step(previous, {.rtp = RtpHeader{7, 65'534}}), 0);
  EXPECT_EQ(get_rtp_step(previous, {.rtp = RtpHeader{8, 0}}), 0);
  EXPECT_EQ(get_rtp_step(previous, {.rtp = RtpHeader{7, 0}, .follows_encoder_switch = true}), 0);
  EXPECT_EQ(get_rtp_step(previous, {}), 0);
  EXPECT_EQ(get_rtp_step(std::nullopt, {.rtp = RtpHeader{7, 0}}), 0);
}

}  // namespace
}  // namespace feedrelay
