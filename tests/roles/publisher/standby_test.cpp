// When a standby takes over, and from which packet.
#include <gtest/gtest-spi.h>

#include "tests/roles/venue_fixture.h"

namespace feedrelay {
namespace {

TEST_F(StandbyTest, AReplacedPublisherBecomesTheStandby) {
  encode_for(2s);
  EXPECT_TRUE(is_standby(standby_.verdict));
  cut_off(kMain);
  encode_for(2s);
  cut_links_.clear();
  encode_for(3s);
  EXPECT_TRUE(is_standby(main_.verdict));
  EXPECT_EQ(standby_.verdict.decision, Decision::kAccepted);
  expect_whole_stream();
}

TEST_F(StandbyTest, RtpSequenceNumbersContinueThroughATakeover) {
  encode_for(2s);
  cut_off(kMain);
  encode_for(2s);
  expect_whole_stream();
  EXPECT_EQ(get_rtp_step(find_takeover()), 1);
}

TEST_F(StandbyTest, RtpSequenceNumbersContinueThroughARestartWithoutAStandby) {
  cut_off(kStandby);
  encode_for(8s);
  for (const size_t acceptance_count : {2U, 3U}) {
    start_publisher(main_);
    encode_for(4s);
    EXPECT_EQ(main_.acceptance_count, acceptance_count);
    EXPECT_EQ(get_rtp_step(find_takeover()), 1);
  }
}

TEST_F(StandbyTest, RtpSequenceNumbersContinueWhenAStandbyFindsNoPublisher) {
  encode_for(2s);
  cut_links_ = {{kMain, kIngest0}, {kMain, kIngest1}, {kStandby, kIngest0}, {kStandby, kIngest1}};
  encode_for(8s);
  cut_off(kMain);
  start_publisher(standby_);
  encode_for(6s);
  EXPECT_EQ(standby_.acceptance_count, 1);
  EXPECT_EQ(get_rtp_step(find_takeover()), 1);
}

class PartitionTest : public StandbyTest, public testing::WithParamInterface<std::pair<HostId, HostId>> {};
INSTANTIATE_TEST_SUITE_P(Ingests, PartitionTest,
                         testing::Values(std::pair{kIngest0, kIngest1}, std::pair{kIngest1, kIngest0}));

TEST_P(PartitionTest, PublishersAtDifferentIngestsNeverBothAir) {
  encode_for(2s);
  cut_links_ = {{kMain, GetParam().first}, {kStandby, GetParam().second}};
  encode_for(8s);
  EXPECT_NE(is_standby(main_.verdict), is_standby(standby_.verdict));
  expect_whole_stream();
}

TEST_P(PartitionTest, APublisherThatReturnsToOneIngestLearnsOfItsReplacementAtTheOther) {
  encode_for(2s);
  cut_off(kMain);
  cut_links_.emplace_back(kStandby, GetParam().first);
  encode_for(2s);
  cut_links_ = {{kMain, GetParam().second}, {kStandby, GetParam().first}};
  encode_for(4s);
  EXPECT_TRUE(is_standby(main_.verdict));
  EXPECT_EQ(standby_.acceptance_count, 1);
  expect_whole_stream();
}

TEST_F(StandbyTest, AStandbyThatWasCutOffDoesNotTakeOver) {
  encode_for(2s);
  cut_off(kStandby);
  encode_for(3s);
  cut_links_.clear();
  encode_for(4s);
  EXPECT_EQ(standby_.acceptance_count, 0);
  expect_whole_stream();
}

TEST_F(StandbyTest, ATakeoverEndsItsEpochAtAnOverflowInTheHistory) {
  constexpr uint64_t kOverflowBegin = 440;
  constexpr uint64_t kOverflowEnd = 560;
  standby_.encoder.get_payload = [](uint64_t number) {
    return number < kOverflowBegin || number > kOverflowEnd ? std::optional(number) : std::nullopt;
  };
  encode_for(2s);
  main_.encoder.get_payload = [](uint64_t /*number*/) { return std::optional<uint64_t>(); };
  cut_off(kStandby);
  encode_for(800ms);
  std::array<uint8_t, sizeof kOverflowEnd> payload{};
  store_integer(payload.data(), kOverflowEnd);
  const Instant now = network_.get_time();
  ASSERT_TRUE(standby_.publisher &&
              standby_.publisher->add_input(now, {.arrival_time = now, .payload = payload, .follows_overflow = true}));
  cut_links_.clear();
  encode_for(4s);
  ASSERT_GT(releases_.size(), kOverflowBegin);
  EXPECT_EQ(releases_[kOverflowBegin - 1].payload, kOverflowBegin - 1);
  EXPECT_EQ(releases_[kOverflowBegin].payload, kOverflowEnd);
  EXPECT_EQ(find_takeover(), kOverflowBegin);
  EXPECT_EQ(gap_count_, 0);
}

TEST_F(StandbyTest, FindsTheCutWithinARunOfIdenticalPayloads) {
  main_.encoder.get_payload =
      standby_.encoder.get_payload = [](uint64_t number) { return number % 200 == 0 ? number : kNullPayload; };
  standby_.encoder.latency_packets = 1;
  encode_for(2500ms);
  cut_off(kMain);
  encode_for(2s);
  expect_whole_stream();
}

TEST_F(StandbyTest, LosesNothingIfTheStandbyGetsTheStreamMuchLater) {
  standby_.encoder.latency_packets = 40;
  encode_for(2s);
  cut_off(kMain);
  encode_for(2s);
  expect_whole_stream(220ms);
}

TEST_F(StandbyTest, LosesNothingIfTheStandbyGetsTheStreamMuchEarlier) {
  main_.encoder.latency_packets = 40;
  encode_for(2s);
  cut_off(kMain);
  encode_for(2s);
  expect_whole_stream(220ms);
}

TEST_F(StandbyTest, SuppliesADatagramThatOnlyTheActivePublisherHasLost) {
  main_.encoder.get_payload = [](uint64_t number) { return number == 500 ? std::nullopt : std::optional(number); };
  encode_for(4s);
  expect_whole_stream();
}

TEST_F(StandbyTest, PublishersWithEquallyLossyInputsAlternateEverMoreRarely) {
  main_.encoder.get_payload = [](uint64_t number) {
    return number % 1000 == 500 ? std::nullopt : std::optional(number);
  };
  standby_.encoder.get_payload = [](uint64_t number) {
    return number % 1000 == 999 ? std::nullopt : std::optional(number);
  };
  encode_for(120s);
  // Without damping there would be 24.
  EXPECT_LE(standby_.acceptance_count, 10);
  EXPECT_EQ(gap_count_, 0);
  EXPECT_EQ(std::ranges::adjacent_find(releases_, std::greater_equal{}, &Release::payload), releases_.end());
}

TEST_F(StandbyTest, DoesNotTakeOverWhileTheSharedEncoderPauses) {
  main_.encoder.get_payload = standby_.encoder.get_payload = [](uint64_t number) {
    return number >= 400 && number < 1400 ? std::nullopt : std::optional(number);
  };
  standby_.encoder.latency_packets = 4;
  encode_for(9s);
  EXPECT_EQ(standby_.acceptance_count, 0);
}

class ResumedEncoderTest : public testing::WithParamInterface<Duration>, public StandbyTest {};
INSTANTIATE_TEST_SUITE_P(Pauses, ResumedEncoderTest, testing::Values(1s, 2s, 3s, 10s));

TEST_P(ResumedEncoderTest, FillsADropoutOfTheActiveInputDirectlyAfterThePause) {
  const auto create_input = [](uint64_t resume_number) {
    return
        [=](uint64_t number) { return number < 400 || number >= resume_number ? std::optional(number) : std::nullopt; };
  };
  const uint64_t paused_count = GetParam() / kPacketInterval;
  standby_.encoder.get_payload = create_input(400 + paused_count);
  main_.encoder.get_payload = create_input(460 + paused_count);
  encode_for(GetParam() + 5s);
  network_.run_for(kDelay + 1s);
  EXPECT_EQ(releases_.size(), 1000);
  EXPECT_EQ(gap_count_, 0);
  EXPECT_TRUE(are_payloads_ascending());
}

TEST_F(StandbyTest, AStandbyWithoutInputLeavesTheFeedToAnInterruptedPublisher) {
  encode_for(2s);
  standby_.encoder.get_payload = [](uint64_t) { return std::nullopt; };
  encode_for(200ms);
  cut_off(kMain);
  encode_for(900ms);
  cut_links_.clear();
  encode_for(2s);
  EXPECT_EQ(standby_.acceptance_count, 0);
  expect_whole_stream();
}

class LateInputTest : public StandbyTest, public testing::WithParamInterface<Duration> {};
INSTANTIATE_TEST_SUITE_P(Lags, LateInputTest, testing::Values(600ms, 1200ms, 4s));

TEST_P(LateInputTest, ATakeoverRepeatsNoPayload) {
  standby_.encoder.latency_packets = GetParam() / kPacketInterval;
  encode_for(6s);
  cut_off(kMain);
  encode_for(7s);
  expect_whole_stream(GetParam() + 20ms);
}

TEST_P(LateInputTest, APauseOfTheSharedEncoderCausesNoTakeover) {
  main_.encoder.get_payload = standby_.encoder.get_payload = [](uint64_t number) {
    return number < 1200 ? std::optional(number) : std::nullopt;
  };
  standby_.encoder.latency_packets = GetParam() / kPacketInterval;
  encode_for(13s);
  EXPECT_EQ(standby_.acceptance_count, 0);
}

TEST_F(StandbyTest, RtpSequenceNumbersNeverStepBackAtALateRestartOfALoneStandby) {
  encode_for(2s);
  kill_publisher(main_);
  for (int restart_index = 0; restart_index < 3; ++restart_index) {
    encode_for(4015ms);
    kill_publisher(standby_);
    encode_for(3s);
    start_publisher(standby_);
    encode_for(5s);
    // Packets that the killed publisher had not sent are a gap.
    EXPECT_GE(static_cast<int16_t>(get_rtp_step(find_takeover())), 1);
    EXPECT_LE(get_rtp_step(find_takeover()), 20);
  }
}

TEST_F(StandbyTest, ARestartedPublisherWaitsForAStandbyWithLaterInput) {
  standby_.encoder.latency_packets = 900;
  encode_for(10s);
  kill_publisher(main_);
  encode_for(1s);
  start_publisher(main_);
  encode_for(7s);
  EXPECT_TRUE(is_standby(main_.verdict));
  expect_whole_stream(4520ms);
}

TEST_F(StandbyTest, ARestartedPublisherTakesOverIfTheLaterInputOfTheStandbyFails) {
  standby_.encoder.latency_packets = 4000;
  encode_for(25s);
  kill_publisher(main_);
  encode_for(1s);
  start_publisher(main_);
  standby_.encoder.get_payload = [](uint64_t) { return std::nullopt; };
  encode_for(4s);
  EXPECT_EQ(main_.verdict.decision, Decision::kAccepted);
}

TEST_F(StandbyTest, ARestartAfterTheExitOfTheStandbyWaitsForNoKeyframe) {
  encode_for(2s);
  standby_.publisher->close();
  kill_publisher(standby_);
  encode_for(2050ms);
  main_.publisher->finish(network_.get_time());
  network_.run_for(100ms);
  start_publisher(main_);
  encode_for(2s);
  expect_whole_stream(120ms);
}

// The active publisher sends its packets in batches, so its last checkpoint may be ahead of them.
class ReturningStandbyTest : public StandbyTest, public testing::WithParamInterface<Duration> {};
INSTANTIATE_TEST_SUITE_P(Phases, ReturningStandbyTest, testing::Values(0ms, 15ms, 30ms, 45ms));

TEST_P(ReturningStandbyTest, SuppliesWhatTheKilledPublisherHasAnnouncedAndNotSent) {
  encode_for(2s);
  cut_off(kStandby);
  encode_for(3s + GetParam());
  kill_publisher(main_);
  encode_for(100ms);
  cut_links_.clear();
  encode_for(3s);
  expect_whole_stream();
}

TEST_F(StandbyTest, AStandbyRecordsWhatAPublisherThatDiesInAnOutageDoesNot) {
  encode_for(2s);
  cut_links_ = {{kMain, kIngest0}, {kMain, kIngest1}, {kStandby, kIngest0}, {kStandby, kIngest1}};
  kill_publisher(main_);
  encode_for(10s);
  cut_links_.clear();
  encode_for(6s);
  for (uint64_t number = 400; number < 3600; ++number) ASSERT_TRUE(standby_.saved_payloads.contains(number)) << number;
  EXPECT_TRUE(are_payloads_ascending());
}

TEST_F(StandbyTest, AStandbyStopsRecordingOnceItHearsOfThePublisherAgain) {
  encode_for(2s);
  cut_off(kStandby);
  encode_for(4s);
  cut_links_.clear();
  encode_for(3s);
  const size_t saved_count = standby_.saved_payloads.size();
  encode_for(2s);
  EXPECT_EQ(standby_.saved_payloads.size(), saved_count);
  kill_publisher(main_);
  encode_for(2s);
  expect_whole_stream();
}

// An open bug: until both have had one payload, a later input looks like a failed one.
TEST_F(StandbyTest, AnEarlierInputCausesNoTakeoverAtTheStartOfTheEncoder) {
  main_.encoder.latency_packets = 240;
  encode_for(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(standby_.acceptance_count, 0), "acceptance_count");
}

TEST_F(StandbyTest, ATakeoverAtAKeyframeKeepsTheShortEpochOfAFinishedPublisher) {
  encode_for(2s);
  kill_publisher(main_);
  encode_for(1160ms);
  finish_publisher(standby_);
  encode_for(340ms);
  start_publisher(main_);
  encode_for(5s);
  const size_t index = find_takeover();
  EXPECT_EQ(releases_.at(index - 1).payload, 631);
  EXPECT_EQ(index, 632);
}

class LaterCopyTest : public testing::WithParamInterface<Duration>, public StandbyTest {
 protected:
  LaterCopyTest() {
    standby_.encoder.latency_packets = GetParam() / kPacketInterval;
    encode_for(6s);
  }
};
INSTANTIATE_TEST_SUITE_P(Lags, LaterCopyTest, testing::Values(150ms, 300ms, 1s, 4s));

TEST_P(LaterCopyTest, TakesOverFromAPublisherThatOnlySends) {
  network_.filter = [filter = network_.filter](SentDatagram& datagram) {
    return datagram.destination != make_test_address(kMain) && filter(datagram);
  };
  encode_for(std::max<Duration>(GetParam() + 400ms, 700ms));
  EXPECT_EQ(standby_.acceptance_count, 1);
  encode_for(4s);
  expect_whole_stream(GetParam() + 20ms);
}

TEST_P(LaterCopyTest, CausesNoTakeoverWhileBothInputsAreComplete) {
  encode_for(20s);
  EXPECT_EQ(standby_.acceptance_count, 0);
}

// The parameters are the packets of a pass, and how much later the standby gets them.
class LoopedCopyTest : public testing::WithParamInterface<std::tuple<uint64_t, Duration>>, public StandbyTest {
 protected:
  LoopedCopyTest() {
    main_.encoder.get_payload =
        standby_.encoder.get_payload = [](uint64_t number) { return number % std::get<0>(GetParam()); };
    (lag_ > 0s ? standby_ : main_).encoder.latency_packets = std::chrono::abs(lag_) / kPacketInterval;
    encode_for(13s);
  }

