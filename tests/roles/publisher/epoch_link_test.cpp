// The links and roles that publishers record for the spool.
#include "tests/roles/venue_fixture.h"

namespace feedrelay {
namespace {

constexpr uint64_t kOtherBase = 1'000'000;

class PairedLinkTest : public StandbyTest {
 protected:
  explicit PairedLinkTest(bool has_standby = true)
      : StandbyTest({.has_standby = has_standby, .has_publications = true}) {}

  // Of the last epoch in which `host` has stamped `payload`.
  static const EpochRecord& get_record(const PublisherHost& host, uint64_t payload) {
    return host.publication->epochs.at(host.headers.at(payload).epoch);
  }
  static EpochLink get_current_link(const PublisherHost& host) {
    const EpochRecord& record = host.publication->epochs.at(host.publisher->get_epoch());
    EXPECT_EQ(record.role, EpochRole::kActive);
    return record.link.value();
  }
  // The link of `host` names the last change of the epoch as the subscriber has seen it.
  void expect_link_as_released(const PublisherHost& host, EpochJoin join) {
    network_.run_for(kDelay + 1s);
    const PacketHeader& first = releases_.at(find_takeover()).header;
    const PacketHeader& last = releases_.at(find_takeover() - 1).header;
    const EpochLink link = get_current_link(host);
    EXPECT_EQ(link.epoch, first.epoch);
    EXPECT_EQ(link.first_sequence, first.sequence);
    EXPECT_EQ(link.parent, (StreamPosition{last.epoch, last.sequence + 1}));
    EXPECT_EQ(link.join, join);
  }
  static void use_other_stream(PublisherHost& host) {
    host.encoder.get_payload = [](uint64_t number) { return kOtherBase + number; };
  }
};

TEST_F(PairedLinkTest, TheFirstEpochIsARoot) {
  main_.publication->spool_history = SpoolHistory{.spool_id = 7};
  encode_for(1s);
  const EpochLink link = get_current_link(main_);
  EXPECT_EQ(link.parent, std::nullopt);
  EXPECT_EQ(link.first_sequence, 0);
  EXPECT_EQ(link.term.number, 1);
  EXPECT_EQ(link.spool_id, 7);
}

TEST_F(PairedLinkTest, ATakeoverInTheSameStreamIsExact) {
  standby_.encoder.latency_packets = 60;
  encode_for(2s);
  kill_publisher(main_);
  encode_for(2s);
  expect_link_as_released(standby_, EpochJoin::kExact);
  EXPECT_EQ(get_current_link(standby_).term.number, 2);
  EXPECT_LE(std::chrono::abs(get_current_link(standby_).clock_offset - 300ms), 10ms);
}

TEST_F(PairedLinkTest, ATakeoverInALoopIsEstimated) {
  main_.encoder.get_payload = standby_.encoder.get_payload = [](uint64_t number) { return number % 1000; };
  encode_for(8s);
  kill_publisher(main_);
  encode_for(2s);
  expect_link_as_released(standby_, EpochJoin::kEstimated);
}

TEST_F(PairedLinkTest, ATakeoverByABackupEncoderStartsANewStream) {
  use_other_stream(standby_);
  encode_for(2s);
  kill_publisher(main_);
  encode_for(3s);
  expect_link_as_released(standby_, EpochJoin::kNewStream);
  EXPECT_LE(std::chrono::abs(get_current_link(standby_).clock_offset), 10ms);
}

TEST_F(PairedLinkTest, AStandbysRecordingHasOnlyARole) {
  encode_for(2s);
  cut_off(kStandby);
  encode_for(4s);
  const EpochRecord& record = get_record(standby_, 800);
  EXPECT_EQ(record.role, EpochRole::kStandby);
  EXPECT_TRUE(record.is_same_stream);
  EXPECT_EQ(record.link, std::nullopt);
}

TEST_F(PairedLinkTest, TheActivePublisherLearnsOfAStandbysRunUpToItsFirstRecording) {
  encode_for(6s);
  const StandbyRun first_run = standby_.publication->standby_run.value();
  const std::vector<StandbyRun>& reported = main_.publication->other_standby_runs;
  ASSERT_EQ(reported.size(), 1U);
  EXPECT_EQ(reported[0].id, first_run.id);
  EXPECT_GT(reported[0].unknown_start, standby_.publisher->get_timestamp(network_.get_time() - 5s));
  cut_off(kStandby);
  encode_for(4s);
  cut_links_.clear();
  encode_for(8s);
  EXPECT_LE(reported[0].unknown_start, standby_.headers.begin()->second.timestamp);
  EXPECT_GT(standby_.publication->standby_run->unknown_start, standby_.headers.rbegin()->second.timestamp);
  kill_publisher(main_);
  encode_for(2s);
  EXPECT_EQ(standby_.publication->standby_run->id, first_run.id);
  EXPECT_TRUE(standby_.publication->standby_run->has_ended);
}

// Only the small requests of the first standby arrive before it fails too.
TEST_F(PairedLinkTest, ATakeoverFromAnEpochWithoutAiredPacketsAlsoNamesThatEpochsParent) {
  encode_for(2s);
  const EpochId first_epoch = main_.publisher->get_epoch();
  const auto get_payload = main_.encoder.get_payload;
  cut_links_ = {{kGateway, kIngest0}, {kGateway, kIngest1}};
  main_.encoder.get_payload = [](uint64_t) { return std::nullopt; };
  while (standby_.acceptance_count == 0) encode_for(kPacketInterval);
  main_.encoder.get_payload = get_payload;
  encode_for(200ms);
  const EpochLink bypassed = get_current_link(standby_);
  kill_publisher(standby_);
  encode_for(3s);
  const EpochLink link = get_current_link(main_);
  EXPECT_EQ(link.parent, (StreamPosition{bypassed.epoch, 0}));
  EXPECT_EQ(link.grandparent.value().parent, bypassed.parent);
  EXPECT_EQ(link.grandparent->parent.epoch, first_epoch);
}

// The batch with the standby's last payloads stays in its history after all payloads that match a checkpoint.
TEST_F(PairedLinkTest, AStandbyWithALaterCopyDoesNotTakeOverAfterBothInputsHaveEnded) {
  standby_.encoder.latency_packets = 60;
  main_.encoder.hold_packets = 60;
  encode_for(3000ms);
  main_.encoder.get_payload = [](uint64_t) { return std::nullopt; };
  encode_for(5ms);
  standby_.encoder.get_payload = main_.encoder.get_payload;
  encode_for(8s);
  EXPECT_EQ(standby_.acceptance_count, 0U);
}

TEST_F(PairedLinkTest, AClockStepContinuesExactly) {
  encode_for(2s);
  main_.clock_step = 500ms;
  encode_for(2s);
  expect_link_as_released(main_, EpochJoin::kExact);
  EXPECT_EQ(get_current_link(main_).clock_offset, 500ms);
}

TEST_F(PairedLinkTest, ATakeoverRecordsTheEncoderSwitchesOfItsHistory) {
  standby_.encoder.switch_numbers = {100, 420, 700};
  encode_for(2s);
  kill_publisher(main_);
  encode_for(2s);
  const auto get_range = [&](uint64_t payload) {
    const Sequence sequence = standby_.headers.at(payload).sequence;
    return SequenceRange{sequence, sequence + 1};
  };
  EXPECT_EQ(get_record(standby_, 420).encoder_switch_sequences, (RangeSet{get_range(420), get_range(700)}));
}

class HandoverLinkTest : public PairedLinkTest {
 protected:
  HandoverLinkTest() : PairedLinkTest(false) {}

