#include "archive/protocol/replica_placement.h"
#include "tests/archive/test_cluster.h"

namespace feedrelay {
namespace {

// Three archives with 10 s of one epoch, whose publisher has gone.
class Repair : public testing::Test {
 protected:
  static constexpr uint64_t kPacketCount = 2000;

  Repair() {
    cluster_.start_publisher();
    cluster_.publish_for(5s);
    old_disk_ = std::make_shared<SimulatedFileSystem>(*cluster_.archives[0].file_system);
    cluster_.publish_for(5s);
    cluster_.run_for(2s);
    cluster_.kill_publisher();
    cluster_.run_for(7s);
  }

  bool wait_until_caught_up(size_t index) {
    return cluster_.run_until([&] { return cluster_.get_status(index).is_caught_up; }, 8s);
  }
  ReplayRecord replay_from(size_t index) {
    ReplayRecord record;
    const NodeConfig& node = cluster_.config->nodes[index];
    cluster_.replay(
        record,
        {.selection = Selection{TestCluster::kFeed}, .archives = {{node.name, node.bulk_addresses}}, .timeout = 2s});
    return record;
  }

  TestCluster cluster_;
  std::shared_ptr<SimulatedFileSystem> old_disk_;
};

TEST_F(Repair, RebuildsEveryDiskInTurn) {
  for (size_t index = 0; index < 3; ++index) {
    cluster_.wipe_archive(index);
    cluster_.start_archive(index);
    ASSERT_TRUE(wait_until_caught_up(index));
    EXPECT_EQ(cluster_.get_status(index).fetched_packets, kPacketCount);
  }
  EXPECT_EQ(cluster_.replay().packets, cluster_.published);
}

// Until the third archive is back, the others cannot tell this from a restored snapshot.
TEST_F(Repair, ServesEverythingAfterAllArchivesLosePowerAndVouchesOnceAllHaveReturned) {
  for (size_t index = 0; index < 3; ++index) cluster_.kill_archive(index, true);
  for (size_t index = 0; index < 2; ++index) cluster_.start_archive(index);
  const ReplayRecord replay = cluster_.replay();
  EXPECT_EQ(replay.result->outcome, ReplayOutcome::kIncomplete);
  EXPECT_EQ(replay.packets, cluster_.published);
  cluster_.start_archive(2);
  cluster_.run_for(5s);
  cluster_.kill_archive(2);
  EXPECT_TRUE(cluster_.replay().is_complete());
}

TEST_F(Repair, AnOldDiskServesWhatItHasAndVouchesForNothingAlone) {
  for (size_t index = 0; index < 3; ++index) cluster_.kill_archive(index);
  cluster_.archives[0].file_system = old_disk_;
  cluster_.start_archive(0);
  ReplayRecord alone = cluster_.replay();
  EXPECT_EQ(alone.result->outcome, ReplayOutcome::kIncomplete);
  EXPECT_GT(alone.packets[cluster_.epoch].count_members(), 900U);

  // The third archive may have the only other copy of what the old disk lacks.
  cluster_.start_archive(1);
  EXPECT_FALSE(wait_until_caught_up(0));
  const ReplayRecord unverified = cluster_.replay();
  EXPECT_EQ(unverified.packets, cluster_.published);
  EXPECT_EQ(unverified.result->outcome, ReplayOutcome::kIncomplete);

  cluster_.start_archive(2);
  EXPECT_TRUE(wait_until_caught_up(0));
  EXPECT_TRUE(cluster_.replay().is_complete());
}

TEST_F(Repair, RemovingALostArchiveFromTheConfigurationRestoresVouching) {
  cluster_.kill_archive(2);
  cluster_.wipe_archive(0);
  cluster_.start_archive(0);
  EXPECT_FALSE(cluster_.replay().is_complete());
  EXPECT_TRUE(has_alarm(cluster_.get_status(1).alarms, "peer_lost"));
  auto config = std::make_shared<NetworkConfig>(*cluster_.config);
  config->nodes.pop_back();
  for (size_t index = 0; index < 2; ++index)
    cluster_.archives[index].archive->set_config(cluster_.network.get_time(), config);
  EXPECT_TRUE(cluster_.replay().is_complete());
}

TEST_F(Repair, ScrubbingFindsAndRepairsCorruption) {
  for (int count = 0; count < 20; ++count) cluster_.archives[0].file_system->corrupt_bytes(100);
  cluster_.run_for(40s);
  EXPECT_GT(cluster_.get_status(0).damaged_blocks, 0U);
  EXPECT_TRUE(has_alarm(cluster_.get_status(0).alarms, "damage_found"));
  EXPECT_EQ(cluster_.count_stored_packets(0), kPacketCount);
  for (size_t index = 0; index < 3; ++index) cluster_.kill_archive(index);
  cluster_.start_archive(0);
  EXPECT_EQ(replay_from(0).packets, cluster_.published);
}

TEST_F(Repair, DeletedPacketsDoNotComeBackFromAnArchiveThatWasDownOrFromAnOldDisk) {
  cluster_.kill_archive(2);
  const uint64_t used_bytes = cluster_.archives[1].file_system->get_used_bytes();
  EXPECT_FALSE(cluster_.delete_packets({.feed = TestCluster::kFeed, .to = get_recorded_timestamp(1503)}).error);
  EXPECT_LT(cluster_.archives[1].file_system->get_used_bytes(), used_bytes / 2);
  cluster_.kill_archive(0);
  cluster_.kill_archive(1, true);
  cluster_.archives[0].file_system = old_disk_;
  for (size_t index = 0; index < 3; ++index) cluster_.start_archive(index);

  ReplayRecord replay = cluster_.replay();
  EXPECT_TRUE(replay.is_complete());
  EXPECT_EQ(replay.packets[cluster_.epoch], (RangeSet{{1503, kPacketCount}}));
  cluster_.run_for(5s);
  for (size_t index = 0; index < 3; ++index) EXPECT_EQ(cluster_.count_stored_packets(index), kPacketCount - 1503);
}

TEST_F(Repair, ADeletedMiddleIsAGap) {
  EXPECT_FALSE(
      cluster_.delete_packets({.feed = TestCluster::kFeed, .first_sequence = 500, .last_sequence = 599}).error);
  ReplayRecord replay = cluster_.replay();
  EXPECT_EQ(replay.gaps[cluster_.epoch], (RangeSet{{500, 600}}));
  EXPECT_EQ(replay.packets[cluster_.epoch], (RangeSet{{0, 500}, {600, kPacketCount}}));
}

TEST_F(Repair, DeletingWorksOnFullDisks) {
  for (const auto& host : cluster_.archives)
    host.file_system->conditions.capacity_bytes = host.file_system->get_used_bytes();
  EXPECT_FALSE(cluster_.delete_packets({TestCluster::kFeed}).error);
  EXPECT_LT(cluster_.archives[0].file_system->get_used_bytes(), 20'000U);
}

TEST(Vouching, AnEmptyOrOldDiskDoesNotVouchBesideAPeerThatMissedTheRecording) {
  for (const bool is_empty : {false, true}) {
    TestCluster cluster;
    cluster.start_publisher();
    cluster.publish_for(2s);
    cluster.run_for(12s);
    const SimulatedFileSystem snapshot = is_empty ? SimulatedFileSystem(1) : *cluster.archives[0].file_system;
    cluster.wipe_archive(2);
    cluster.publish_for(2s);
    ASSERT_TRUE(cluster.wait_until_saved());
    cluster.kill_publisher();
    cluster.kill_archive(1);
    cluster.restore_archive(0, snapshot);
    cluster.restore_archive(2, snapshot);
    cluster.start_publisher();
    cluster.publish_for(2s);
    EXPECT_TRUE(cluster.wait_until_saved());
    EXPECT_EQ(cluster.replay().result->outcome, ReplayOutcome::kIncomplete);
    EXPECT_TRUE(cluster.delete_packets({TestCluster::kFeed}).error);
    cluster.start_archive(1);
    const ReplayRecord replay = cluster.replay();
    EXPECT_TRUE(replay.is_complete());
    EXPECT_EQ(replay.packets, cluster.published);
  }
}

TEST(Placement, RebuildsALostArchivesCopiesOnAnother) {
  TestCluster cluster(5);
  cluster.start_publisher();
  cluster.publish_for(5s);
  const auto count_copies = [&] {
    size_t count = 0;
    for (size_t index = 0; index < 5; ++index)
      count += cluster.archives[index].archive && cluster.count_stored_packets(index) == 1000 ? 1 : 0;
    return count;
  };
  cluster.run_for(5s);
  EXPECT_EQ(count_copies(), 3U);
  cluster.kill_archive(2);  // The only one of its region.
  EXPECT_EQ(count_copies(), 2U);
  cluster.run_for(20s);
  EXPECT_EQ(count_copies(), 3U);
}

TEST(Placement, ReplacesAnArchiveThatAnswersAndCannotWrite) {
  TestCluster cluster(4);
  const auto is_recording = &TestCluster::ArchiveHost::is_recording;
  const auto spare = std::ranges::find(cluster.archives, false, is_recording);
  std::ranges::find(cluster.archives, true, is_recording)->file_system->conditions.capacity_bytes = 0;
  cluster.start_publisher();
  cluster.publish_for(20s);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.count_stored_packets(static_cast<size_t>(spare - cluster.archives.begin())), 4000U);
}

TEST(Placement, SpreadsFeedsEvenlyOverDistinctRegions) {
  std::vector<NodeConfig> nodes(8);
  std::vector<const NodeConfig*> archives;
  for (NodeConfig& node : nodes) {
    node = {.name = fmt::format("archive-{}", archives.size()), .region = std::to_string(archives.size() % 4)};
    archives.push_back(&node);
  }
  std::map<std::string, int> feed_counts;
  for (int feed = 0; feed < 800; ++feed) {
    const std::vector<const NodeConfig*> replicas = select_replicas(fmt::format("feed-{}", feed), archives);
    ASSERT_EQ(replicas.size(), 3U);
    for (const NodeConfig* replica : replicas) {
      EXPECT_EQ(std::ranges::count(replicas, replica->region, &NodeConfig::region), 1);
      ++feed_counts[replica->name];
    }
  }
  for (const NodeConfig& node : nodes) EXPECT_NEAR(feed_counts[node.name], 300, 60);
}

}  // namespace
}  // namespace feedrelay
