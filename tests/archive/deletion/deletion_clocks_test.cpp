// A deletion outlives its command. A wrong clock may make it withhold later packets, and never erase them.
#include <gtest/gtest-spi.h>

#include "tests/archive/test_deletion.h"
#include "tests/archive/test_publisher.h"

namespace feedrelay {
namespace {

constexpr const char* kFeed = TestCluster::kFeed;

class DeletionClocks : public testing::Test {
 protected:
  void set_archive_clock(size_t index, Duration clock_error) {
    cluster_.kill_archive(index);
    cluster_.archives[index].clock_error = clock_error;
    cluster_.start_archive(index);
    cluster_.run_for(3s);
  }
  void publish(uint64_t count) {
    for (uint64_t index = 0; index < count; ++index) {
      publisher_.publish({0, index});
      cluster_.run_for(10ms);
    }
  }
  // Returns the first timestamp of its 400 packets.
  WallTime record_offline() {
    publisher_.is_accepted = publisher_.has_live_path = publisher_.has_bulk_path = false;
    publisher_.start();
    const WallTime start_time = publisher_.get_time();
    publish(400);
    cluster_.run_for(1s);
    publisher_.kill();
    return start_time;
  }
  std::string save_and_replay() {
    publisher_.clock_error = 0s;
    publisher_.has_bulk_path = true;
    publisher_.start();
    cluster_.run_for(5s);
    publisher_.stop();
    return replay_payloads(cluster_).format_runs();
  }

  // The archives withhold the others of the spool, until the resumed deletion erases them.
  void expect_remaining_payloads(const std::string& runs) {
    EXPECT_EQ(save_and_replay(), runs);
    const uint64_t withheld_count = count_withheld_packets(cluster_);
    const uint64_t stored_count = cluster_.count_stored_packets(0);
    EXPECT_GT(withheld_count, 0U);
    EXPECT_TRUE(resume_deletions(cluster_).open_problems.empty());
    EXPECT_EQ(cluster_.count_stored_packets(0), stored_count - withheld_count);
    EXPECT_EQ(replay_payloads(cluster_).format_runs(), runs);
  }

  TestCluster cluster_;
  TestPublisher publisher_{cluster_, 110};
};

TEST_F(DeletionClocks, AnArchiveWithAWrongClockDoesNotSpareASpool) {
  for (const Duration clock_error : {120s, -120s}) {
    set_archive_clock(2, clock_error);
    record_offline();
    ASSERT_FALSE(cluster_.delete_packets({kFeed}).error);
    expect_remaining_payloads("");
  }
}

TEST_F(DeletionClocks, AnArchiveWhoseClockWasAheadErasesNoLaterPacket) {
  set_archive_clock(0, 300s);
  ASSERT_FALSE(cluster_.delete_packets({kFeed}).error);
  set_archive_clock(0, 0s);
  for (const size_t index : {1U, 2U}) cluster_.archives[index].is_cut_off = true;
  publisher_.start();
  publish(400);
  for (const size_t index : {1U, 2U}) cluster_.archives[index].is_cut_off = false;
  publisher_.stop();
  EXPECT_EQ(replay_payloads(cluster_).format_runs(), "0-399");
}

TEST_F(DeletionClocks, ALaterSpoolWhoseClockWasBehindIsKept) {
  ASSERT_FALSE(cluster_.delete_packets({kFeed}).error);
  publisher_.clock_error = -300s;
  record_offline();
  EXPECT_EQ(save_and_replay(), "0-399");
}

// Its files equal those of ADeletionOfAllAppliesToASpoolAfterAReboot, so the operator decides.
TEST_F(DeletionClocks, ALaterSpoolWhoseClockWasBehindIsWithheldAfterARebootUntilItsRelease) {
  ASSERT_FALSE(cluster_.delete_packets({kFeed}).error);
  publisher_.clock_error = -300s;
  record_offline();
  const EpochId epoch = publisher_.epoch;
  ++publisher_.boot_id;
  EXPECT_EQ(save_and_replay(), "");
  cluster_.run_for(4s);
  EXPECT_TRUE(has_alarm(cluster_.get_status(0).alarms, "deletion_pending"));
  release_holds(cluster_, epoch);
  EXPECT_EQ(replay_payloads(cluster_).format_runs(), "0-399");
  EXPECT_FALSE(has_alarm(cluster_.get_status(0).alarms, "deletion_pending"));
}

// Known issues: journal/bugs/deletion-trusts-timestamps-of-late-spool.md.
TEST_F(DeletionClocks, AResumptionKeepsALaterSpoolWhoseClockWasBehindBeforeAReboot) {
  const WallTime end_time = publisher_.get_time();
  ASSERT_FALSE(cluster_.delete_packets({kFeed, end_time - 10min, end_time}).error);
  publisher_.clock_error = -300s;
  record_offline();
  ++publisher_.boot_id;
  save_and_replay();
  resume_deletions(cluster_);
  const std::string runs = replay_payloads(cluster_).format_runs();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(runs, "0-399"), "runs");
}

TEST_F(DeletionClocks, ARangeAppliesToASpoolWhoseClockWasBehindBeforeAReboot) {
  publisher_.clock_error = -300s;
  const WallTime start_time = record_offline() + 300s;
  ASSERT_FALSE(cluster_.delete_packets({kFeed, start_time - 1s, start_time + 5s}).error);
  ++publisher_.boot_id;
  const std::string runs = save_and_replay();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(runs, ""), "runs");
}