  PublisherHost& spare_ = standby_;
};

TEST_F(HandoverLinkTest, ALaterCopyJoinsExactly) {
  spare_.encoder.latency_packets = 120;
  encode_for(4s);
  kill_publisher(main_);
  start_publisher(spare_);
  encode_for(3s);
  expect_link_as_released(spare_, EpochJoin::kExact);
  EXPECT_LE(std::chrono::abs(get_current_link(spare_).clock_offset - 600ms), 10ms);
}

TEST_F(HandoverLinkTest, ARestartAfterALongBreakStartsANewStream) {
  encode_for(2s);
  finish_publisher(main_);
  encode_for(40s);
  start_publisher(spare_);
  encode_for(2s);
  expect_link_as_released(spare_, EpochJoin::kNewStream);
}

TEST_F(HandoverLinkTest, TheSpoolNamesTheParentIfAllRelaysHaveRestarted) {
  encode_for(2s);
  const PacketHeader last = main_.headers.at(399);
  kill_publisher(main_);
  for (const HostId id : {kIngest0, kIngest1, kGateway}) restart_relay(id);
  encode_for(1s);
  main_.publication = std::make_shared<PublicationState>();
  main_.publication->spool_history = {.last_position = StreamPosition{last.epoch, last.sequence + 1},
                                      .last_timestamp = last.timestamp};
  start_publisher(main_);
  encode_for(4s);
  EXPECT_EQ(get_current_link(main_).parent, (StreamPosition{last.epoch, last.sequence + 1}));
  EXPECT_EQ(get_current_link(main_).join, EpochJoin::kEstimated);
}

TEST_F(HandoverLinkTest, ALowerBoundInTheSpoolEndsNoEpoch) {
  encode_for(2s);
  const PacketHeader first = main_.headers.at(0);
  kill_publisher(main_);
  for (const HostId id : {kIngest0, kIngest1, kGateway}) restart_relay(id);
  encode_for(1s);
  main_.publication = std::make_shared<PublicationState>();
  main_.publication->spool_history = {.last_position = StreamPosition{first.epoch, first.sequence + 1},
                                      .last_timestamp = first.timestamp - 1h,
                                      .is_lower_bound = true};
  start_publisher(main_);
  encode_for(4s);
  EXPECT_FALSE(get_current_link(main_).parent);
  EXPECT_EQ(get_current_link(main_).join, EpochJoin::kEstimated);
}

TEST_F(HandoverLinkTest, InputIsPendingUntilAnIngestRefusesIt) {
  cut_off(kStandby);
  start_publisher(spare_);
  encode_for(2s);
  EXPECT_EQ(get_record(spare_, 200).role, EpochRole::kPending);
  cut_links_.clear();
  encode_for(3s);
  EXPECT_EQ(get_record(spare_, 200).role, EpochRole::kRefused);
  EXPECT_EQ(get_record(spare_, 200).link, std::nullopt);
}

// Neither can tell the partition from the other's failure. The terms decide which one replay follows.
TEST_F(HandoverLinkTest, BothPublishersOfAPartitionRecordLinksWithTheWinnersTermHigher) {
  encode_for(2s);
  const EpochLink first = get_current_link(main_);
  cut_links_ = {{kMain, kIngest1}, {kStandby, kIngest0}, {kGateway, kIngest0}};
  start_publisher(spare_);
  encode_for(4s);
  EXPECT_EQ(main_.verdict.decision, Decision::kAccepted);
  const EpochLink second = get_current_link(spare_);
  EXPECT_EQ(second.parent.value().epoch, first.epoch);
  EXPECT_TRUE(second.term.outranks(first.term));
  cut_links_.clear();
  encode_for(6s);
  EXPECT_EQ(main_.verdict.reason, "feed_in_use");
}

}  // namespace
}  // namespace feedrelay
