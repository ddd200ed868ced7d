// A standby whose copy of the stream is seconds earlier or later, before and after it has measured that.
#include <gtest/gtest-spi.h>

#include "tests/roles/venue_fixture.h"

namespace feedrelay {
namespace {

// The parameter is the time between the two copies.
class StandbyOffsetTest : public StandbyTest, public testing::WithParamInterface<Duration> {
 protected:
  void start_later_copy() {
    standby_.encoder.latency_packets = offset_ / kPacketInterval;
    encode_for(offset_ + 2s);
  }
  void start_earlier_copy() {
    main_.encoder.latency_packets = offset_ / kPacketInterval;
    kill_publisher(standby_);
    encode_for(offset_ + 1s);
    start_publisher(standby_);
  }
  // The encoder ends after `duration`.
  void end_stream(Duration duration) {
    main_.encoder.get_payload =
        standby_.encoder.get_payload = [=, get_payload = main_.encoder.get_payload](uint64_t number) {
          return std::cmp_less(number, duration / kPacketInterval) ? get_payload(number) : std::nullopt;
        };
  }
  void expect_exact_takeover() {
    network_.run_for(kDelay + 1s);
    ASSERT_EQ(joins_.size(), 1);
    EXPECT_EQ(joins_[0].get_join(), EpochJoin::kExact);
    EXPECT_TRUE(are_payloads_ascending());
    // The slots of packets that were announced and not sent pass before a much later copy has them.
    EXPECT_EQ(releases_.size() + gap_packet_count_, releases_.back().payload + 1);
    EXPECT_LE(gap_packet_count_, 20);
  }

  const Duration offset_ = GetParam();
};
INSTANTIATE_TEST_SUITE_P(Offsets, StandbyOffsetTest, testing::Values(8s, 30s));

TEST_P(StandbyOffsetTest, AnEarlierCopyIsKeptUntilTheActivePublisherHasReachedIt) {
  start_earlier_copy();
  encode_for(offset_ + 1s);
  finish_publisher(main_);
  encode_for(3s);
  expect_exact_takeover();
}

TEST_P(StandbyOffsetTest, AnEarlierCopyIsSavedIfTheActivePublisherNeverReachesIt) {
  start_earlier_copy();
  encode_for(offset_ - 1s);
  kill_publisher(main_);
  encode_for(3s);
  const uint64_t first = (offset_ + 1s) / kPacketInterval;
  for (uint64_t number = first; number < 2 * first; ++number)
    ASSERT_TRUE(standby_.saved_payloads.contains(number)) << number;
}

TEST_P(StandbyOffsetTest, AnEarlierCopyThatHasEndedIsSavedIfTheActivePublisherFinishesBeforeIt) {
  start_earlier_copy();
  end_stream(offset_ + 4s);
  encode_for(4s);
  finish_publisher(main_);
  encode_for(3s);
  EXPECT_EQ(standby_.acceptance_count, 0);
  for (auto number = (offset_ + 1s) / kPacketInterval; number < (offset_ + 4s) / kPacketInterval; ++number)
    ASSERT_TRUE(standby_.saved_payloads.contains(number)) << number;
}

TEST_P(StandbyOffsetTest, AReplacedPublisherKeepsItsEarlierCopyForTheNextTakeover) {
  start_later_copy();
  cut_off(kMain);
  encode_for(offset_ + 2s);
  cut_links_.clear();
  encode_for(2s);
  kill_publisher(standby_);
  encode_for(3s);
  network_.run_for(kDelay + 1s);
  EXPECT_EQ(joins_.back().get_join(), EpochJoin::kExact);
  EXPECT_EQ(releases_.size() + gap_packet_count_, releases_.back().payload + 1);
}

TEST_P(StandbyOffsetTest, ARestartedPublisherWaitsForALaterCopy) {
  start_later_copy();
  kill_publisher(main_);
  encode_for(1s);
  start_publisher(main_);
  encode_for(offset_ + 2s);
  EXPECT_TRUE(is_standby(main_.verdict));
  expect_exact_takeover();
}

TEST_P(StandbyOffsetTest, ARestartedStandbyLearnsItsLagFromTheIngests) {
  start_later_copy();
  start_publisher(standby_);
  encode_for(1s);
  finish_publisher(main_);
  encode_for(offset_ + 2s);
  expect_exact_takeover();
}

TEST_P(StandbyOffsetTest, AStandbyThatStartsAfterTheViewHasExpiredRepeatsNothing) {
  start_later_copy();
  kill_publisher(standby_);
  encode_for(6s);
  kill_publisher(main_);
  encode_for(6s);
  start_publisher(standby_);
  encode_for(offset_);
  expect_exact_takeover();
}

TEST_P(StandbyOffsetTest, ALaterCopyThatBeginsAfterTheFailureRepeatsNothing) {
  standby_.encoder.latency_packets = offset_ / kPacketInterval;
  encode_for(3s);
  kill_publisher(main_);
  encode_for(offset_ + 2s);
  expect_exact_takeover();
}

TEST_P(StandbyOffsetTest, TheLagOutlastsAnOutageOfTheActivePublisher) {
  start_later_copy();
  cut_off(kMain);
  encode_for(5s);
  cut_links_.clear();
  end_stream(offset_ + 9s);
  encode_for(offset_ + 6s);
  EXPECT_EQ(standby_.acceptance_count, 0);
}

TEST_P(StandbyOffsetTest, ALaterCopyOfADropoutIsSaved) {
  main_.encoder.get_payload = [](uint64_t number) {
    return number < 400 || number >= 1200 ? std::optional(number) : std::nullopt;
  };
  start_later_copy();
  encode_for(10s);
  EXPECT_EQ(standby_.acceptance_count, 0);
  for (uint64_t number = 400; number < 1200; ++number) ASSERT_TRUE(standby_.saved_payloads.contains(number)) << number;
  EXPECT_LT(*standby_.saved_payloads.rbegin(), 1600);
}

TEST_P(StandbyOffsetTest, ACompleteFeedIsNotRecorded) {
  start_later_copy();
  start_publisher(standby_);
  encode_for(3s);
  main_.clock_step = 2s;
  encode_for(offset_ + 3s);
  finish_publisher(standby_);
  EXPECT_TRUE(standby_.saved_payloads.empty());
}

TEST_P(StandbyOffsetTest, AnInputThatChangesToAnotherStreamLosesItsLag) {
  start_later_copy();
  standby_.encoder.get_payload = [](uint64_t number) { return 1'000'000 + number; };
  encode_for(5s);
  kill_publisher(main_);
  encode_for(2s);
  EXPECT_EQ(standby_.acceptance_count, 1);
  network_.run_for(kDelay + 1s);
  EXPECT_EQ(joins_.at(0).get_join(), EpochJoin::kNewStream);
}

class StandbyRunTest : public StandbyTest {
 protected:
  StandbyRunTest() : StandbyTest({.has_publications = true}) {}