TEST_F(DeletionClocks, ARangeWithBothTimesAppliesToASpoolAfterAReboot) {
  const WallTime start_time = record_offline();
  ASSERT_FALSE(cluster_.delete_packets({kFeed, start_time + 1s, start_time + 3s}).error);
  ++publisher_.boot_id;
  expect_remaining_payloads("0-99 300-399");
}

// No archive has had an offer of the epoch.
TEST_F(DeletionClocks, ADeletionOfAllAppliesToTheSpoolOfAKnownEpochAfterAReboot) {
  publisher_.has_bulk_path = false;
  publisher_.start();
  publish(100);
  publisher_.is_accepted = publisher_.has_live_path = false;
  publish(300);
  cluster_.run_for(1s);
  publisher_.kill();
  ASSERT_FALSE(cluster_.delete_packets({kFeed}).error);
  ++publisher_.boot_id;
  expect_remaining_payloads("");
}

TEST_F(DeletionClocks, AKnownEpochWhoseClockWasBehindLosesNoLaterPacketAfterAReboot) {
  publisher_.clock_error = -8s;
  publisher_.has_bulk_path = false;
  publisher_.start();
  publish(100);
  publisher_.is_accepted = publisher_.has_live_path = false;
  cluster_.run_for(1s);
  const DeletionResult deletion = cluster_.delete_packets({kFeed});
  EXPECT_TRUE(!deletion.error && deletion.open_problems.size() == 1);
  publish(400);
  cluster_.run_for(1s);
  publisher_.kill();
  ++publisher_.boot_id;
  save_and_replay();
  release_holds(cluster_);
  EXPECT_EQ(replay_payloads(cluster_).format_runs(), "0-399");
}

TEST_F(DeletionClocks, AConnectedPublisherWhoseClockIsBehindHasNoPacketWithheld) {
  publisher_.clock_error = -8s;
  publisher_.start();
  publish(100);
  const DeletionResult deletion = cluster_.delete_packets({kFeed});
  EXPECT_TRUE(!deletion.error && deletion.open_problems.empty());
  publish(200);
  publisher_.stop();
  publisher_.start();
  publish(300);
  publisher_.stop();
  EXPECT_EQ(replay_payloads(cluster_).format_runs(), "0-199 0-299");
  EXPECT_EQ(count_withheld_packets(cluster_), 0U);
}

TEST_F(DeletionClocks, ADeletionOfAllAppliesToASpoolAfterAReboot) {
  record_offline();
  ASSERT_FALSE(cluster_.delete_packets({kFeed}).error);
  ++publisher_.boot_id;
  expect_remaining_payloads("");
}

TEST_F(DeletionClocks, ArchivesThatWereAllAheadEraseNoLaterPacket) {
  for (size_t index = 0; index < 3; ++index) set_archive_clock(index, 300s);
  EXPECT_FALSE(cluster_.delete_packets({kFeed, {}, publisher_.get_time()}).error);
  EXPECT_FALSE(cluster_.delete_packets({kFeed}).error);
  for (size_t index = 0; index < 3; ++index) set_archive_clock(index, 0s);
  publisher_.start();
  publish(400);
  publisher_.stop();
  EXPECT_EQ(replay_payloads(cluster_).format_runs(), "0-399");
}

