// The sends and pulls that a feed with a short delay costs.
#include <gtest/gtest.h>

#include "tests/support/test_link.h"

namespace feedrelay {
namespace {

class ShortSlackTest : public testing::Test, protected TestRelay {
 protected:
  explicit ShortSlackTest(const LinkPolicy& policy = {}) {
    scheduler.set_policy(policy);
    feed.set_parameters({300ms, DataRate::from_mbps(30)});
    publish_frame(1);
    receive_report(subscriber, make_report());
    run_for(20ms);
    subscriber.connection.packets.clear();
    subscriber.connection.batch_count = 0;
  }

  void publish_frame(size_t packet_count) {
    publish_packets(packet_count);
    run_for(1us);
  }

  Downstream& subscriber = add_downstream(false);
};

class ShortSlackEdgeTest : public ShortSlackTest {
 protected:
  ShortSlackEdgeTest() : ShortSlackTest({.is_last_hop = true}) {}
};

TEST_F(ShortSlackTest, AFrameLeavesAtOnceInOneBatch) {
  publish_frame(60);
  EXPECT_EQ(subscriber.connection.packets.size(), 60);
  EXPECT_EQ(subscriber.connection.batch_count, 1);
}

TEST_F(ShortSlackEdgeTest, ABacklogLeavesOnlyAsFastAsItsSlotsRequire) {
  // 100 ms of the feed.
  constexpr size_t kPacketCount = 280;
  const WallTime timestamp = get_wall_time();
  for (size_t index = 0; index < kPacketCount; ++index) receive_packet(published_end++, timestamp, 1316);
  run_for(50ms);
  Downstream& newcomer = add_downstream(false);
  receive_report(newcomer, make_report());
  run_for(10ms);
  EXPECT_LT(newcomer.connection.packets.size(), kPacketCount / 2);
  run_for(10ms);
  // 2.5 times the rate of the feed for 20 ms, and the first burst.
  EXPECT_LE(newcomer.connection.packets.size(), 190);
  run_for(60ms);
  EXPECT_GE(newcomer.connection.packets.size(), kPacketCount);
}

TEST_F(ShortSlackEdgeTest, ASubscriberThatIsCutOffGetsNoMediaUntilItReportsAgain) {
  run_for(200ms);
  publish_frame(10);
  run_for(10ms);
  EXPECT_EQ(subscriber.connection.packets.size(), 0);
  receive_report(subscriber, make_report());
  run_for(10ms);
  EXPECT_EQ(subscriber.connection.packets.size(), 10);
}

TEST_F(ShortSlackEdgeTest, ARunningStreamContinuesWithoutReportsUntilTheClaimHasMoved) {
  for (int frame = 0; frame < 15; ++frame) {
    publish_frame(10);
    run_for(20ms);
  }
  EXPECT_GE(subscriber.connection.packets.size(), 150);
  subscriber.link.set_service_terms(now, {.feed = feed.get_name()});
  subscriber.connection.packets.clear();
  publish_frame(10);
  run_for(10ms);
  EXPECT_EQ(subscriber.connection.packets.size(), 0);
}

TEST_F(ShortSlackTest, APublisherSendsNoMediaToAnIngestThatIsCutOff) {
  scheduler.set_policy({.is_first_hop = true});
  run_for(200ms);
  publish_frame(10);
  run_for(10ms);
  EXPECT_EQ(subscriber.connection.packets.size(), 0);
}

TEST_F(ShortSlackTest, ASmoothStreamLeavesInBatches) {
  constexpr size_t kPacketCount = 200;
  for (size_t index = 0; index < kPacketCount; ++index) {
    publish_frame(1);
    run_for(400us);
  }
  run_for(6ms);
  EXPECT_EQ(subscriber.connection.packets.size(), kPacketCount);
  EXPECT_LT(subscriber.connection.batch_count, kPacketCount / 10);
}

TEST_F(ShortSlackTest, ALateArrivalWaitsForTheNextFrameWhileItHasTime) {
  const Sequence first_hole = std::exchange(published_end, published_end + 2);
  const WallTime timestamp = get_wall_time();
  publish_frame(10);
  receive_packet(first_hole, timestamp);
  run_for(20ms);
  publish_frame(10);
  EXPECT_EQ(subscriber.connection.packets.size(), 21);
  EXPECT_EQ(subscriber.connection.batch_count, 2);

  run_for(260ms);
  receive_packet(first_hole + 1, timestamp);
  run_for(6ms);
  EXPECT_EQ(subscriber.connection.packets.back()->get_header().sequence, first_hole + 1);
}

TEST_F(ShortSlackTest, PacketsWithoutARepairRoundGetParity) {
  for (int index = 0; index < 20; ++index) receive_packet(published_end++, get_wall_time());
  now += 280ms;
  receive_report(subscriber, make_report());
  run_for(15ms);
  EXPECT_GT(scheduler.get_counters().redundant_packets, 0);
}

TEST_F(ShortSlackTest, FreshPacketsNearTheirSlotsAreNoBacklog) {
  constexpr Duration kTransit = 230ms;
  run_for(kTransit + 10ms);
  LinkProgress progress = make_progress();
  progress.entries[0].epochs[0].info.heartbeat -= kTransit;
  receive_progress(progress);
  for (int index = 0; index < 50; ++index) receive_packet(published_end++, get_wall_time() - kTransit, 1316);
  now += 20ms;  // A progress message is due before the batch.
  receive_report(subscriber, make_report());
  run_for(10ms);
  EXPECT_EQ(scheduler.get_counters().repair_packets, 0);
  EXPECT_EQ(subscriber.connection.packets.size(), 50);
}

TEST_F(ShortSlackTest, ALagDoesNotMultiplyProgressMessages) {
  const auto count_messages = [&](Duration lag) {
    subscriber.connection.messages.clear();
    for (const Instant end_time = now + 1s; now < end_time; run_for(20ms)) {
      LinkProgress progress = make_progress();
      progress.entries[0].epochs[0].info.heartbeat -= lag;
      receive_progress(progress);
      LinkReport report = make_report();
      report.idle_interval = 1s;
      receive_report(subscriber, report);
    }
    return subscriber.connection.messages.size();
  };
  const size_t usual_count = count_messages(0ms);
  EXPECT_LT(usual_count, 70);
  EXPECT_LT(count_messages(250ms), usual_count * 5 / 4);
}

}  // namespace
}  // namespace feedrelay
