// What an operator waits for before removing an archive or its disk.
#include <gtest/gtest-spi.h>

#include "archive/server/manifest.h"
#include "tests/archive/test_cluster.h"

namespace feedrelay {
namespace {

constexpr uint64_t kPacketCount = 12000;

void record_feed(TestCluster& cluster) {
  cluster.start_publisher();
  cluster.publish_for(kPacketCount * kRecordingPacketInterval);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.kill_publisher();
  cluster.run_for(3s);
}

void slow_down_disk(TestCluster& cluster, size_t index) {
  cluster.archives[index].file_system->conditions.device =
      std::make_shared<SimulatedDevice>(SimulatedDevice{DataRate::from_mbps(4)});
}

void reload_archives(TestCluster& cluster, const std::function<void(NetworkConfig&)>& edit) {
  cluster.config = std::make_shared<NetworkConfig>(*cluster.config);
  edit(*cluster.config);
  for (TestCluster::ArchiveHost& host : cluster.archives) {
    if (host.archive) host.archive->set_config(cluster.network.get_time(), cluster.config);
  }
}

// Restarts archive 0 with more deleted epochs of `feed` than one message holds.
void add_deleted_epochs(TestCluster& cluster, const std::string& feed) {
  AirTime air_time;
  for (size_t index = 0; index < AirTime::kMaxRangeCount; ++index) {
    const WallTime time = WallTime{} + static_cast<int64_t>(index) * 1000h;
    air_time.add(time, time + 500h);
  }
  Manifest manifest;
  for (uint64_t id = 1; id <= 9000; ++id) {
    const StreamKey stream{feed, EpochId{id}};
    manifest.unsigned_deletions.push_back({stream, {{0, 1}}});
    manifest.air_times.push_back({stream, air_time});
  }
  Buffer bytes;
  MessageWriter{bytes}(manifest.air_times);
  ASSERT_GT(bytes.size(), kMaxBulkMessageBytes);
  cluster.kill_archive(0);
  ASSERT_TRUE(save_manifest(*cluster.archives[0].file_system, manifest));
  cluster.start_archive(0);
}

TEST(CatchUp, MoreDeletedEpochsThanOneMessageHoldsAreComparedAndListed) {
  TestCluster cluster(2);
  cluster.start_publisher();
  cluster.publish_for(1s);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.kill_publisher();
  ASSERT_NO_FATAL_FAILURE(add_deleted_epochs(cluster, "removed"));
  cluster.wipe_archive(1);
  cluster.start_archive(1);
  const auto is_caught_up = [&](size_t index) { return cluster.get_status(index).is_caught_up; };
  ASSERT_TRUE(cluster.run_until([&] { return is_caught_up(0) && is_caught_up(1); }, 60s));
  EXPECT_EQ(cluster.count_stored_packets(1), 200U);
  ReplayRecord record;
  cluster.replay(record, {.is_listing_only = true});
  EXPECT_TRUE(record.is_complete());
  EXPECT_EQ(record.listing.epochs.size(), 1U);
}

TEST(CatchUp, AFeedWithMoreDeletedEpochsThanOneMessageHoldsIsListed) {
  TestCluster cluster(1);
  ASSERT_NO_FATAL_FAILURE(add_deleted_epochs(cluster, TestCluster::kFeed));
  ReplayRecord record;
  cluster.replay(record, {.selection = {TestCluster::kFeed}, .is_listing_only = true, .timeout = 2s});
  EXPECT_TRUE(record.is_complete());
}

TEST(CatchUp, CopiesOnDrainingArchivesCountOnlyIfTooFewOthersRemain) {
  TestCluster cluster(4);
  cluster.start_publisher();
  reload_archives(cluster,
                  [](NetworkConfig& config) { config.nodes[0].is_draining = config.nodes[1].is_draining = true; });
  cluster.publish_for(2s);
  for (TestCluster::ArchiveHost& host : cluster.archives) host.has_live_path = false;
  for (int step = 0; step < 50; ++step) {
    cluster.publish_for(100ms);
    for (const size_t index : {2U, 3U})
      ASSERT_GE(cluster.count_stored_packets(index), cluster.get_saver_status().saved_packets);
  }
  cluster.kill_archive(3);
  cluster.publish_for(2s);
  EXPECT_TRUE(cluster.wait_until_saved());
}

// An open bug: journal/bugs/restored-archives-stay-healthy.md.
TEST(CatchUp, ArchivesThatAreAllRestoredCountTheSavedPacketsThatTheyLack) {
  TestCluster cluster(2);
  cluster.start_publisher();
  cluster.publish_for(2s);
  ASSERT_TRUE(cluster.wait_until_saved());
  const std::array backups{*cluster.archives[0].file_system, *cluster.archives[1].file_system};
  cluster.publish_for(2s);
  ASSERT_TRUE(cluster.wait_until_saved());
  for (const size_t index : {0U, 1U}) cluster.kill_archive(index);
  for (const size_t index : {0U, 1U}) {
    *cluster.archives[index].file_system = backups[index];
    cluster.start_archive(index);
  }
  cluster.publish_for(12s);
  ASSERT_EQ(cluster.replay().gaps[cluster.epoch].count_members(), 400U);
  const uint64_t missing_count = cluster.get_status(0).feeds.at(0).missing_packets;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(missing_count, 400U), "missing_count");
}

// An open bug: draining archives may be removed at any time, so their copies alone do not count.
TEST(CatchUp, DrainingArchivesSaveWhileAllOthersAreDown) {
  TestCluster cluster(4);
  reload_archives(cluster,
                  [](NetworkConfig& config) { config.nodes[0].is_draining = config.nodes[1].is_draining = true; });
  for (const size_t index : {2U, 3U}) cluster.kill_archive(index);
  cluster.start_publisher();
  cluster.publish_for(8s);
  const Duration save_lag = cluster.get_saver_status().save_lag;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(save_lag, 5s), "save_lag");
  cluster.start_archive(2);
  EXPECT_TRUE(cluster.wait_until_saved(30s));
}

