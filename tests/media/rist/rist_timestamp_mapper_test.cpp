#include "media/rist/rist_timestamp_mapper.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

constexpr uint32_t kTicksPerMillisecond = 90;

class RistTimestampMapperTest : public testing::Test {
 protected:
  // The timestamp and the result are in milliseconds.
  uint32_t map_timestamp(Duration arrival_time, uint16_t sequence, uint32_t timestamp_ms) {
    return mapper_.map_timestamp(Instant(arrival_time), sequence, timestamp_ms * kTicksPerMillisecond) /
           kTicksPerMillisecond;
  }

  RistTimestampMapper mapper_;
};

TEST_F(RistTimestampMapperTest, KeepsTimesOfTransmissionThroughJitterReorderingAndAnOutage) {
  EXPECT_EQ(map_timestamp(0ms, 65'535, 1000), 1000);
  EXPECT_EQ(map_timestamp(900ms, 1, 1020), 1020);
  EXPECT_EQ(map_timestamp(900ms, 0, 1010), 1010);
  EXPECT_EQ(map_timestamp(900ms, 2, 1890), 1890);
  EXPECT_EQ(map_timestamp(20s, 50'000, 21'000), 21'000);
  EXPECT_EQ(map_timestamp(20s, 50'001, 21'001), 21'001);
}

TEST_F(RistTimestampMapperTest, ContinuesByTheArrivalTimeAtAStepInEitherDirection) {
  map_timestamp(0ms, 0, 60'000);
  EXPECT_EQ(map_timestamp(10ms, 1, 500), 60'010);
  EXPECT_EQ(map_timestamp(50ms, 2, 510), 60'020);
  EXPECT_EQ(map_timestamp(60ms, 3, 900'000), 60'060);
}

TEST_F(RistTimestampMapperTest, GivesACopyItsFirstTimestampAndARepairThatOfItsSuccessor) {
  map_timestamp(0ms, 0, 60'000);
  map_timestamp(20ms, 2, 500);
  EXPECT_EQ(map_timestamp(900ms, 0, 60'000), 60'000);
  EXPECT_EQ(map_timestamp(900ms, 1, 60'010), 60'020);
}

TEST_F(RistTimestampMapperTest, StaysWithinAFrameOfTheArrivalTimesOfReorderedPictures) {
  for (uint16_t frame = 0; frame < 1000; ++frame) {
    const uint32_t timestamp_ms = 1000 + 40 * (frame % 3 == 0 ? frame + 2 : frame - 1);
    EXPECT_NEAR(map_timestamp(frame * 40ms, frame, timestamp_ms), 1080 + 40 * frame, 40) << frame;
  }
}

}  // namespace
}  // namespace feedrelay
