#include "media/rist/rist_run_tracker.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

namespace feedrelay {
namespace {

// A run has one packet per millisecond.
class RistRunTrackerTest : public testing::Test {
 protected:
  // Returns the tag of the packet's run.
  uint32_t add_packet(int64_t now_ms, uint16_t port, int64_t sequence, int64_t timestamp_ms) {
    Buffer packet{0x80, 33, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 0};
    store_integer(&packet[2], htons(static_cast<uint16_t>(sequence)));
    for (const size_t offset : {4, 12}) store_integer(&packet[offset], htonl(static_cast<uint32_t>(timestamp_ms * 90)));
    const Route route{.remote = SocketAddress::from_ipv4(INADDR_LOOPBACK, port)};
    return tracker_.add_packet(Instant(1h + now_ms * 1ms), route, packet).tag;
  }
  void start_first_run() {
    tracker_ = RistRunTracker();
    for (int index = 0; index < 8000; ++index) ASSERT_EQ(add_packet(index, 1, index, index), 0);
  }

  RistRunTracker tracker_;
};

TEST_F(RistRunTrackerTest, RecognizesARestartWithASmallTimestampStep) {
  for (const int step_ms : {-300, 100, 1000, 60'000}) {
    for (const int sequence : {0, 5000, 7800, 20'000, 50'000}) {
      if (step_ms == 100 && sequence == 20'000) continue;  // Like a loss, which librist passes.
      start_first_run();
      EXPECT_NE(add_packet(8100, 1, sequence, 8000 + step_ms), 0) << step_ms << " ms, sequence " << sequence;
    }
  }
}

TEST_F(RistRunTrackerTest, AStepBackOfTheTimestampsAloneStartsNoRun) {
  start_first_run();
  EXPECT_EQ(add_packet(8000, 1, 8000, 7300), 0);
  EXPECT_EQ(add_packet(8001, 1, 8001, 5300), 0);
  EXPECT_EQ(add_packet(8002, 1, 8002, 38'000), 0);
  EXPECT_EQ(add_packet(8013, 1, 8013, 8013), 0);
}

TEST_F(RistRunTrackerTest, AnOutageOrAPauseIsNoRestart) {
  for (const int duration_ms : {200, 4000, 40'000, 65'535, 700'000}) {
    for (const int lost_count : {0, 150, duration_ms}) {
      start_first_run();
      EXPECT_EQ(add_packet(8000 + duration_ms, 2, 8000 + lost_count, 8000 + duration_ms), 0) << duration_ms;
    }
  }
}

TEST_F(RistRunTrackerTest, AnOverflowInAStallIsNoRestart) {
  start_first_run();
  for (int index = 8000; index < 9000; ++index) add_packet(20'000, 1, index, index);
  EXPECT_EQ(add_packet(20'001, 1, 20'001, 20'001), 0);
}

TEST_F(RistRunTrackerTest, AFasterRouteJoinsTheRun) {
  start_first_run();
  EXPECT_EQ(add_packet(8000, 2, 12'000, 12'000), 0);
  EXPECT_EQ(add_packet(8000, 1, 8000, 8000), 0);
}

TEST_F(RistRunTrackerTest, ARouteWithALongQueueStaysInItsRun) {
  for (int index = 0; index < 30'000; ++index) {
    ASSERT_EQ(add_packet(index, 1, index, index), 0);
    ASSERT_EQ(add_packet(index, 2, index / 2, index / 2), 0);
  }
}

TEST_F(RistRunTrackerTest, ASlowerRouteFollowsARestartWhenItBringsIt) {
  std::vector<uint32_t> tags;
  for (int index = 0; index < 12'000; ++index) {
    tags.push_back(add_packet(index, 1, index % 7000, index % 7000));
    if (const int late = index - 800; late >= 0) {
      ASSERT_EQ(add_packet(index, 2, late % 7000, late % 7000), tags[static_cast<size_t>(late)]) << late;
    }
  }
  EXPECT_EQ(std::ranges::count(tags, 0), 7000);
  EXPECT_EQ(std::ranges::count(tags, tags.back()), 5000);
}

}  // namespace
}  // namespace feedrelay
