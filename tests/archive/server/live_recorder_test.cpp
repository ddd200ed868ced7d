#include "archive/server/live_recorder.h"

#include <gtest/gtest.h>

#include "archive/storage/segment_format.h"
#include "tests/support/test_recording.h"
#include "tests/support/test_tap.h"

namespace feedrelay {
namespace {

class LiveRecorderTest : public testing::Test {
 protected:
  void add_packets(SequenceRange range) {
    const PacketRun run = make_recorded_run(kEpoch, range);
    for (const PacketRecord record : run)
      send_to_tap(recorder_, "feed", {kEpoch, record.sequence, record.timestamp, record.is_keyframe}, record.payload);
  }

  RangeSet take_packets() {
    RangeSet taken;
    for (const LiveRecorder::StreamRun& each : recorder_.take_runs(3)) {
      EXPECT_GE(each.run.get_range().begin, taken.get_bounds().end);
      EXPECT_LE(each.run.get_byte_size(), kMaxWholeRunBytes);
      EXPECT_EQ(each.last_timestamp, get_recorded_timestamp(each.run.get_range().end - 1));
      taken.add(each.run.get_range());
      for (const PacketRecord record : each.run) EXPECT_TRUE(is_recorded_packet_intact(kEpoch, record));
    }
    return taken;
  }

  static constexpr EpochId kEpoch{1};
  LiveRecorder recorder_;
};

TEST_F(LiveRecorderTest, HoldsPacketsBehindAHoleUntilItIsRepaired) {
  add_packets({0, 10});
  add_packets({12, 20});
  EXPECT_EQ(take_packets(), (RangeSet{{0, 10}}));
  add_packets({10, 15});
  EXPECT_EQ(take_packets(), (RangeSet{{10, 20}}));
}

TEST_F(LiveRecorderTest, SkipsAHoleAfterAWhileAndStillTakesItsLateRepair) {
  add_packets({2, 10});
  for (int count = 0; count < 3; ++count) EXPECT_TRUE(take_packets().is_empty());
  EXPECT_EQ(take_packets(), (RangeSet{{2, 10}}));
  add_packets({1, 2});
  EXPECT_EQ(take_packets(), (RangeSet{{1, 2}}));
}

TEST_F(LiveRecorderTest, OrdersABurstAndSplitsItIntoBlocks) {
  add_packets({0, 1});
  add_packets({1500, 3000});
  add_packets({1, 2000});
  EXPECT_EQ(take_packets(), (RangeSet{{0, 3000}}));
  EXPECT_TRUE(take_packets().is_empty());
}

TEST_F(LiveRecorderTest, CountsTheWaitBehindEachHoleSeparately) {
  add_packets({5, 10});
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(take_packets().is_empty());
  add_packets({10, 15});
  add_packets({20, 30});
  EXPECT_TRUE(take_packets().is_empty());
  EXPECT_EQ(take_packets(), (RangeSet{{5, 15}}));
  EXPECT_TRUE(take_packets().is_empty());
  EXPECT_EQ(take_packets(), (RangeSet{{20, 30}}));
}

}  // namespace
}  // namespace feedrelay
