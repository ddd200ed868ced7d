// What the small files of a spool tell its next publisher after a power loss, or after writes that have failed.
#include <gtest/gtest-spi.h>

#include "tests/archive/test_publisher.h"
#include "tests/support/test_tap.h"

namespace feedrelay {
namespace {

class SpoolFilesTest : public testing::Test {
 protected:
  void publish_linked_epoch(uint64_t count) {
    publisher_.get_record().link = {.epoch = publisher_.epoch, .term = {1, publisher_.get_time(), 7}};
    publisher_.get_record().role = EpochRole::kActive;
    for (; count > 0; --count) {
      publisher_.publish({0, next_index_++});
      cluster_.run_for(10ms);
    }
  }
  SpoolHistory start_publisher() {
    publisher_.start();
    cluster_.run_for(3s);
    return publisher_.get_spool_history().value();
  }

  TestCluster cluster_{2};
  TestPublisher publisher_{cluster_, 110};
  uint64_t next_index_ = 0;
};

TEST_F(SpoolFilesTest, ThePositionAfterAPowerLossStaysALowerBoundUntilAnotherEpochEnds) {
  start_publisher();
  const EpochId epoch = publisher_.epoch;
  publish_linked_epoch(500);
  publisher_.kill();
  publisher_.spool->lose_power();
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    const SpoolHistory history = start_publisher();
    EXPECT_EQ(history.last_position.value().epoch, epoch);
    EXPECT_LT(history.last_position->end, 500);
    EXPECT_TRUE(history.is_lower_bound);
    publisher_.stop();
  }

  start_publisher();
  const EpochId next_epoch = publisher_.epoch;
  publish_linked_epoch(100);
  publisher_.stop();
  const SpoolHistory history = start_publisher();
  EXPECT_EQ(history.last_position, (StreamPosition{next_epoch, 100}));
  EXPECT_FALSE(history.is_lower_bound);
}

TEST_F(SpoolFilesTest, FailedWritesAreRepeated) {
  start_publisher();
  const EpochId epoch = publisher_.epoch;
  publisher_.has_live_path = publisher_.has_bulk_path = false;
  publisher_.get_record().timestamp_correction = 1s;
  publisher_.spool->conditions.capacity_bytes = 0;
  publish_linked_epoch(10);
  cluster_.run_for(500ms);
  publisher_.spool->conditions.capacity_bytes = DiskConditions{}.capacity_bytes;
  cluster_.run_for(1200ms);
  const std::vector<FileInfo> files = publisher_.spool->list_files().value();
  for (const char* name : {"links.v1", "marks.v1", "epochs.v1"})
    EXPECT_EQ(std::ranges::count(files, name, &FileInfo::name), 1) << name;
  publisher_.kill();
  EXPECT_EQ(start_publisher().last_position.value_or(StreamPosition{}).epoch, epoch);
}

TEST_F(SpoolFilesTest, ADiskThatNeverTakesThemBlocksNeitherSavingNorTheExit) {
  publisher_.spool->conditions.capacity_bytes = 0;
  start_publisher();
  publisher_.get_record().timestamp_correction = 1ms;
  publish_linked_epoch(100);
  publisher_.stop();
  EXPECT_EQ(publisher_.saved.size(), 100);
}

// An open bug: neither the disk nor an archive can take the end of the epoch before the process exits.
TEST(SpoolFiles, PacketsThatAReadOnlySpoolDroppedBeforeARestartAreReplayedAsAGap) {
  TestCluster cluster;
  cluster.start_publisher();
  cluster.publish_for(2s);
  cluster.run_for(1s);
  const SimulatedFileSystem read_only_contents = *cluster.spool;
  cluster.is_publisher_cut_off = true;
  cluster.publish_for(2s);
  const EpochId first_epoch = cluster.epoch;
  cluster.kill_publisher();
  *cluster.spool = read_only_contents;
  cluster.is_publisher_cut_off = false;
  cluster.start_publisher();
  cluster.publish_for(1s);
  cluster.run_for(5s);
  ReplayRecord replay = cluster.replay();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(replay.gaps[first_epoch].count_members(), 400), "gaps");
}

// Returns the most packets that a power loss costs while the live path is 1.2 s late. Archive 1 is on the disk 7.
int64_t measure_late_path_loss(uint64_t spool_disk_id) {
  constexpr uint64_t kLateCount = 1200ms / kRecordingPacketInterval;
  int64_t max_lost_count = 0;
  for (const Duration duration : {4000ms, 4200ms, 4400ms}) {
    TestCluster cluster;
    for (TestCluster::ArchiveHost& host : cluster.archives) host.has_live_path = false;
    cluster.kill_archive(1, false);
    cluster.archives[1].disk_ids = {7};
    cluster.start_archive(1);
    cluster.read_spool_disk_ids = [spool_disk_id] { return DiskIds{spool_disk_id}; };
    cluster.start_publisher();
    const uint64_t packet_count = duration / kRecordingPacketInterval;
    for (uint64_t index = 0; index < packet_count; ++index) {
      cluster.publish_for(kRecordingPacketInterval);
      if (index < kLateCount) continue;
      const PacketRun run = make_recorded_run(cluster.epoch, {index - kLateCount, index - kLateCount + 1});
      const PacketRecord record = *run.begin();
      for (TestCluster::ArchiveHost& host : cluster.archives) {
        send_to_tap(host.archive->get_tap(), TestCluster::kFeed,
                    {cluster.epoch, record.sequence, record.timestamp, record.is_keyframe}, record.payload);
      }
    }
    cluster.kill_publisher();
    cluster.spool->lose_power();
    cluster.start_publisher();
    cluster.run_for(10s);
    max_lost_count = std::max(max_lost_count, static_cast<int64_t>(packet_count - cluster.count_stored_packets(0)));
  }
  return max_lost_count;
}

TEST(SpoolFiles, APowerLossWhileTheLivePathIsLateCostsAtMost600Milliseconds) {
  EXPECT_LE(measure_late_path_loss(8), 600ms / kRecordingPacketInterval);
}

// An open bug: syncs of that disk would delay saving, see journal/bugs/late-path-syncs-slow-saving.md.
TEST(SpoolFiles, APowerLossCostsAtMost600MillisecondsOnTheDiskOfAnArchive) {
  const int64_t lost_count = measure_late_path_loss(7);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(lost_count, 600ms / kRecordingPacketInterval), "lost_count");
}

}  // namespace
}  // namespace feedrelay