TEST(CatchUp, AnArchiveThatRemainsHoldsWhatAVenueSavesThroughDrainingOnes) {
  for (const bool has_live_path : {false, true}) {
    TestCluster cluster(4);
    reload_archives(cluster,
                    [](NetworkConfig& config) { config.nodes[0].is_draining = config.nodes[1].is_draining = true; });
    cluster.archives_hidden_from_publisher = {2, 3};
    for (TestCluster::ArchiveHost& host : cluster.archives) host.has_live_path = has_live_path;
    cluster.start_publisher();
    for (int step = 0; step < 400; ++step) {
      cluster.publish_for(20ms);
      const SaverStatus status = cluster.get_saver_status();
      ASSERT_LT(status.save_lag, 5s);
      if (status.saved_packets == 0) continue;
      ASSERT_GE(std::max(cluster.count_stored_packets(2), cluster.count_stored_packets(3)), status.saved_packets);
    }
    EXPECT_TRUE(cluster.wait_until_saved());
  }
}

TEST(CatchUp, AnArchiveThatDoesNotKnowThatAPeerDrainsIsNotCaughtUp) {
  TestCluster cluster(3);
  cluster.run_for(5s);
  const auto config = std::make_shared<NetworkConfig>(*cluster.config);
  config->nodes[0].is_draining = true;
  cluster.archives[0].archive->set_config(cluster.network.get_time(), config);
  cluster.run_for(5s);
  EXPECT_FALSE(cluster.get_status(1).is_caught_up);
  reload_archives(cluster, [](NetworkConfig& edited) { edited.nodes[0].is_draining = true; });
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.get_status(1).is_caught_up);
}

TEST(CatchUp, TheEndOfAnEpochOnDrainingArchivesDoesNotCount) {
  TestCluster cluster(4);
  reload_archives(cluster,
                  [](NetworkConfig& config) { config.nodes[0].is_draining = config.nodes[1].is_draining = true; });
  cluster.start_publisher();
  cluster.publish_for(2s);
  ASSERT_TRUE(cluster.wait_until_saved());
  for (const size_t index : {2U, 3U}) cluster.archives[index].file_system->conditions = {1s, 1s};
  cluster.saver->finish();
  EXPECT_FALSE(cluster.wait_until_saved(900ms));
  EXPECT_TRUE(cluster.wait_until_saved(10s));
}