// No clock contradicts the others during the deletion.
class DeletionWithClocksAhead : public DeletionClocks {
 protected:
  void delete_with_clocks_ahead() {
    for (size_t index = 0; index < 3; ++index) set_archive_clock(index, 300s);
    cluster_.operator_clock_error = 300s;
    ASSERT_FALSE(cluster_.delete_packets({kFeed}).error);
  }
  void correct_clocks() {
    for (TestCluster::ArchiveHost& host : cluster_.archives) host.clock_error = 0s;
    cluster_.run_for(2s);
  }
};

TEST_F(DeletionWithClocksAhead, ErasesNoPacketAfterTheArchivesRebootWithRightClocks) {
  delete_with_clocks_ahead();
  for (size_t index = 0; index < 3; ++index) set_archive_clock(index, 0s);
  publisher_.start();
  publish(400);
  publisher_.stop();
  EXPECT_EQ(replay_payloads(cluster_).format_runs(), "0-399");
}

TEST_F(DeletionWithClocksAhead, ErasesOnlyTheEarlierOfTwoSpools) {
  record_offline();
  delete_with_clocks_ahead();
  const WallTime start_time = record_offline();
  correct_clocks();
  expect_remaining_payloads("0-399");
  EXPECT_EQ(replay_payloads(cluster_, {kFeed, start_time}).format_runs(), "0-399");
}

// A restarted archive no longer knows how long ago the order came.
TEST_F(DeletionWithClocksAhead, ErasesNoLaterSpoolIfTheClocksAreCorrectedDuringAReboot) {
  delete_with_clocks_ahead();
  record_offline();
  for (size_t index = 0; index < 3; ++index) set_archive_clock(index, 0s);
  save_and_replay();
  EXPECT_EQ(count_withheld_packets(cluster_), 400U);
  release_holds(cluster_);
  EXPECT_EQ(replay_payloads(cluster_).format_runs(), "0-399");
}

TEST_F(DeletionWithClocksAhead, ErasesNoLaterPacketAtAnArchiveThatIsRebuiltAfterwards) {
  delete_with_clocks_ahead();
  correct_clocks();
  record_offline();
  ASSERT_EQ(save_and_replay(), "0-399");
  cluster_.run_for(300s);
  cluster_.wipe_archive(0);
  cluster_.start_archive(0);
  cluster_.run_for(10s);
  EXPECT_EQ(cluster_.count_stored_packets(0), 400U);
  EXPECT_FALSE(has_alarm(cluster_.get_status(0).alarms, "deletion_pending"));
}

TEST_F(DeletionWithClocksAhead, StillErasesTheSpoolOfAKnownEpoch) {
  for (size_t index = 0; index < 3; ++index) set_archive_clock(index, 300s);
  publisher_.start();
  publish(200);
  publisher_.is_accepted = publisher_.has_live_path = publisher_.has_bulk_path = false;
  publish(200);
  delete_with_clocks_ahead();
  correct_clocks();
  publisher_.kill();
  expect_remaining_payloads("");
}

TEST_F(DeletionWithClocksAhead, ErasesExactlyTheEarlierPacketsOfAKnownEpochAfterAReboot) {
  for (size_t index = 0; index < 3; ++index) set_archive_clock(index, 5s);
  publisher_.start();
  publish(200);
  publisher_.is_accepted = publisher_.has_live_path = publisher_.has_bulk_path = false;
  publish(200);
  cluster_.run_for(1s);
  ASSERT_FALSE(cluster_.delete_packets({kFeed}).error);
  publish(50);
  correct_clocks();
  publisher_.kill();
  ++publisher_.boot_id;
  expect_remaining_payloads("0-49");
}

TEST_F(DeletionClocks, ARangeThatEndsInTheFutureAppliesToASpoolAfterAReboot) {
  const WallTime start_time = record_offline();
  ASSERT_FALSE(cluster_.delete_packets({kFeed, start_time + 1s, start_time + 1h}).error);
  ++publisher_.boot_id;
  expect_remaining_payloads("0-99");
}

TEST_F(DeletionClocks, ATemporaryStepBackOfTheArchivesDoesNotSpareASpool) {
  record_offline();
  ASSERT_FALSE(cluster_.delete_packets({kFeed}).error);
  for (const Duration clock_error : {-300s, 0s}) {
    for (size_t index = 0; index < 3; ++index) set_archive_clock(index, clock_error);
  }
  expect_remaining_payloads("");
}

}  // namespace
}  // namespace feedrelay
