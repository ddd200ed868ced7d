// Which archives count as separate copies.
#include <gtest/gtest.h>

#include "tests/archive/test_cluster.h"

namespace feedrelay {
namespace {

void move_to_disk(TestCluster& cluster, size_t index, uint64_t device_id) {
  cluster.kill_archive(index);
  cluster.archives[index].disk_ids = {device_id};
  cluster.start_archive(index);
}

TEST(SharedDisk, TwoArchivesOnOneDiskAreOneCopyAndRaiseAnAlarm) {
  TestCluster cluster(2);
  for (size_t index = 0; index < 2; ++index) move_to_disk(cluster, index, 7);
  cluster.start_publisher();
  cluster.publish_for(5s);
  EXPECT_GT(cluster.count_stored_packets(1), 900U);
  EXPECT_TRUE(cluster.saved.empty());
  EXPECT_TRUE(has_alarm(cluster.get_status(0).alarms, "shared_disk"));
  move_to_disk(cluster, 1, 8);
  EXPECT_TRUE(cluster.wait_until_saved());
  cluster.run_for(5s);
  EXPECT_FALSE(has_alarm(cluster.get_status(0).alarms, "shared_disk"));
}

TEST(SharedDisk, TwoVolumesWithOneCommonDiskAreOneCopy) {
  TestCluster cluster(2);
  for (size_t index = 0; index < 2; ++index) {
    cluster.kill_archive(index);
    cluster.archives[index].disk_ids = {index, 7};
    cluster.start_archive(index);
  }
  cluster.start_publisher();
  cluster.publish_for(5s);
  EXPECT_TRUE(cluster.saved.empty());
  EXPECT_TRUE(has_alarm(cluster.get_status(0).alarms, "shared_disk"));
}

TEST(SharedDisk, AnArchiveSeededFromACopyOfItsPeerCounts) {
  TestCluster cluster(2);
  for (size_t index = 0; index < 2; ++index) move_to_disk(cluster, index, index);
  cluster.start_publisher();
  cluster.publish_for(3s);
  cluster.restore_archive(1, *cluster.archives[0].file_system);
  cluster.publish_for(3s);
  EXPECT_TRUE(cluster.wait_until_saved());
  EXPECT_EQ(cluster.saved, cluster.published);
  EXPECT_TRUE(cluster.replay().is_complete());
}

}  // namespace
}  // namespace feedrelay