TEST(CatchUp, ReplacingAllReplicasLosesNothingIfTheOthersAreCaughtUpBeforeEachRemoval) {
  for (const bool drains : {true, false}) {
    TestCluster cluster(6);
    record_feed(cluster);
    std::vector<size_t> old_indexes;
    std::vector<size_t> new_indexes;
    for (size_t index = 0; index < 6; ++index)
      (cluster.count_stored_packets(index) > 0 ? old_indexes : new_indexes).push_back(index);
    ASSERT_EQ(old_indexes.size(), 3U);
    for (const size_t index : new_indexes) slow_down_disk(cluster, index);
    reload_archives(cluster, [&](NetworkConfig& config) {
      for (const size_t index : old_indexes) config.nodes[index].is_draining = drains;
    });
    const auto wait_until_caught_up = [&] {
      const auto is_caught_up = [&](size_t index) { return cluster.get_status(index).is_caught_up; };
      ASSERT_TRUE(cluster.run_until([&] { return std::ranges::all_of(new_indexes, is_caught_up); }, 3min));
      // Reading from a disk that slow would stall the next copy.
      for (const size_t index : new_indexes) {
        if (cluster.count_stored_packets(index) > 0) cluster.archives[index].file_system->conditions = {};
      }
    };
    const auto expect_three_copies = [&] {
      for (const size_t index : new_indexes) EXPECT_EQ(cluster.count_stored_packets(index), kPacketCount);
    };
    wait_until_caught_up();
    if (drains) expect_three_copies();
    for (const size_t index : old_indexes) {
      cluster.kill_archive(index);
      reload_archives(cluster, [&](NetworkConfig& config) {
        std::erase_if(config.nodes,
                      [&](const NodeConfig& node) { return node.name == fmt::format("archive-{}", index); });
      });
      wait_until_caught_up();
    }
    expect_three_copies();
  }
}

TEST(CatchUp, ARebuildThatLosesItsPeersIsNotCaughtUp) {
  TestCluster cluster;
  record_feed(cluster);
  cluster.wipe_archive(0);
  slow_down_disk(cluster, 0);
  cluster.start_archive(0);
  cluster.run_for(2500ms);
  cluster.archives[0].is_cut_off = true;
  const auto is_caught_up = [&] { return cluster.get_status(0).is_caught_up; };
  EXPECT_FALSE(cluster.run_until(is_caught_up, 1min));
  cluster.archives[0].is_cut_off = false;
  EXPECT_TRUE(cluster.run_until(is_caught_up, 3min));
  EXPECT_EQ(cluster.count_stored_packets(0), kPacketCount);
}

TEST(CatchUp, AnArchiveIsNotHealthyAfterAPartitionUntilItHasWhatItMissed) {
  TestCluster cluster;
  cluster.run_for(3s);
  cluster.archives[0].is_cut_off = true;
  record_feed(cluster);
  cluster.archives[0].is_cut_off = false;
  EXPECT_TRUE(cluster.run_until(
      [&] { return cluster.get_status(0).is_caught_up && cluster.get_status(0).alarms.empty(); }, 1min));
  EXPECT_EQ(cluster.count_stored_packets(0), kPacketCount);
}

TEST(CatchUp, LiveRecordingWithHolesStaysCaughtUp) {
  TestCluster cluster;
  cluster.live_loss_fraction = 0.01;
  cluster.loss_fraction = 0.03;
  cluster.run_for(3s);
  cluster.start_publisher();
  for (int step = 0; step < 150; ++step) {
    cluster.publish_for(200ms);
    for (size_t index = 0; index < 3; ++index) ASSERT_TRUE(cluster.get_status(index).is_caught_up);
  }
}

}  // namespace
}  // namespace feedrelay