  const Duration lag_ = std::get<1>(GetParam());
};
INSTANTIATE_TEST_SUITE_P(Inputs, LoopedCopyTest,
                         testing::Combine(testing::Values(403, 607, 1000), testing::Values(-300ms, 0ms, 500ms, 900ms)));

TEST_P(LoopedCopyTest, TakesOverInTheSamePass) {
  kill_publisher(main_);
  encode_for(5s);
  expect_whole_stream(std::chrono::abs(lag_) + 20ms);
}

TEST_P(LoopedCopyTest, DoesNotTakeOverAtTheEndOfTheStream) {
  const uint64_t end = 13s / kPacketInterval;
  main_.encoder.get_payload =
      standby_.encoder.get_payload = [&, get_payload = main_.encoder.get_payload](uint64_t number) {
        return number < end ? get_payload(number) : std::nullopt;
      };
  encode_for(4s);
  EXPECT_EQ(standby_.acceptance_count, 0);
}

TEST_F(StandbyTest, KeepsALeadOfOverHalfOfALaterLoop) {
  main_.encoder.latency_packets = 1200ms / kPacketInterval;
  main_.encoder.get_payload = [](uint64_t number) { return number < 1000 ? number : 1000 + number % 403; };
  standby_.encoder.get_payload = [](uint64_t) { return std::nullopt; };
  encode_for(1500ms);
  standby_.encoder.get_payload = main_.encoder.get_payload;
  encode_for(12s);
  kill_publisher(main_);
  encode_for(12s);
  expect_whole_stream(1220ms);
}

TEST_F(StandbyTest, RepeatsNoPassOfALoopIfBothInputsLoseDatagrams) {
  const auto set_lossy_loop = [](PublisherHost& host, uint64_t loss_period) {
    host.encoder.get_payload = [&host, loss_period](uint64_t number) {
      host.ahead_headers.clear();  // Its keys are payloads, which recur in a loop.
      return number > 200 && number % loss_period == 0 ? std::nullopt : std::optional(number % 400);
    };
  };
  set_lossy_loop(main_, 173);
  set_lossy_loop(standby_, 131);
  standby_.encoder.latency_packets = 30ms / kPacketInterval;
  encode_for(14s);
  network_.run_for(kDelay + 3s);
  EXPECT_LE(releases_.size(), 2800);
  EXPECT_EQ(standby_.acceptance_count, 0);
}

class StandbyDropoutTest : public StandbyTest {
 protected:
  void start_dropout(Duration duration) {
    encode_for(4s);
    standby_.encoder.get_payload = [end = (4s + duration) / kPacketInterval](uint64_t number) {
      return std::cmp_less(number, end) ? std::nullopt : std::optional(number);
    };
  }
};

class StandbyPartitionTest : public StandbyDropoutTest, public testing::WithParamInterface<Duration> {};
INSTANTIATE_TEST_SUITE_P(Durations, StandbyPartitionTest, testing::Values(1500ms, 8s));

TEST_P(StandbyPartitionTest, CausesNoTakeoverIfTheInputFailsToo) {
  start_dropout(GetParam());
  cut_links_ = {{kStandby, kIngest0}, {kMain, kIngest1}, {kGateway, kIngest1}};
  encode_for(GetParam());
  cut_links_.clear();
  encode_for(3s);
  expect_whole_stream();
}

TEST_F(StandbyDropoutTest, CausesNoTakeoverInAShortInterruptionOfTheActivePublisher) {
  start_dropout(720ms);
  encode_for(300ms);
  cut_off(kMain);
  encode_for(490ms);
  cut_links_.clear();
  encode_for(3s);
  expect_whole_stream();
}

TEST_F(StandbyDropoutTest, ATakeoverKeepsThePacketsThatOnlyTheActivePublisherHad) {
  start_dropout(720ms);
  encode_for(300ms);
  kill_publisher(main_);
  encode_for(5s);
  EXPECT_GE(releases_.at(find_takeover() - 1).payload, 845);
}

// The parameter is the duration of a pause that begins 100 ms after the active publisher's failure.
class EncoderPauseTest : public StandbyTest, public testing::WithParamInterface<Duration> {
 protected:
  void kill_publisher_before_pause() {
    kill_publisher(main_);
    encode_for(100ms);
    network_.run_for(GetParam());
    encode_for(2s);
    network_.run_for(kDelay + 1s);
  }
};
INSTANTIATE_TEST_SUITE_P(Durations, EncoderPauseTest, testing::Values(1200ms, 3s, 10s));

TEST_P(EncoderPauseTest, TheStandbyAirsThePacketsBeforeThePause) {
  encode_for(4s);
  kill_publisher_before_pause();
  EXPECT_TRUE(are_payloads_ascending());
  EXPECT_EQ(releases_.size(), 1220);
}

TEST_P(EncoderPauseTest, TheStandbyRecordsThePacketsBeforeThePauseWithoutAGateway) {
  encode_for(4s);
  cut_links_ = {{kGateway, kIngest0}, {kGateway, kIngest1}};
  kill_publisher_before_pause();
  for (uint64_t number = 800; number < 1220; ++number) ASSERT_TRUE(standby_.saved_payloads.contains(number)) << number;
}

TEST_F(StandbyTest, CutsEarlierIfTheGatewayFailsWithThePublisher) {
  encode_for(4s);
  cut_links_ = {{kGateway, kEdge}};
  encode_for(250ms);
  kill_publisher(main_);
  cut_links_ = {{kGateway, kEdge}, {kGateway, kIngest0}, {kGateway, kIngest1}};
  encode_for(1s);
  EXPECT_TRUE(standby_.saved_payloads.contains(800));
}

TEST_F(StandbyTest, RecordsTheDowntimeOfAPublisherThatRestartsWithItsIngestsAndGateway) {
  encode_for(4s);
  kill_publisher(main_);
  cut_off(kStandby);
  encode_for(1s);
  restart_ingest(kIngest0);
  restart_ingest(kIngest1);
  restart_relay(kGateway);
  cut_links_.clear();
  start_publisher(main_);
  encode_for(3s);
  for (uint64_t number = 800; number < 1000; ++number) ASSERT_TRUE(standby_.saved_payloads.contains(number)) << number;
  // An open bug: no relay knows of the standby, so the ingests accept the restarted publisher.
  network_.run_for(kDelay + 1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(releases_.size(), 1600), "releases_");
}

TEST_F(StandbyTest, RecordsUntilItsLaterCopyHasPassedTheDowntimeOfARestartedPublisher) {
  standby_.encoder.latency_packets = 1s / kPacketInterval;
  encode_for(4s);
  kill_publisher(main_);
  cut_off(kStandby);
  encode_for(1s);
  restart_ingest(kIngest0);
  restart_ingest(kIngest1);
  restart_relay(kGateway);
  cut_links_.clear();
  start_publisher(main_);
  encode_for(5s);
  for (uint64_t number = 800; number < 1000; ++number) ASSERT_TRUE(standby_.saved_payloads.contains(number)) << number;
  EXPECT_FALSE(standby_.saved_payloads.contains(1500));
}

TEST_F(StandbyTest, RemembersTheLagOfItsCopyOverAnOutage) {
  standby_.encoder.latency_packets = 7s / kPacketInterval;
  encode_for(8s);
  cut_off(kStandby);
  encode_for(5s);
  cut_links_.clear();
  encode_for(4s);
  kill_publisher(main_);
  encode_for(10s);
  expect_whole_stream(7s + 20ms);
}

using ShortLagTest = LaterCopyTest;
INSTANTIATE_TEST_SUITE_P(Lags, ShortLagTest, testing::Values(150ms, 300ms, 1s));

TEST_P(ShortLagTest, FillsADropoutOfTheActiveInput) {
  main_.encoder.get_payload = [](uint64_t number) {
    return number < 1300 || number >= 1360 ? std::optional(number) : std::nullopt;
  };
  encode_for(6s);
  expect_whole_stream(GetParam() + 20ms);
}

class EarlyInputTest : public testing::WithParamInterface<Duration>, public StandbyTest {
 protected:
  // At the encoder's start, nothing would show the standby that the other publisher's input is only later.
  EarlyInputTest() {
    main_.encoder.latency_packets = GetParam() / kPacketInterval;
    cut_off(kStandby);
    encode_for(GetParam() + 1s);
    cut_links_.clear();
  }
};
INSTANTIATE_TEST_SUITE_P(Leads, EarlyInputTest, testing::Values(1200ms, 6s));

TEST_P(EarlyInputTest, ATakeoverReleasesTheLeadGradually) {
  encode_for(GetParam() + 2s);
  ASSERT_EQ(standby_.acceptance_count, 0);
  kill_publisher(main_);
  encode_for(8 * GetParam());
  expect_whole_stream(GetParam() + 20ms);
  for (size_t index = 0; index + 20 < releases_.size(); ++index)
    ASSERT_GE(releases_[index + 20].time - releases_[index].time, 14 * kPacketInterval) << index;
  EXPECT_FALSE(standby_.publisher->has_paced_input());
}

TEST_P(EarlyInputTest, TheLeadIsWrittenAheadWhileItWaits) {
  encode_for(GetParam() + 2s);
  kill_publisher(main_);
  encode_for(1s);
  ASSERT_TRUE(standby_.publisher->has_paced_input());
  ASSERT_FALSE(standby_.ahead_headers.empty());
  const uint64_t input_count = (2 * GetParam() + 4s) / kPacketInterval;
  EXPECT_EQ(standby_.ahead_headers.size(), input_count - 1 - *standby_.saved_payloads.rbegin());
}

TEST_P(EarlyInputTest, AClockStepChangesNoPacketThatIsWrittenAhead) {
  standby_.encoder.hold_packets = 40;
  standby_.encoder.writes_ahead = true;
  encode_for(GetParam() + 2s);
  kill_publisher(main_);
  encode_for(2s);
  const EpochId epoch = standby_.publisher->get_epoch();
  standby_.clock_step = 3s;
  encode_for(8 * GetParam());
  EXPECT_NE(standby_.publisher->get_epoch(), epoch);
  expect_whole_stream(GetParam() + 20ms);
}

TEST_P(EarlyInputTest, TheEndOfAPauseOfTheSharedEncoderCausesNoTakeover) {
  main_.encoder.get_payload = standby_.encoder.get_payload = [](uint64_t number) {
    return number < 3000 || number > 5000 ? std::optional(number) : std::nullopt;
  };
  encode_for(28s);
  EXPECT_EQ(standby_.acceptance_count, 0);
}

// The parameters are the delay and the lag of the standby's input.
class IngestRestartTest : public testing::WithParamInterface<std::pair<Duration, Duration>>, public StandbyTest {
 protected:
  IngestRestartTest() : StandbyTest({.delay = GetParam().first}) {
    standby_.encoder.latency_packets = GetParam().second / kPacketInterval;
    encode_for(6100ms);
  }
};
INSTANTIATE_TEST_SUITE_P(DelaysAndLags, IngestRestartTest,
                         testing::Values(std::pair{8s, 0s}, std::pair{8s, 500ms}, std::pair{4s, 4s}));

TEST_P(IngestRestartTest, ATakeoverContinuesFromTheLastCheckpoint) {
  kill_publisher(main_);
  restart_ingest(kIngest0);
  restart_ingest(kIngest1);
  encode_for(8s);
  expect_whole_stream(GetParam().second + 20ms);
  EXPECT_EQ(get_rtp_step(find_takeover()), 1);
}

TEST_P(IngestRestartTest, APublisherThatRedialsIsNotReplaced) {
  restart_ingest(kIngest0);
  restart_ingest(kIngest1);
  encode_for(6s);
  EXPECT_EQ(standby_.acceptance_count, 0);
}

class DistantMainTest : public StandbyTest {
 protected:
  DistantMainTest() : StandbyTest({.main_transit = 150ms}) {}
};

TEST_F(DistantMainTest, ATakeoverByANearerStandbyDelaysNoPacket) {
  encode_for(3s);
  cut_off(kMain);
  encode_for(2s);
  expect_whole_stream();
}

class SatelliteTest : public StandbyTest {
 protected:
  SatelliteTest() : StandbyTest({.delay = 8s, .main_transit = 280ms, .standby_transit = 280ms}) {}
};

TEST_F(SatelliteTest, AStandbyWithARoundTripAboveItsTimeoutTakesOver) {
  encode_for(5s);
  EXPECT_EQ(standby_.acceptance_count, 0);
  cut_off(kMain);
  encode_for(5s);
  expect_whole_stream();
}

TEST_F(StandbyTest, AStandbyReportsThePathsOnWhichIngestsAnswer) {
  cut_links_ = {{kStandby, kIngest1}};
  encode_for(3s);
  const std::vector<LinkStatus> links = standby_.publisher->get_status(network_.get_time()).links;
  EXPECT_EQ(links.at(0).paths.at(0).state, PathState::kHealthy);
  EXPECT_FALSE(links.at(1).is_healthy);
}

class BackupEncoderTest : public StandbyTest {
 protected:
  static constexpr uint64_t kBackupBase = 1'000'000;

