// What an ingest knows of a real publisher after exits, cuts and restarts.
#include "tests/roles/venue_fixture.h"

namespace feedrelay {
namespace {

using enum PublisherState;

class PublisherActivityTest : public StandbyTest {
 protected:
  PublisherActivityTest() : StandbyTest({.has_standby = false}) {}

  PublisherState get_publisher_state() const { return get_ingest_status(kIngest0).publishers.at(0).state; }
  void exit_publisher(bool has_input_failed) {
    main_.publisher->finish(network_.get_time(), has_input_failed);
    while (network_.get_time() < main_.publisher->get_drain_time()) network_.run_for(20ms);
    main_.publisher->close();
    network_.run_for(2s);
  }
};

TEST_F(PublisherActivityTest, ARestartedIngestKnowsThatASilentEncoderHadStarted) {
  EXPECT_EQ(get_publisher_state(), kWaiting);
  encode_for(1s);
  EXPECT_EQ(get_publisher_state(), kSending);
  restart_ingest(kIngest0);
  network_.run_for(8s);
  EXPECT_EQ(get_publisher_state(), kEncoderSilent);
}

TEST_F(PublisherActivityTest, AnIngestThatHasMissedTheLastPacketsKnowsThatTheEncoderIsSilent) {
  cut_links_ = {{kGateway, kIngest1}};
  encode_for(2s);
  cut_links_.emplace_back(kMain, kIngest0);
  encode_for(1s);
  network_.run_for(4s);
  cut_links_.pop_back();
  network_.run_for(8s);
  EXPECT_EQ(get_publisher_state(), kEncoderSilent);
  EXPECT_TRUE(get_ingest_status(kIngest0).feeds.at(0).has_signal);
}

TEST_F(PublisherActivityTest, APublisherWithNothingToDrainWaitsForTheAcknowledgementOfItsEnd) {
  encode_for(1s);
  network_.run_for(5s);
  cut_off(kMain);
  main_.publisher->finish(network_.get_time());
  network_.run_for(300ms);
  EXPECT_GT(main_.publisher->get_drain_time(), network_.get_time());
  cut_links_.clear();
  network_.run_for(1s);
  EXPECT_LT(main_.publisher->get_drain_time(), network_.get_time());
  kill_publisher(main_);
  network_.run_for(5s);
  EXPECT_EQ(get_publisher_state(), kStopped);
  EXPECT_TRUE(std::ranges::all_of(get_ingest_status(kIngest0).links, &LinkStatus::is_healthy));
}

TEST_F(PublisherActivityTest, AnIngestLearnsOfASilenceThatItDidNotWitness) {
  encode_for(2s);
  cut_off(kMain);
  encode_for(1s);
  network_.run_for(1500ms);
  encode_for(1s);
  cut_links_.clear();
  encode_for(3s);
  const std::vector<AirSegment> segments = get_ingest_status(kIngest0).publishers.at(0).activity.segments;
  ASSERT_EQ(segments.size(), 2);
  EXPECT_EQ(segments[0].range.end, segments[1].range.begin);
  EXPECT_NEAR(to_seconds(segments[0].duration), 3, 0.05);
  EXPECT_NEAR(to_seconds(segments[1].first_timestamp - segments[0].first_timestamp), 4.5, 0.05);
  EXPECT_NEAR(to_seconds(segments[1].first_time - segments[0].first_time), 4.5, 0.05);
}

TEST_F(PublisherActivityTest, AnExitAfterAnInputErrorIsAnOutage) {
  encode_for(1s);
  exit_publisher(true);
  EXPECT_EQ(get_publisher_state(), kLost);
}

TEST_F(PublisherActivityTest, AnOrderlyExitEndsTheFeed) {
  encode_for(1s);
  exit_publisher(false);
  EXPECT_EQ(get_publisher_state(), kStopped);
}

TEST_F(PublisherActivityTest, AStandbyThatIsStoppedDuringItsClaimEndsTheFeed) {
  standby_.is_standby = true;
  start_publisher(standby_);
  encode_for(4s);
  finish_publisher(main_);
  encode_for(200ms);
  // A claim is pending for less than kPacketInterval.
  for (int count = 0; count < 20'000 && !standby_.publisher->has_pending_claim(); ++count) network_.run_for(100us);
  ASSERT_TRUE(standby_.publisher->has_pending_claim());
  standby_.publisher->announce_stop();
  while (standby_.publisher->has_pending_claim() || standby_.publisher->has_paced_input()) network_.run_for(20ms);
  finish_publisher(standby_);
  while (network_.get_time() < standby_.publisher->get_drain_time()) network_.run_for(20ms);
  standby_.publisher->close();
  expect_whole_stream();
  const std::vector<PublisherStatus> publishers = get_ingest_status(kIngest0).publishers;
  EXPECT_EQ(std::ranges::count(publishers, kStopped, &PublisherStatus::state), 2);
}

class UnairedEndTest : public StandbyTest {
 protected:
  UnairedEndTest() : StandbyTest({.has_standby = false}) {
    for (PublisherHost* host : {&main_, &standby_}) host->publication = std::make_shared<PublicationState>();
    standby_.is_standby = true;
    start_publisher(main_);
    encode_for(4s);
  }

  void start_standby() {
    start_publisher(standby_);
    encode_for(4s);
  }
  void disconnect_ingests() {
    cut_links_ = {{kMain, kIngest0}, {kMain, kIngest1}, {kStandby, kIngest0}, {kStandby, kIngest1}};
    encode_for(4s);
  }
  void expect_standby_input_offered() {
    const UnairedInput input = standby_.publication->unaired_input.value_or(UnairedInput{});
    EXPECT_TRUE(input.is_standby && !input.end_time);
    EXPECT_LT(network_.get_time() - input.last_packet_time.value_or(kLongAgo), 200ms);
  }
  std::vector<PublisherActivity> list_standbys() const {
    std::vector<PublisherActivity> standbys;
    for (const PublisherStatus& publisher : get_ingest_status(kIngest0).publishers) {
      if (publisher.state == kStandingBy) standbys.push_back(publisher.activity);
    }
    return standbys;
  }
  static bool is_end_offered(const PublisherHost& host) {
    const std::optional<UnairedInput>& input = host.publication->unaired_input;
    return input && input->end_time;
  }
};

TEST_F(UnairedEndTest, APublisherWhoseStandbyLeftBeforeTheOutageOffersItsEnd) {
  start_standby();
  kill_publisher(standby_);
  encode_for(10s);
  disconnect_ingests();
  finish_publisher(main_);
  EXPECT_TRUE(is_end_offered(main_));
}

// OfferedInputsTest shows that the standby's later input postpones the other's end.
TEST_F(UnairedEndTest, AStandbyThatLostTheIngestsFirstOffersItsInput) {
  start_standby();
  cut_off(kStandby);
  encode_for(2s);
  disconnect_ingests();
  finish_publisher(main_);
  expect_standby_input_offered();
  // If the standby reaches no archive either, the gateways learn from the ingests that it was lost with input.
  const PublisherActivity standby = list_standbys().at(0);
  EXPECT_FALSE(standby.end_time);
  EXPECT_LT(standby.heard_time.value() - standby.standby_input_time.value(), 200ms);
}

TEST_F(UnairedEndTest, TwoPublishersThatEndDuringTheOutageOfferAnEnd) {
  start_standby();
  EXPECT_FALSE(standby_.publication->unaired_input);
  disconnect_ingests();
  finish_publisher(main_);
  finish_publisher(standby_);
  encode_for(1s);
  EXPECT_TRUE(is_end_offered(main_) && is_end_offered(standby_));
}

TEST_F(UnairedEndTest, AStandbyThatStartsDuringTheOutagePreventsTheEndOfTheFeed) {
  disconnect_ingests();
  start_standby();
  finish_publisher(main_);
  encode_for(4s);
  expect_standby_input_offered();
}

TEST_F(UnairedEndTest, AStandbyWithoutInputDoesNotEndTheFeedOfADisconnectedPublisher) {
  cut_off(kMain);
  standby_.is_standby = true;
  start_publisher(standby_);
  network_.run_for(5s);
  finish_publisher(standby_);
  EXPECT_FALSE(is_end_offered(standby_));
}

TEST_F(UnairedEndTest, AStandbyOffersTheInputAfterABreakAsANewRun) {
  start_standby();
  disconnect_ingests();
  const UnairedInput first_input = standby_.publication->unaired_input.value();
  network_.run_for(20s);
  encode_for(4s);
  const UnairedInput second_input = standby_.publication->unaired_input.value();
  EXPECT_NE(second_input.run_id, first_input.run_id);
  EXPECT_GT(second_input.first_packet_time.value() - first_input.last_packet_time.value(), 19s);
}

TEST_F(UnairedEndTest, AStandbyWithoutInputReportsItsEndOnlyToTheIngests) {
  start_standby();
  network_.run_for(5s);
  finish_publisher(standby_);
  EXPECT_FALSE(is_end_offered(standby_));
  kill_publisher(standby_);
  kill_publisher(main_);
  start_publisher(standby_);
  network_.run_for(5s);
  finish_publisher(standby_);
  network_.run_for(200ms);
  // PublisherPairTest shows how the gateways decide whether it was the feed's last publisher.
  EXPECT_FALSE(is_end_offered(standby_));
  EXPECT_TRUE(list_standbys().back().end_time);
}

TEST_F(UnairedEndTest, AStandbyOffersNothingOnceTheActivePublisherIsHeardAgain) {
  start_standby();
  disconnect_ingests();
  cut_links_.clear();
  encode_for(4s);
  EXPECT_FALSE(main_.publication->unaired_input || standby_.publication->unaired_input);
}

TEST_F(UnairedEndTest, AStandbyWhoseInputEndedDuringTheOutageOffersItsLaterEnd) {
  start_standby();
  disconnect_ingests();
  kill_publisher(main_);
  encode_for(2s);
  network_.run_for(10s);
  cut_links_.clear();
  network_.run_for(10s);
  finish_publisher(standby_);
  EXPECT_TRUE(is_end_offered(standby_));
}

}  // namespace
}  // namespace feedrelay
