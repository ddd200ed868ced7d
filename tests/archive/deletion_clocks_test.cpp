// A deletion outlives its command. No wrong clock may make it erase later packets, or spare earlier ones.
#include <gtest/gtest-spi.h>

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

  TestCluster cluster_;
  TestPublisher publisher_{cluster_, 110};
};

TEST_F(DeletionClocks, AnArchiveWithAWrongClockDoesNotSpareASpool) {
  for (const Duration clock_error : {120s, -120s}) {
    set_archive_clock(2, clock_error);
    record_offline();
    ASSERT_FALSE(cluster_.delete_packets({kFeed}).error);
    EXPECT_EQ(save_and_replay(), "");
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

TEST_F(DeletionClocks, ALaterSpoolWhoseClockWasBehindIsKeptAfterAReboot) {
  ASSERT_FALSE(cluster_.delete_packets({kFeed}).error);
  publisher_.clock_error = -300s;
  record_offline();
  ++publisher_.boot_id;
  EXPECT_EQ(save_and_replay(), "0-399");
}

TEST_F(DeletionClocks, ARangeWithBothTimesAppliesToASpoolAfterAReboot) {
  const WallTime start_time = record_offline();
  ASSERT_FALSE(cluster_.delete_packets({kFeed, start_time + 1s, start_time + 3s}).error);
  ++publisher_.boot_id;
  EXPECT_EQ(save_and_replay(), "0-99 300-399");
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
  EXPECT_EQ(save_and_replay(), "");
}

TEST_F(DeletionClocks, AKnownEpochWhoseClockWasBehindKeepsItsLaterPacketsAfterAReboot) {
  publisher_.clock_error = -8s;
  publisher_.has_bulk_path = false;
  publisher_.start();
  publish(100);
  publisher_.is_accepted = publisher_.has_live_path = false;
  publish(100);
  cluster_.run_for(1s);
  const DeletionResult deletion = cluster_.delete_packets({kFeed});
  EXPECT_TRUE(!deletion.error && deletion.spool_warnings.empty());
  publish(400);
  cluster_.run_for(1s);
  publisher_.kill();
  ++publisher_.boot_id;
  EXPECT_EQ(save_and_replay(), "0-399");
}

// As after release 0.2.0, the archives have a packet of the epoch, and no marks.
TEST_F(DeletionClocks, AKnownEpochWithAnUnmeasuredClockKeepsItsLastTenSecondsWithAWarning) {
  publisher_.clock_error = -8s;
  publisher_.is_accepted = publisher_.has_live_path = publisher_.has_bulk_path = false;
  publisher_.start();
  for (const TestCluster::ArchiveHost& host : cluster_.archives)
    host.archive->get_tap().on_packet(cluster_.network.get_time(), kFeed, {publisher_.epoch, 0, publisher_.get_time()},
                                      Buffer(16));
  publish(100);
  cluster_.run_for(2s);
  const DeletionResult deletion = cluster_.delete_packets({kFeed});
  ASSERT_FALSE(deletion.error);
  EXPECT_EQ(deletion.spool_warnings.size(), 1U);
  publish(400);
  cluster_.run_for(1s);
  publisher_.kill();
  ++publisher_.boot_id;
  EXPECT_EQ(save_and_replay(), "0-399");
}

// An open bug: the spool is the same as that of ALaterSpoolWhoseClockWasBehindIsKeptAfterAReboot.
TEST_F(DeletionClocks, ADeletionOfAllAppliesToASpoolAfterAReboot) {
  record_offline();
  ASSERT_FALSE(cluster_.delete_packets({kFeed}).error);
  ++publisher_.boot_id;
  const std::string runs = save_and_replay();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(runs, ""), "0-399");
}

TEST_F(DeletionClocks, ArchivesThatWereAllAheadEraseNoLaterPacket) {
  for (size_t index = 0; index < 3; ++index) set_archive_clock(index, 300s);
  EXPECT_FALSE(cluster_.delete_packets({kFeed, {}, publisher_.get_time()}).error);
  const DeletionResult deletion = cluster_.delete_packets({kFeed});
  ASSERT_TRUE(deletion.error);
  EXPECT_NE(deletion.error->message.find("ahead of this host's"), std::string::npos);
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
  for (TestCluster::ArchiveHost& host : cluster_.archives) ++host.boot_id;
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
  EXPECT_EQ(save_and_replay(), "0-399");
  EXPECT_EQ(replay_payloads(cluster_, {kFeed, start_time}).format_runs(), "0-399");
}

TEST_F(DeletionWithClocksAhead, ErasesNoLaterSpoolIfTheClocksAreCorrectedDuringARestart) {
  delete_with_clocks_ahead();
  record_offline();
  for (size_t index = 0; index < 3; ++index) set_archive_clock(index, 0s);
  EXPECT_EQ(save_and_replay(), "0-399");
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
  EXPECT_EQ(save_and_replay(), "");
}

// A fast slew moves the kernel's monotonic clock too, and the next process starts from that clock.
TEST(ClockCorrectionsTest, ARestartDoesNotUndoTheCorrectionOfASlew) {
  Duration slew{};
  Duration clock_lead{};
  const ArchiveClock clock{1, 1, [&](Instant now) { return kTestStartWallTime + now.time_since_epoch() + slew; },
                           [&] { return clock_lead; }};
  const ClockReading reading{1, kTestStartWallTime};
  ClockCorrections corrections;
  corrections.add_readings({.clock_readings = {reading}});
  corrections.follow_clock(Instant{1s}, clock);
  slew = -5s;
  clock_lead = 5s;
  corrections.follow_clock(Instant{100s}, clock);
  ClockCorrections restored;
  restored.restore_state(corrections.get_state());
  slew = clock_lead = 0s;
  restored.follow_clock(Instant{96s}, clock);
  EXPECT_EQ(restored.correct_reading(reading), reading.time - 5s);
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
  EXPECT_EQ(save_and_replay(), "0-49");
}

TEST_F(DeletionClocks, ARangeThatEndsInTheFutureAppliesToASpoolAfterAReboot) {
  const WallTime start_time = record_offline();
  ASSERT_FALSE(cluster_.delete_packets({kFeed, start_time + 1s, start_time + 1h}).error);
  ++publisher_.boot_id;
  EXPECT_EQ(save_and_replay(), "0-99");
}

TEST_F(DeletionClocks, ATemporaryStepBackOfTheArchivesDoesNotSpareASpool) {
  record_offline();
  ASSERT_FALSE(cluster_.delete_packets({kFeed}).error);
  for (const Duration clock_error : {-300s, 0s}) {
    for (size_t index = 0; index < 3; ++index) set_archive_clock(index, clock_error);
  }
  EXPECT_EQ(save_and_replay(), "");
}

}  // namespace
}  // namespace feedrelay
