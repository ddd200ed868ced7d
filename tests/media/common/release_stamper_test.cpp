#include "media/common/release_stamper.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

class ReleaseStamperTest : public testing::Test {
 protected:
  InputPacket stamp_packet(Duration now, Duration due_time, bool is_discontinuous = false) {
    InputPacket packet;
    stamper_.stamp_packet(Instant(now), Instant(due_time), is_discontinuous, packet);
    return packet;
  }
  void run_without_packets(Duration begin, Duration end) {
    for (Duration now = begin; now <= end; now += 20ms) stamper_.note_progress(Instant(now));
  }

  ReleaseStamper stamper_;
};

TEST_F(ReleaseStamperTest, DatesPacketsBackAcrossAStallAndMarksALossInIt) {
  stamp_packet(1000ms, 1000ms);
  const InputPacket buffered = stamp_packet(3000ms, 1010ms);
  EXPECT_EQ(buffered.arrival_time, Instant(1010ms));
  EXPECT_FALSE(buffered.follows_overflow);
  EXPECT_TRUE(stamp_packet(3001ms, 3001ms, true).follows_overflow);
}

TEST_F(ReleaseStamperTest, TakesAnOutageOfTheLinkForNoOverflow) {
  stamp_packet(1000ms, 1000ms);
  run_without_packets(1000ms, 3000ms);
  const InputPacket packet = stamp_packet(3000ms, 2000ms, true);
  EXPECT_EQ(packet.arrival_time, Instant(2990ms));
  EXPECT_FALSE(packet.follows_overflow);
}

TEST_F(ReleaseStamperTest, TakesAStallWhileTheEncoderIsOffForNoOverflow) {
  stamp_packet(1000ms, 1000ms);
  run_without_packets(1000ms, 3000ms);
  run_without_packets(5000ms, 9000ms);
  EXPECT_FALSE(stamp_packet(9000ms, 9000ms, true).follows_overflow);
}

TEST(ReleaseStamper, MarksALossBehindABacklogThatTheLibraryReleasesAfterTheStall) {
  ReleaseStamper stamper(2s);
  auto follows_overflow = [&, now = Instant{4s}](Duration time, bool is_discontinuous) mutable {
    for (; now < Instant(time); now += 10ms) stamper.note_progress(now);
    InputPacket packet;
    stamper.stamp_packet(now, now, is_discontinuous, packet);
    return packet.follows_overflow;
  };
  stamper.note_progress(Instant{1s});
  EXPECT_FALSE(follows_overflow(5s, false));
  EXPECT_TRUE(follows_overflow(6s, true));
  EXPECT_FALSE(follows_overflow(7s, false));
  EXPECT_FALSE(follows_overflow(8s, true));
}

TEST(ReleaseStamper, ASecondStallDoesNotHideTheLossOfTheFirst) {
  ReleaseStamper stamper;
  InputPacket packet;
  Instant now{1h};
  stamper.note_progress(now);
  stamper.stamp_packet(now, now, false, packet);
  for (now += 2s; now < Instant{1h + 10s}; now += 10ms) stamper.note_progress(now);
  stamper.note_progress(now += 200ms);
  stamper.stamp_packet(now, now, true, packet);
  EXPECT_TRUE(packet.follows_overflow);
  stamper.stamp_packet(now, now, true, packet);
  EXPECT_FALSE(packet.follows_overflow);
}

}  // namespace
}  // namespace feedrelay
