#include "media/srt/srt_drop_estimator.h"

#include <gtest/gtest.h>

#include <vector>

namespace feedrelay {
namespace {

// Ten messages are sent at time 0, with a latency of 120 ms and a round trip of 50 ms.
class SrtDropEstimatorTest : public testing::Test {
 protected:
  void SetUp() override { estimator_.add_messages(std::vector(10, Instant())); }

  uint64_t update_count(Duration time, uint64_t unacknowledged_count, uint64_t reported_loss_count,
                        uint64_t sender_drop_count = 0) {
    estimator_.update_count(Instant(time), {unacknowledged_count, reported_loss_count, sender_drop_count, 120ms, 50ms});
    return estimator_.get_count();
  }

  SrtDropEstimator estimator_;
};

TEST_F(SrtDropEstimatorTest, CountsReportedLossesThatAreAcknowledgedAfterTheLatency) {
  EXPECT_EQ(update_count(55ms, 6, 2), 0);
  EXPECT_EQ(update_count(175ms, 0, 2), 2);
}

TEST_F(SrtDropEstimatorTest, ReportsAPossibleDropIfJitterCanExplainAnEarlyAcknowledgement) {
  for (int index = 0; index < 50; ++index)
    estimator_.update_count(Instant(index * 1ms), {10, 0, 0, 120ms, 50ms + index % 2 * 1ms});
  update_count(55ms, 6, 1);
  EXPECT_EQ(update_count(150ms, 0, 1), 0);
  EXPECT_TRUE(estimator_.has_possible_drop());
}

// Either the decoder has dropped the packet and its acknowledgement was 20 ms faster than the mean, or it was repaired.
TEST_F(SrtDropEstimatorTest, CountsALossThatIsAcknowledgedAfterTheLatencyAsPossible) {
  update_count(55ms, 6, 1);
  EXPECT_EQ(update_count(150ms, 0, 1), 0);
  EXPECT_EQ(estimator_.get_possible_count(), 1);
}

TEST_F(SrtDropEstimatorTest, CountsNoLossThatIsAcknowledgedWithinTheLatencyAsPossible) {
  update_count(55ms, 6, 1);
  update_count(110ms, 0, 1);
  EXPECT_EQ(estimator_.get_possible_count(), 0);
}

TEST_F(SrtDropEstimatorTest, ReportsAPossibleDropBeforeTheRoundTripIsMeasured) {
  estimator_.update_count(Instant(20ms), {10, 1, 0, 120ms, 100ms});
  estimator_.update_count(Instant(135ms), {0, 1, 0, 120ms, 100ms});
  EXPECT_TRUE(estimator_.has_possible_drop());
}

TEST_F(SrtDropEstimatorTest, ReportsAPossibleDropByTheFirstSampleOfTheJitter) {
  estimator_.update_count(Instant(55ms), {10, 1, 0, 120ms, 52ms});
  EXPECT_EQ(update_count(150ms, 0, 1), 0);
  EXPECT_TRUE(estimator_.has_possible_drop());
}

TEST_F(SrtDropEstimatorTest, CountsNoLossThatIsRepairedInTime) {
  update_count(55ms, 6, 2);
  EXPECT_EQ(update_count(165ms, 0, 2), 0);
  estimator_.add_messages(std::vector(10, Instant(200ms)));
  EXPECT_EQ(update_count(900ms, 0, 2), 0) << "only the acknowledgements were late";
  EXPECT_FALSE(estimator_.has_possible_drop());
}

TEST_F(SrtDropEstimatorTest, DoesNotCountTheSendersDropsAgain) {
  update_count(55ms, 10, 10);
  EXPECT_EQ(update_count(1100ms, 0, 10, 7), 3);
}

}  // namespace
}  // namespace feedrelay
