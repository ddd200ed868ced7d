// Which packets a joining subscriber may skip.
#include <gtest/gtest.h>

#include <set>

#include "core/feed/epoch.h"
#include "tests/support/test_feed.h"

namespace feedrelay {
namespace {

constexpr EpochId kEpoch{1};
constexpr Duration kPacketInterval = 10ms;
constexpr Sequence kPacketCount = 200;
constexpr Duration kStartTime = 1000s;
constexpr Instant kNow{kStartTime + kPacketInterval * int64_t{kPacketCount}};

WallTime get_timestamp(Sequence sequence) {
  return WallTime{kStartTime + kPacketInterval * static_cast<int64_t>(sequence)};
}

class KeyframeIntervalTest : public testing::Test {
 protected:
  KeyframeIntervalTest() {
    epoch_.merge_info(kNow, {.published_end = kPacketCount, .heartbeat = get_timestamp(kPacketCount)});
  }

  void insert_packets(SequenceRange range, const std::set<Sequence>& keyframes = {}) {
    for (Sequence sequence = range.begin; sequence < range.end; ++sequence) {
      const Duration timestamp = get_timestamp(sequence).time_since_epoch();
      ASSERT_TRUE(epoch_.insert(kNow, *make_test_packet(kEpoch, sequence, timestamp, keyframes.contains(sequence))));
    }
  }
  Instant get_slot(Sequence sequence) const { return epoch_.get_slot(get_timestamp(sequence)); }

  Epoch epoch_{{.id = kEpoch}, {2500ms, DataRate::from_mbps(1)}};
};

TEST_F(KeyframeIntervalTest, RunsFromThePreviousKeyframeToTheNext) {
  insert_packets({0, kPacketCount}, {30, 120, 180});
  const auto interval = epoch_.find_skippable_interval(get_slot(50));
  ASSERT_TRUE(interval);
  EXPECT_EQ(interval->begin, get_timestamp(30));
  EXPECT_EQ(interval->end, get_timestamp(120));
}

TEST_F(KeyframeIntervalTest, EndsBeforeAMissingPacket) {
  insert_packets({0, 90});
  insert_packets({91, kPacketCount}, {120});
  EXPECT_EQ(epoch_.find_skippable_interval(get_slot(50)).value().end, get_timestamp(89));
}

TEST_F(KeyframeIntervalTest, AKeyframeWithinTheClockErrorIsNotSkipped) {
  insert_packets({0, kPacketCount}, {45, 120});
  EXPECT_FALSE(epoch_.find_skippable_interval(get_slot(50)));
}

TEST_F(KeyframeIntervalTest, ASubscriberDoesNotMissTheSkippedPackets) {
  insert_packets({119, 150}, {120});
  epoch_.skip_interval({get_timestamp(30), get_timestamp(120)}, get_slot(50));
  EXPECT_EQ(epoch_.find_first_missing_slot(get_slot(50)), get_slot(149) - kClockNoise);
}

TEST_F(KeyframeIntervalTest, ASubscriberRejectsAnIntervalAfterItsFirstSlotOrAfterTheHeartbeat) {
  insert_packets({119, 150}, {120});
  epoch_.skip_interval({get_timestamp(45), get_timestamp(120)}, get_slot(50));
  epoch_.skip_interval({get_timestamp(30), get_timestamp(kPacketCount + 1)}, get_slot(50));
  EXPECT_EQ(epoch_.find_first_missing_slot(get_slot(50)), get_slot(50));
}

}  // namespace
}  // namespace feedrelay
