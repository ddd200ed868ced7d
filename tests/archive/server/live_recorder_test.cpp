#include "archive/server/live_recorder.h"

#include <gtest/gtest.h>

#include "tests/support/test_recording.h"

namespace feedrelay {
namespace {

class LiveRecorderTest : public testing::Test {
 protected:
  void add_packets(SequenceRange range) {
    const PacketRun run = make_recorded_run(kEpoch, range);
    for (const PacketRecord record : run)
      recorder_.on_packet({}, "feed", {kEpoch, record.sequence, record.timestamp, record.is_keyframe}, record.payload);
  }

  RangeSet take_packets() {
    RangeSet taken;
    for (const LiveRecorder::StreamRun& each : recorder_.take_runs(3)) {
      EXPECT_GE(each.run.get_range().begin, taken.get_bounds().end);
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

}  // namespace
}  // namespace feedrelay
