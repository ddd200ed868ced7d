// Saving and repair on disks that fail reads, or lose files, while their processes run.
#include "tests/archive/test_cluster.h"

namespace feedrelay {
namespace {

void remove_segments(SimulatedFileSystem& file_system) {
  const std::vector<FileInfo> files = file_system.list_files().value();
  for (const FileInfo& file : files) ASSERT_TRUE(!file.name.ends_with(".log") || file_system.remove(file.name));
}

void record_and_stop(TestCluster& cluster) {
  cluster.start_publisher();
  cluster.publish_for(5s);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.kill_publisher();
}

// Leaves 1,000 packets in the spool and on archive 0, while archive 1 is down.
void record_on_one_archive(TestCluster& cluster) {
  cluster.kill_archive(1);
  cluster.start_publisher();
  cluster.publish_for(5s);
  cluster.run_for(4s);
  ASSERT_EQ(cluster.count_stored_packets(0), 1000U);
}

TEST(DiskFailure, ReadErrorsOnTheLastCopyOnlyDelayARebuild) {
  TestCluster cluster(2);
  record_and_stop(cluster);
  cluster.wipe_archive(0);
  cluster.archives[1].file_system->conditions.read_failure_fraction = 1;
  cluster.start_archive(0);
  cluster.run_for(20s);
  EXPECT_TRUE(has_alarm(cluster.get_status(1).alarms, "read_failed"));
  EXPECT_FALSE(cluster.get_status(0).is_caught_up);
  cluster.archives[1].file_system->conditions = {};
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_status(0).is_caught_up; }, 10s));
  EXPECT_EQ(cluster.count_stored_packets(0), 1000U);
  EXPECT_TRUE(cluster.get_status(1).alarms.empty());
}

TEST(DiskFailure, AnArchiveThatStartsDuringIoErrorsOpensItsDiskOnceItWorks) {
  for (const DiskConditions& failing : {DiskConditions{.sync_failure_fraction = 1}, {.read_failure_fraction = 1}}) {
    TestCluster cluster(2);
    record_and_stop(cluster);
    cluster.run_for(3s);
    cluster.kill_archive(0);
    cluster.archives[0].file_system->conditions = failing;
    cluster.start_archive(0);
    cluster.run_for(5s);
    EXPECT_FALSE(cluster.archives[0].archive->get_open_error());
    EXPECT_TRUE(has_alarm(cluster.get_status(0).alarms, "read_failed"));
    cluster.archives[0].file_system->conditions = {};
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(0).is_caught_up; }, 10s));
    EXPECT_EQ(cluster.count_stored_packets(0), 1000U);
    EXPECT_TRUE(cluster.get_status(0).alarms.empty());
  }
}

TEST(DiskFailure, BlocksThatStayUnreadableAreFetchedAgain) {
  TestCluster cluster(2);
  record_and_stop(cluster);
  cluster.archives[0].file_system->conditions.read_failure_fraction = 1;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(0).read_failures > 0; }, 40s));
  cluster.run_for(4s);
  EXPECT_EQ(cluster.get_status(0).fetched_packets, 0U);
  cluster.run_for(4s);
  EXPECT_EQ(cluster.get_status(0).fetched_packets, 1000U);
  EXPECT_TRUE(has_alarm(cluster.get_status(0).alarms, "damage_found"));
}

TEST(DiskFailure, ReadErrorsOfAnyLengthKeepTheSpool) {
  for (const bool restarts : {false, true}) {
    TestCluster cluster(2);
    cluster.is_publisher_cut_off = true;
    cluster.start_publisher();
    cluster.publish_for(5s);
    cluster.run_for(50ms);
    const EpochId epoch = cluster.epoch;
    cluster.spool->conditions.read_failure_fraction = 1;
    cluster.is_publisher_cut_off = false;
    if (restarts) {
      cluster.kill_publisher();
      cluster.start_publisher();
    }
    EXPECT_FALSE(cluster.wait_until_saved(3min));
    EXPECT_TRUE(has_alarm(cluster.get_saver_status().alarms, "spool_unreadable"));
    cluster.spool->conditions = {};
    EXPECT_TRUE(cluster.wait_until_saved(1min));
    EXPECT_EQ(cluster.saved[epoch], (RangeSet{{0, 1000}}));
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.get_saver_status().alarms.empty());
  }
}

TEST(DiskFailure, AnIdleArchiveWhoseDiskHasDiedIsNoCopy) {
  TestCluster cluster(2);
  record_on_one_archive(cluster);
  cluster.archives[0].file_system->conditions = {.sync_failure_fraction = 1, .read_failure_fraction = 1};
  cluster.start_archive(1);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.count_stored_packets(1), 1000U);
  EXPECT_TRUE(cluster.saved.empty());
  cluster.archives[0].file_system->conditions = {};
  EXPECT_TRUE(cluster.wait_until_saved(10s));
}

TEST(DiskFailure, RemovedOrCorruptBlocksAreWrittenAgainBeforeTheyCount) {
  for (const bool are_removed : {false, true}) {
    TestCluster cluster(2);
    record_on_one_archive(cluster);
    if (are_removed) remove_segments(*cluster.archives[0].file_system);
    for (int count = 0; count < 20 && !are_removed; ++count) cluster.archives[0].file_system->corrupt_bytes(100);
    cluster.start_archive(1);
    ASSERT_TRUE(cluster.wait_until_saved(10s));
    cluster.kill_publisher();
    cluster.wipe_archive(1);
    cluster.start_archive(1);
    EXPECT_EQ(cluster.replay().packets, cluster.published);
  }
}

TEST(DiskFailure, AHungSpoolIsSavedFromMemoryWithoutALivePath) {
  for (const bool hangs_from_start : {true, false}) {
    TestCluster cluster(2);
    if (hangs_from_start) cluster.spool->conditions = {1h, 1h};
    cluster.start_publisher();
    cluster.publish_for(2s);
    cluster.run_for(1s);
    cluster.spool->conditions = {1h, 1h};
    for (TestCluster::ArchiveHost& host : cluster.archives) host.has_live_path = false;
    cluster.publish_for(10s);
    cluster.run_for(4s);
    EXPECT_EQ(cluster.saved, cluster.published);
  }
}

TEST(DiskFailure, SavedPacketsDoNotFillTheMemoryOfAHungSpool) {
  TestCluster cluster(2);
  cluster.spool->conditions = {1h, 1h};
  cluster.start_publisher({{"*"}}, 2'000'000);
  cluster.publish_for(30s);
  EXPECT_EQ(cluster.get_saver_status().unspooled_packets, 0U);
}

TEST(DiskFailure, ASpoolThatCannotBeOpenedAtFirstIsUsedOnceItsDiskWorks) {
  TestCluster cluster(2);
  cluster.spool->set_remaining_calls(0);
  cluster.start_publisher();
  cluster.publish_for(3s);
  EXPECT_TRUE(has_alarm(cluster.get_saver_status().alarms, "spool_full"));
  cluster.spool->set_remaining_calls(std::numeric_limits<uint64_t>::max());
  cluster.publish_for(2s);
  cluster.is_publisher_cut_off = true;
  cluster.publish_for(3s);
  cluster.is_publisher_cut_off = false;
  EXPECT_TRUE(cluster.wait_until_saved(10s));
  EXPECT_EQ(cluster.saved, cluster.published);
}

}  // namespace
}  // namespace feedrelay