  BackupEncoderTest() {
    standby_.encoder = {[](uint64_t number) { return kBackupBase + number; }, 70};
    encode_for(2s);
  }
  void expect_switch_at_next_keyframe() {
    encode_for(3s);
    network_.run_for(kDelay + 1s);
    const size_t index = find_takeover();
    EXPECT_EQ(releases_.at(index).payload, kBackupBase + 470);
    EXPECT_TRUE(releases_.at(index).header.is_keyframe);
    EXPECT_EQ(releases_.size() - index, 1000 - 470);
    // The last checkpoint is at most 100 ms old.
    EXPECT_GE(releases_.at(index - 1).payload, 380);
    EXPECT_EQ(gap_count_, 0);
  }
};

TEST_F(BackupEncoderTest, TakesOverAtAKeyframeWhenThePublisherFails) {
  cut_off(kMain);
  expect_switch_at_next_keyframe();
}

TEST_F(BackupEncoderTest, TakesOverAtAKeyframeWhenTheMainEncoderIsSilent) {
  main_.encoder.get_payload = [](uint64_t) { return std::nullopt; };
  expect_switch_at_next_keyframe();
  EXPECT_TRUE(is_standby(main_.verdict));
}

TEST_F(BackupEncoderTest, TakesOverAtAKeyframeWhenTheMainEncoderSendsStuffing) {
  main_.encoder = {.get_payload = [](uint64_t) { return kNullPayload; }, .is_content = false};
  expect_switch_at_next_keyframe();
  EXPECT_EQ(std::ranges::count(releases_, kNullPayload, &Release::payload), 0);
}

TEST_F(BackupEncoderTest, RecordsWhatAPublisherThatDiesInAnOutageDoesNot) {
  cut_off(kStandby);
  kill_publisher(main_);
  encode_for(10s);
  cut_links_.clear();
  encode_for(4s);
  for (uint64_t number = 400; number < 3200; ++number)
    ASSERT_TRUE(standby_.saved_payloads.contains(kBackupBase + number)) << number;
}

TEST_F(BackupEncoderTest, RecordsIfItStartsInAnOutage) {
  cut_off(kStandby);
  kill_publisher(main_);
  start_publisher(standby_);
  encode_for(5s);
  EXPECT_EQ(standby_.saved_payloads.size(), 1000);
}

TEST_F(BackupEncoderTest, RecordsItsHistoryIfItIsStoppedEarlyInAnOutage) {
  cut_off(kStandby);
  kill_publisher(main_);
  encode_for(1s);
  finish_publisher(standby_);
  EXPECT_EQ(standby_.saved_payloads.size(), 600);
}

TEST_F(BackupEncoderTest, RecordsNothingIfItIsStoppedBesideTheActivePublisher) {
  finish_publisher(standby_);
  EXPECT_TRUE(standby_.saved_payloads.empty());
}

TEST_F(BackupEncoderTest, WaitsForContentThatTheActivePublisherHolds) {
  main_.encoder.hold_packets = 200;
  encode_for(5s);
  EXPECT_EQ(standby_.acceptance_count, 0);
}

TEST_F(BackupEncoderTest, WaitsOutAnInterruptionOfAFifthOfTheDelay) {
  cut_off(kMain);
  encode_for(kDelay / 5);
  cut_links_.clear();
  encode_for(3s);
  EXPECT_EQ(standby_.acceptance_count, 0);
}

}  // namespace
}  // namespace feedrelay
