// A publisher of a feed with a standby restarts together with both ingests.
#include <gtest/gtest-spi.h>

#include "tests/roles/venue_fixture.h"

namespace feedrelay {
namespace {

// The parameters are the delay and the downtime.
class JointRestartTest : public testing::WithParamInterface<std::pair<Duration, Duration>>, public StandbyTest {
 protected:
  JointRestartTest() : StandbyTest({.delay = GetParam().first}) { encode_for(3100ms); }

  void swap_roles() {
    kill_publisher(main_);
    encode_for(1s);
    start_publisher(main_);
    encode_for(2s);
  }
  void restart_with_ingests(PublisherHost& publisher) {
    kill_publisher(publisher);
    for (const HostId peer : {kMain, kStandby, kGateway})
      cut_links_.insert(cut_links_.end(), {{peer, kIngest0}, {peer, kIngest1}});
    encode_for(GetParam().second);
    cut_links_.clear();
    restart_ingest(kIngest0);
    restart_ingest(kIngest1);
    if (restarts_gateway_) restart_relay(kGateway);
    publisher.acceptance_count = 0;
    start_publisher(publisher);
    if (restarts_standby_) start_publisher(standby_);
    encode_for(4s);
  }

  bool restarts_gateway_ = false;
  bool restarts_standby_ = false;
};

class ActiveRestartTest : public JointRestartTest {};
INSTANTIATE_TEST_SUITE_P(DelaysAndDowntimes, ActiveRestartTest,
                         testing::Values(std::pair{kDelay, 30ms}, std::pair{kDelay, 500ms}, std::pair{kDelay, 1s},
                                         std::pair{8s, 30ms}, std::pair{8s, 4s}));

TEST_P(ActiveRestartTest, TheRunningStandbyTakesOver) {
  restart_with_ingests(main_);
  EXPECT_EQ(main_.acceptance_count, 0);
  expect_whole_stream();
}

TEST_P(ActiveRestartTest, TheRunningStandbyPrecedesARestartedStandby) {
  swap_roles();
  restart_with_ingests(standby_);
  EXPECT_EQ(standby_.acceptance_count, 0);
  expect_whole_stream();
}

TEST_P(ActiveRestartTest, TheRestartedPublisherTakesOverIfTheStandbyHasDied) {
  kill_publisher(standby_);
  restart_with_ingests(main_);
  network_.run_for(GetParam().first);
  EXPECT_EQ(main_.acceptance_count, 1);
  EXPECT_EQ(releases_.at(find_takeover()).payload, (3100ms + GetParam().second) / kPacketInterval);
}

TEST_P(ActiveRestartTest, TheRestartedPublisherAirsAllItsInputIfItsSuccessorHasDied) {
  swap_roles();
  kill_publisher(standby_);
  restart_with_ingests(main_);
  network_.run_for(GetParam().first);
  EXPECT_EQ(releases_.at(find_takeover()).payload, (6100ms + GetParam().second) / kPacketInterval);
  EXPECT_TRUE(are_payloads_ascending());
}

TEST_P(ActiveRestartTest, ARestartedStandbyDoesNotDiscardTheRestartedPublishersInput) {
  kill_publisher(standby_);
  restarts_standby_ = true;
  main_.saved_payloads.clear();
  restart_with_ingests(main_);
  main_.saved_payloads.merge(standby_.saved_payloads);
  EXPECT_EQ(main_.saved_payloads.size(), 4s / kPacketInterval);
  network_.run_for(GetParam().first);
  EXPECT_TRUE(are_payloads_ascending());
}

// The redial and the standby's observation time exceed the rest of the delay.
class LongDowntimeTest : public JointRestartTest {};
INSTANTIATE_TEST_SUITE_P(DelaysAndDowntimes, LongDowntimeTest,
                         testing::Values(std::pair{300ms, 30ms}, std::pair{300ms, 1s}, std::pair{1s, 1s},
                                         std::pair{kDelay, 1500ms}, std::pair{kDelay, 2200ms},
                                         std::pair{kDelay, 3500ms}));

TEST_P(LongDowntimeTest, TheRunningStandbyTakesOverAndSavesTheDowntime) {
  restart_with_ingests(main_);
  EXPECT_EQ(main_.acceptance_count, 0);
  EXPECT_TRUE(are_payloads_ascending());
  standby_.saved_payloads.merge(main_.saved_payloads);
  EXPECT_EQ(standby_.saved_payloads.size(), *standby_.saved_payloads.rbegin() + 1);
}

TEST_P(LongDowntimeTest, TheRestartedPublisherSavesAllItsInputIfTheStandbyHasDied) {
  kill_publisher(standby_);
  main_.saved_payloads.clear();
  restart_with_ingests(main_);
  EXPECT_EQ(main_.saved_payloads.size(), 4s / kPacketInterval);
  EXPECT_TRUE(are_payloads_ascending());
}

class DowntimeWithinDelayTest : public JointRestartTest {};
INSTANTIATE_TEST_SUITE_P(DelaysAndDowntimes, DowntimeWithinDelayTest,
                         testing::Values(std::pair{kDelay, 1900ms}, std::pair{kDelay, 2100ms}));

TEST_P(DowntimeWithinDelayTest, ARunningPublisherMissesNoSlot) {
  restart_with_ingests(standby_);
  expect_whole_stream();
}

// An open bug: the standby first gives the active publisher the time to redial.
TEST_P(DowntimeWithinDelayTest, ATakeoverMissesNoSlot) {
  restart_with_ingests(main_);
  network_.run_for(kDelay + 1s);
  EXPECT_EQ(releases_.size() + gap_packet_count_, (7100ms + GetParam().second) / kPacketInterval);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(gap_packet_count_, 0), "gap_packet_count_");
}

class StandbyRestartTest : public JointRestartTest {};
INSTANTIATE_TEST_SUITE_P(DelaysAndDowntimes, StandbyRestartTest,
                         testing::Values(std::pair{300ms, 30ms}, std::pair{300ms, 150ms}, std::pair{300ms, 400ms},
                                         std::pair{kDelay, 30ms}, std::pair{kDelay, 1s}));

TEST_P(StandbyRestartTest, TheActivePublisherKeepsTheFeed) {
  swap_roles();
  restart_with_ingests(main_);
  EXPECT_EQ(main_.acceptance_count, 0);
  EXPECT_TRUE(are_payloads_ascending());
  if (GetParam().first == kDelay) expect_whole_stream();
}

// No view is restored, so the ingests accept the restarted publisher.
class GatewayRestartTest : public JointRestartTest {
 protected:
  GatewayRestartTest() { restarts_gateway_ = true; }
};
INSTANTIATE_TEST_SUITE_P(DelaysAndDowntimes, GatewayRestartTest,
                         testing::Values(std::pair{300ms, 0ms}, std::pair{300ms, 50ms}, std::pair{400ms, 0ms},
                                         std::pair{600ms, 50ms}, std::pair{kDelay, 50ms}));

TEST_P(GatewayRestartTest, NoPayloadIsReleasedTwice) {
  swap_roles();
  restart_with_ingests(main_);
  EXPECT_TRUE(are_payloads_ascending());
}

}  // namespace
}  // namespace feedrelay
