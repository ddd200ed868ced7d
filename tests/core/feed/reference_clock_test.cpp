#include "core/feed/reference_clock.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

constexpr Duration kTrueOffset = 1'800'000'000s;
constexpr Duration kWrongOffset = kTrueOffset - 960h;

void add_peer(ReferenceClock& clock, const std::string& peer, Duration offset, Duration round_trip = 100ms) {
  clock.add_sample(Instant{round_trip}, peer, Instant{}, WallTime{offset + round_trip / 2});
}

TEST(ReferenceClock, TwoPeersOutvoteTheHostAndOneDoesNot) {
  ReferenceClock clock;
  EXPECT_FALSE(clock.select_clock(kWrongOffset).is_verified);
  add_peer(clock, "ingest-1", kTrueOffset);
  EXPECT_EQ(clock.select_clock(kWrongOffset).offset, kWrongOffset);
  EXPECT_FALSE(clock.select_clock(kWrongOffset).is_verified);
  add_peer(clock, "ingest-2", kTrueOffset);
  EXPECT_EQ(clock.select_clock(kWrongOffset).offset, kTrueOffset);
  EXPECT_TRUE(clock.select_clock(kWrongOffset).is_verified);
  EXPECT_TRUE(clock.select_clock(kTrueOffset + 1s).is_host_clock);
}

TEST(ReferenceClock, WrongIngestsDoNotOutvoteTheHostAndAnArchive) {
  ReferenceClock clock;
  add_peer(clock, "ingest-1", kWrongOffset);
  add_peer(clock, "ingest-2", kWrongOffset);
  add_peer(clock, "archive", kTrueOffset + 3s);
  EXPECT_EQ(clock.select_clock(kTrueOffset).offset, kTrueOffset);
}

TEST(ReferenceClock, PeersThatDisagreeLeaveTheHostsClock) {
  ReferenceClock clock;
  add_peer(clock, "ingest-1", kTrueOffset + 1h);
  add_peer(clock, "ingest-2", kTrueOffset + 2h);
  EXPECT_EQ(clock.select_clock(kTrueOffset).offset, kTrueOffset);
  EXPECT_TRUE(clock.select_clock(kTrueOffset).is_verified);
}

TEST(ReferenceClock, AnErrorNearTheToleranceDoesNotSwitchBack) {
  ReferenceClock clock;
  add_peer(clock, "ingest-1", kTrueOffset);
  add_peer(clock, "ingest-2", kTrueOffset);
  EXPECT_FALSE(clock.select_clock(kTrueOffset + ReferenceClock::kTolerance + 1ms).is_host_clock);
  EXPECT_FALSE(clock.select_clock(kTrueOffset + ReferenceClock::kTolerance - 1ms).is_host_clock);
}

TEST(ReferenceClock, IgnoresRepliesThatWaitedForAFrozenProcess) {
  ReferenceClock clock;
  add_peer(clock, "ingest-1", kTrueOffset - 30s, 60s);
  add_peer(clock, "ingest-2", kTrueOffset - 30s, 60s);
  EXPECT_TRUE(clock.select_clock(kTrueOffset).is_host_clock);
}

}  // namespace
}  // namespace feedrelay