  Duration get_unmonitored_time() const {
    return standby_.publisher->get_timestamp(network_.get_time()) -
           standby_.publication->standby_run.value().monitored_end;
  }
};

TEST_F(StandbyRunTest, ALaterCopyVouchesForNoPauseThatItHasYetToPass) {
  standby_.encoder.latency_packets = 6s / kPacketInterval;
  main_.encoder.get_payload = standby_.encoder.get_payload = [](uint64_t number) {
    return std::cmp_less(number, 20s / kPacketInterval) ? std::optional(number) : std::nullopt;
  };
  encode_for(20s);
  EXPECT_GT(get_unmonitored_time(), 6s);
  encode_for(9s);
  EXPECT_LT(get_unmonitored_time(), 200ms);
}

TEST_F(StandbyTest, AnotherEncoderIsNotRecordedOnceNoLeadCanExplainIt) {
  standby_.encoder.get_payload = [](uint64_t number) { return 1'000'000 + number; };
  encode_for(35s);
  kill_publisher(main_);
  encode_for(3s);
  EXPECT_GE(*standby_.saved_payloads.begin(), 1'000'000 + 35s / kPacketInterval);
}

// A known issue: the takeover waits while the whole history is stamped, which takes no simulated time.
TEST_F(StandbyTest, ATakeoverStampsAtMostTwoDelaysOfInputBeforeItsClaim) {
  standby_.encoder.get_payload = [](uint64_t number) { return 1'000'000 + number; };
  encode_for(28s);
  kill_publisher(main_);
  for (auto step = 3s / kPacketInterval; step > 0 && standby_.saved_payloads.empty(); --step)
    encode_for(kPacketInterval);
  ASSERT_FALSE(standby_.saved_payloads.empty());
  const auto stamped_count = std::ssize(standby_.saved_payloads);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(stamped_count, 2 * kDelay / kPacketInterval), "stamped_count");
}

TEST_F(StandbyTest, AnEarlierCopyIsSavedIfBothInputsEndBeforeTheyMatch) {
  main_.encoder.latency_packets = 8s / kPacketInterval;
  kill_publisher(standby_);
  encode_for(9s);
  start_publisher(standby_);
  encode_for(3s);
  main_.encoder.get_payload = standby_.encoder.get_payload = [](uint64_t) { return std::optional<uint64_t>{}; };
  encode_for(5s);
  finish_publisher(standby_);
  EXPECT_TRUE(standby_.saved_payloads.contains(10s / kPacketInterval));
}

TEST_F(StandbyTest, AJoinIsEstimatedIfNoIngestHasAnchors) {
  standby_.encoder.latency_packets = 8s / kPacketInterval;
  encode_for(10s);
  cut_off(kMain);
  restart_ingest(kIngest0);
  restart_ingest(kIngest1);
  start_publisher(standby_);
  encode_for(8s);
  ASSERT_EQ(standby_.acceptance_count, 1);
  EXPECT_EQ(joins_.at(0).get_join(), EpochJoin::kEstimated);
}

TEST_F(StandbyTest, AClockStepWaitsUntilALaterCopyHasPassedTheReleasedPayloads) {
  standby_.encoder.latency_packets = 7s / kPacketInterval;
  encode_for(10s);
  kill_publisher(main_);
  while (standby_.acceptance_count == 0) encode_for(kPacketInterval);
  standby_.clock_step = 2s;
  encode_for(8s);
  EXPECT_TRUE(are_payloads_ascending());
}

}  // namespace
}  // namespace feedrelay
