#include "archive/epoch_timeline.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

constexpr WallTime kStartTime{1h};
constexpr EpochId kFirst{2};
constexpr EpochId kSecond{1};

// The last packet of kFirst has the timestamp of the first packet of kSecond.
class EpochTimelineTest : public testing::Test {
 protected:
  EpochTimelineTest() {
    first_.first_time = kStartTime;
    first_.last_time = second_.first_time = kStartTime + 2s;
    second_.last_time = kStartTime + 4s;
  }
  bool has_rival(EpochId epoch) const { return !EpochTimeline(epochs_, "feed").get_rival_air_time(epoch).is_empty(); }

  MergedEpochs epochs_;
  MergedEpoch& first_ = epochs_[{"feed", kFirst}];
  MergedEpoch& second_ = epochs_[{"feed", kSecond}];
};

TEST_F(EpochTimelineTest, AnEpochThatStartsAtTheLastTimestampIsNoRival) {
  second_.knowledge.air_time.add(kStartTime, second_.last_time);
  EXPECT_FALSE(has_rival(kFirst));
  second_.first_time -= 1ms;
  EXPECT_TRUE(has_rival(kFirst));
  second_.knowledge.marks.emplace().predecessor = kFirst;
  EXPECT_FALSE(has_rival(kFirst));
}

TEST_F(EpochTimelineTest, APredecessorThatWasAcceptedAfterItsLastPacketIsNoRival) {
  first_.knowledge.air_time.add(kStartTime, first_.last_time + 1s);
  EXPECT_TRUE(has_rival(kSecond));
  second_.knowledge.marks.emplace().predecessor = kFirst;
  EXPECT_FALSE(has_rival(kSecond));
}

}  // namespace
}  // namespace feedrelay
