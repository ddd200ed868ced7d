// Saving while the disks of the spool or of the archives are slow or hang.
#include <gtest/gtest-spi.h>

#include "tests/archive/test_cluster.h"

namespace feedrelay {
namespace {

void set_archive_latency(TestCluster& cluster, Duration latency) {
  for (const TestCluster::ArchiveHost& host : cluster.archives) host.file_system->conditions = {latency, latency};
}

Duration measure_max_lag(TestCluster& cluster, Duration duration) {
  Duration max_lag{};
  for (; duration > 0s; duration -= 200ms) {
    cluster.publish_for(200ms);
    max_lag = std::max(max_lag, cluster.get_saver_status().save_lag);
  }
  return max_lag;
}

TEST(SlowDisk, ASpoolThatHangsRaisesAlarmsFromItsStartOrLater) {
  for (const Duration working_time : {0s, 2s}) {
    TestCluster cluster;
    cluster.is_publisher_cut_off = true;
    if (working_time == 0s) cluster.spool->conditions = {20s, 20s};
    cluster.start_publisher();
    cluster.publish_for(working_time);
    cluster.spool->conditions = {20s, 20s};
    cluster.publish_for(6s);
    const SaverStatus status = cluster.get_saver_status();
    EXPECT_TRUE(has_alarm(status.alarms, "spool_stalled"));
    EXPECT_TRUE(has_alarm(status.alarms, "saving_lags"));
    EXPECT_GE(status.unwritten_packets, 1190U);

    cluster.spool->conditions = {};
    cluster.is_publisher_cut_off = false;
    ASSERT_TRUE(cluster.wait_until_saved(1min));
    cluster.run_for(1s);
    EXPECT_EQ(cluster.saved, cluster.published);
    EXPECT_TRUE(cluster.get_saver_status().alarms.empty());
  }
}

TEST(SlowDisk, ASpoolThatHangsRaisesAnAlarmWhileTheLivePathSaves) {
  TestCluster cluster;
  cluster.start_publisher();
  cluster.publish_for(1s);
  cluster.spool->conditions = {1h, 1h};
  cluster.publish_for(3s);
  EXPECT_TRUE(has_alarm(cluster.get_saver_status().alarms, "spool_stalled"));
  EXPECT_LT(cluster.get_saver_status().save_lag, 1s);
}

TEST(SlowDisk, TheSpoolIsNotSyncedForPacketsThatWaitForTheArchivesDisks) {
  TestCluster cluster(2);
  cluster.start_publisher();
  cluster.publish_for(1s);
  cluster.spool->conditions.sync_failure_fraction = 1;  // Any sync raises spool_full.
  set_archive_latency(cluster, 1500ms);
  Duration max_lag{};
  for (int step = 0; step < 50; ++step) {
    cluster.publish_for(200ms);
    max_lag = std::max(max_lag, cluster.get_saver_status().save_lag);
    ASSERT_FALSE(has_alarm(cluster.get_saver_status().alarms, "spool_full"));
  }
  EXPECT_GT(max_lag, 3s);
}

TEST(SlowDisk, CongestedArchivesWriteTheThirdCopyAfterwards) {
  TestCluster cluster;
  const auto count_copies = [&] {
    return cluster.count_stored_packets(0) + cluster.count_stored_packets(1) + cluster.count_stored_packets(2);
  };
  cluster.start_publisher();
  cluster.publish_for(1s);
  set_archive_latency(cluster, 700ms);
  EXPECT_LT(measure_max_lag(cluster, 20s), 5s);
  EXPECT_LT(count_copies(), 4200U * 27 / 10);
  set_archive_latency(cluster, 5ms);
  ASSERT_TRUE(cluster.wait_until_saved());
  EXPECT_TRUE(cluster.run_until([&] { return count_copies() == 4200U * 3; }, 10s));
}

TEST(SlowDisk, CommitsDoNotWaitForTheSyncsOfIndexAndManifest) {
  TestCluster cluster(2);
  cluster.start_publisher();
  cluster.publish_for(1s);
  for (const TestCluster::ArchiveHost& host : cluster.archives) host.file_system->conditions.sync_latency = 1s;
  // A packet waits for two commits, of which one also syncs the name of a new segment.
  EXPECT_LT(measure_max_lag(cluster, 25s), 3s + 1s);
}

// An open bug: a packet waits for up to three syncs.
TEST(SlowDisk, SavesWithinFiveSecondsIfASyncTakesTwo) {
  TestCluster cluster(2);
  cluster.start_publisher();
  cluster.publish_for(1s);
  for (const TestCluster::ArchiveHost& host : cluster.archives) host.file_system->conditions.sync_latency = 2s;
  const Duration max_lag = measure_max_lag(cluster, 15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_lag, 5s), "max_lag");
  EXPECT_TRUE(cluster.wait_until_saved(15s));
}

TEST(SlowDisk, ARebuildLeavesASlowDiskToUnsavedPackets) {
  TestCluster cluster(2);
  cluster.start_publisher();
  cluster.publish_for(20s);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.wipe_archive(0);
  cluster.run_for(4s);
  cluster.archives[0].file_system->conditions.device =
      std::make_shared<SimulatedDevice>(SimulatedDevice{DataRate::from_mbps(3)});
  cluster.start_archive(0);
  EXPECT_LT(measure_max_lag(cluster, 25s), 5s);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.count_stored_packets(0) == 9000; }, 5s));
}

TEST(SlowDisk, ScrubbingPausesWhileCommitsAreSlow) {
  TestCluster cluster(2);
  cluster.start_publisher();
  set_archive_latency(cluster, 700ms);
  cluster.publish_for(35s);
  EXPECT_EQ(cluster.get_status(0).scrubbed_bytes, 0U);
  set_archive_latency(cluster, 5ms);
  cluster.publish_for(4s);
  EXPECT_GT(cluster.get_status(0).scrubbed_bytes, 0U);
}

}  // namespace
}  // namespace feedrelay
