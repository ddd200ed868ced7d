// Which of two publishers airs, how one follows the other, and when a refusal ends a publisher.
#include "tests/roles/venue_fixture.h"

namespace feedrelay {
namespace {

// Neither publisher is started as a standby.
class SuccessionTest : public StandbyTest {
 protected:
  explicit SuccessionTest(Duration delay = kDelay) : StandbyTest({.has_standby = false, .delay = delay}) {}

  static void remove_feed(NetworkConfig& config) { config.feeds.clear(); }

  PublisherHost& spare_ = standby_;
};

TEST_F(SuccessionTest, TheLaterPublisherStaysAloneAfterAPartition) {
  encode_for(2s);
  cut_links_ = {{kMain, kIngest1}, {kStandby, kIngest0}, {kGateway, kIngest0}};
  encode_for(7s);
  start_publisher(spare_);
  encode_for(4s);
  cut_links_.clear();
  encode_for(8s);
  EXPECT_EQ(main_.verdict.reason, "feed_in_use");
  EXPECT_EQ(spare_.verdict.decision, Decision::kAccepted);
  EXPECT_TRUE(are_payloads_ascending());
}

TEST_F(SuccessionTest, ARivalAtAnotherIngestIsRefused) {
  cut_links_ = {{kMain, kIngest1}, {kStandby, kIngest0}};
  encode_for(2s);
  start_publisher(spare_);
  encode_for(4s);
  EXPECT_EQ(spare_.acceptance_count, 0);
  EXPECT_EQ(spare_.verdict.reason, "feed_in_use");
  expect_whole_stream();
}

class StoppingPublisherTest : public SuccessionTest {
 protected:
  void replace_stopping_publisher() {
    encode_for(2s);
    main_.publisher->announce_stop();
    start_publisher(spare_);
    encode_for(8s);
    EXPECT_EQ(spare_.verdict.decision, Decision::kQueued);
    finish_publisher(main_);
    encode_for(2s);
    EXPECT_EQ(spare_.verdict.decision, Decision::kAccepted);
  }
};

TEST_F(StoppingPublisherTest, ASuccessorWaits) {
  replace_stopping_publisher();
  expect_whole_stream();
}

TEST_F(StoppingPublisherTest, ASuccessorAtAnotherIngestWaits) {
  cut_links_ = {{kMain, kIngest1}, {kStandby, kIngest0}};
  replace_stopping_publisher();
  expect_whole_stream();
}

TEST_F(SuccessionTest, ANewcomerAtARestartedIngestDoesNotDisplaceThePublisher) {
  encode_for(2s);
  cut_links_ = {{kMain, kIngest1}, {kStandby, kIngest0}, {kGateway, kIngest1}};
  restart_ingest(kIngest1);
  start_publisher(spare_);
  encode_for(2s);
  cut_links_.clear();
  encode_for(4s);
  EXPECT_EQ(main_.verdict.decision, Decision::kAccepted);
  EXPECT_EQ(spare_.verdict.reason, "feed_in_use");
  expect_whole_stream();
}

TEST_F(SuccessionTest, AReplacedPublisherThatOutlivesItsSuccessorStartsAnEpoch) {
  encode_for(2s);
  const EpochId first_epoch = main_.publisher->get_epoch();
  cut_off(kMain);
  encode_for(1s);
  start_publisher(spare_);
  encode_for(4s);
  kill_publisher(spare_);
  encode_for(1s);
  cut_links_.clear();
  encode_for(6s);
  EXPECT_EQ(releases_.back().header.epoch, main_.publisher->get_epoch());
  EXPECT_NE(releases_.back().header.epoch, first_epoch);
  EXPECT_EQ(get_rtp_step(find_takeover()), 1);
  EXPECT_TRUE(are_payloads_ascending());
  EXPECT_EQ(gap_count_, 0);
}

TEST_F(SuccessionTest, RtpSequenceNumbersContinueIfNoIngestAnswersAtTheRestart) {
  encode_for(2s);
  cut_off(kMain);
  start_publisher(main_);
  encode_for(1s);
  cut_links_.clear();
  encode_for(4s);
  EXPECT_EQ(get_rtp_step(find_takeover()), 1);
  EXPECT_EQ(releases_.at(find_takeover()).payload, 400);
  EXPECT_TRUE(are_payloads_ascending());
}

TEST_F(SuccessionTest, AFinishedPublisherRepairsItsLastPacketsBesideItsSuccessor) {
  encode_for(2s);
  cut_off(kMain);
  encode_for(400ms);
  finish_publisher(main_);
  start_publisher(spare_);
  encode_for(50ms);
  cut_links_.clear();
  encode_for(3s);
  EXPECT_EQ(main_.verdict.decision, Decision::kAccepted);
  expect_whole_stream();
  EXPECT_EQ(get_rtp_step(find_takeover()), 1);
}

TEST_F(SuccessionTest, AClockStepLosesNoHeldPacket) {
  main_.encoder.hold_packets = 50;
  encode_for(2100ms);
  main_.clock_step = 500ms;
  encode_for(1900ms);
  expect_whole_stream();
  EXPECT_EQ(releases_.at(find_takeover()).payload, 400);
}

TEST_F(SuccessionTest, AnIngestThatMissedAReloadDoesNotEndThePublisherWhenTheOtherFails) {
  reload_ingest(kIngest0, remove_feed);
  encode_for(3s);
  cut_links_ = {{kMain, kIngest1}};
  restart_ingest(kIngest1);
  encode_for(5s);
  cut_links_.clear();
  encode_for(2s);
  EXPECT_EQ(main_.verdict.decision, Decision::kAccepted);
}

TEST_F(SuccessionTest, TheAcceptanceOfAnUnreachableIngestDoesNotOutlastARefusal) {
  encode_for(1s);
  cut_links_ = {{kMain, kIngest1}};
  reload_ingest(kIngest0, remove_feed);
  encode_for(1s);
  EXPECT_EQ(main_.verdict.decision, Decision::kAccepted);
  encode_for(1s);
  EXPECT_EQ(main_.verdict.reason, "unknown_feed");
}

TEST_F(SuccessionTest, NewParametersCloseNoConnection) {
  reload_ingest(kIngest0, remove_feed);
  encode_for(2s);
  reload_ingest(kIngest1, [](NetworkConfig& config) { config.feeds.front().bitrate = DataRate::from_mbps(2); });
  const auto is_disconnected = [&] {
    return main_.publisher->get_status(network_.get_time()).links.at(1).paths.empty();
  };
  EXPECT_FALSE(network_.run_until(is_disconnected, 1s));
  EXPECT_EQ(main_.publisher->get_bitrate(), DataRate::from_mbps(2));
  EXPECT_EQ(main_.verdict.decision, Decision::kAccepted);
}

// 20 MB, which is more than the burst, at the declared bitrate.
TEST_F(SuccessionTest, InputThatWaitedDuringAStallIsWithinTheRateLimit) {
  constexpr int kPacketCount = 16'000;
  constexpr Duration kInterval = 10ms;
  network_.run_for(kPacketCount * kInterval);
  const Instant now = network_.get_time();
  const Buffer payload(1250);
  for (int index = kPacketCount; index > 0; --index)
    ASSERT_TRUE(main_.publisher->add_input(now, {now - index * kInterval, payload})) << index;
}

class LongDelayTest : public SuccessionTest {
 protected:
  LongDelayTest() : SuccessionTest(30s) {}
};

TEST_F(LongDelayTest, KeepsThePacketsOfAnInterruptionBeforeTheAcceptance) {
  cut_off(kMain);
  start_publisher(main_);
  encode_for(5900ms);
  cut_links_.clear();
  encode_for(2s);
  expect_whole_stream();
}

class ReturnTest : public StandbyTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IngestRestarts, ReturnTest, testing::Bool());

TEST_P(ReturnTest, APublisherWithAnOldTermBecomesTheStandby) {
  encode_for(2s);
  for (PublisherHost* host : {&main_, &standby_}) {
    kill_publisher(*host);
    encode_for(2s);
    start_publisher(*host);
    encode_for(2s);
  }
  cut_off(kMain);
  encode_for(2s);
  kill_publisher(standby_);
  if (GetParam()) {
    restart_ingest(kIngest0);
    restart_ingest(kIngest1);
  }
  encode_for(12s);
  start_publisher(standby_);
  encode_for(5s);
  cut_links_.clear();
  encode_for(6s);
  EXPECT_TRUE(is_standby(main_.verdict));
  EXPECT_EQ(standby_.verdict.decision, Decision::kAccepted);
  EXPECT_TRUE(are_payloads_ascending());
}

TEST_F(StandbyTest, APublisherThatRestartsWithoutAnUplinkTakesOverWithoutAHole) {
  encode_for(2s);
  kill_publisher(main_);
  encode_for(3s);
  kill_publisher(standby_);
  cut_off(kMain);
  start_publisher(main_);
  encode_for(1s);
  cut_links_.clear();
  encode_for(6s);
  const auto is_skip = [](const Release& left, const Release& right) { return right.payload != left.payload + 1; };
  const auto first = releases_.begin() + static_cast<ptrdiff_t>(find_takeover());
  EXPECT_EQ(first->payload, 1000);
  EXPECT_EQ(std::adjacent_find(first, releases_.end(), is_skip), releases_.end());
}

}  // namespace
}  // namespace feedrelay
