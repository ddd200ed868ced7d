// A standby at the start of a match, while the feed has no active publisher.
#include "tests/roles/venue_fixture.h"

namespace feedrelay {
namespace {

// The parameters are whether the standby has known the stopped publisher, and the duration of the outage.
class OutageWithoutActiveTest : public StandbyTest, public testing::WithParamInterface<std::tuple<bool, Duration>> {
 protected:
  OutageWithoutActiveTest() {
    const bool knows_predecessor = std::get<0>(GetParam());
    finish_publisher(main_);
    network_.run_for(200ms);
    kill_publisher(main_);
    if (!knows_predecessor) kill_publisher(standby_);
    network_.run_for(12s);
    if (!knows_predecessor) start_publisher(standby_);
    network_.run_for(2s);
  }
};
INSTANTIATE_TEST_SUITE_P(Outages, OutageWithoutActiveTest,
                         testing::Combine(testing::Bool(), testing::Values(1500ms, 8s)));

TEST_P(OutageWithoutActiveTest, TheStandbyRecordsAllInput) {
  const Duration duration = std::get<1>(GetParam());
  cut_off(kStandby);
  encode_for(duration);
  cut_links_.clear();
  encode_for(4s);
  EXPECT_EQ(standby_.acceptance_count, 1);
  EXPECT_EQ(standby_.saved_payloads.size(), (duration + 4s) / kPacketInterval);
  EXPECT_TRUE(are_payloads_ascending());
}

// The standby has waited for 4 s at ingests that know no publisher.
class IdleStandbyTest : public StandbyTest {
 protected:
  IdleStandbyTest() : StandbyTest({.has_standby = false, .main_transit = 30ms, .has_publications = true}) {
    kill_publisher(main_);
    for (const HostId ingest : {kIngest0, kIngest1}) restart_ingest(ingest);
    network_.run_for(8s);
    standby_.is_standby = true;
    start_publisher(standby_);
    network_.run_for(4s);
  }
};

TEST_F(IdleStandbyTest, RecordsOutsideTheFeedIfAPublisherStartsDuringTheOutage) {
  standby_.encoder.get_payload = [](uint64_t number) { return 1'000'000 + number; };
  cut_off(kStandby);
  start_publisher(main_);
  encode_for(3 * kDelay);
  ASSERT_FALSE(releases_.empty());
  const EpochRecord& record = standby_.publication->epochs.at(standby_.headers.at(1'000'000).epoch);
  EXPECT_EQ(record.role, EpochRole::kStandby);
  EXPECT_EQ(record.link, std::nullopt);
}

// The parameter is the time in milliseconds from the main publisher's start to the encoder's.
class StartingPublisherTest : public IdleStandbyTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(StartTimes, StartingPublisherTest, testing::Range(140, 340, 20));

TEST_P(StartingPublisherTest, OnlyOnePublisherIsAccepted) {
  main_.acceptance_count = 0;
  start_publisher(main_);
  network_.run_for(GetParam() * 1ms);
  encode_for(3s);
  EXPECT_EQ(main_.acceptance_count + standby_.acceptance_count, 1);
  network_.run_for(kDelay + 1s);
  EXPECT_EQ(gap_count_, 0);
  EXPECT_EQ(releases_.size(), 3s / kPacketInterval);
  EXPECT_TRUE(are_payloads_ascending());
}

}  // namespace
}  // namespace feedrelay
