#include "tests/archive/test_cluster.h"

namespace feedrelay {
namespace {

// Reloads the archives with `indexes`, with a configuration of `version` that lacks the last archive.
void remove_last_archive(TestCluster& cluster, std::initializer_list<size_t> indexes, uint64_t version = 1) {
  const auto config = std::make_shared<NetworkConfig>(*cluster.config);
  config->version = version;
  config->nodes.pop_back();
  for (const size_t index : indexes) cluster.archives[index].archive->set_config(cluster.network.get_time(), config);
  cluster.archives.back().has_live_path = false;
}

TEST(RemovedArchive, IsDisconnectedGetsNoPacketAndIsNoSavedCopy) {
  for (const bool is_publisher_running : {false, true}) {
    TestCluster cluster;
    if (is_publisher_running) cluster.start_publisher();
    cluster.run_for(2s);
    remove_last_archive(cluster, {0, 1});
    cluster.run_for(2s);
    cluster.kill_archive(1);
    if (!is_publisher_running) cluster.start_publisher();
    cluster.publish_for(2s);
    EXPECT_FALSE(cluster.wait_until_saved(10s));
    EXPECT_EQ(cluster.get_saver_status().saved_packets, 0U);
    EXPECT_EQ(cluster.count_stored_packets(2), 0U);
    for (const ArchivePeerStatus& peer : cluster.get_status(2).peers) EXPECT_FALSE(peer.is_connected) << peer.name;

    cluster.archives[0].archive->set_config(cluster.network.get_time(), cluster.config);
    cluster.start_archive(1);
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.wait_until_saved(10s));
    EXPECT_TRUE(cluster.run_until([&] { return cluster.count_stored_packets(2) > 0; }, 10s));
  }
}

TEST(RemovedArchive, OneOutdatedConfigurationDoesNotStopSaving) {
  TestCluster cluster;
  remove_last_archive(cluster, {0});
  cluster.start_publisher();
  cluster.run_for(2s);
  cluster.kill_archive(0);
  cluster.publish_for(2s);
  EXPECT_TRUE(cluster.wait_until_saved(10s));
}

TEST(RemovedArchive, AConfigurationThatPredatesAnArchiveDoesNotExcludeIt) {
  TestCluster cluster;
  cluster.config->version = 2;
  remove_last_archive(cluster, {0}, 1);
  cluster.kill_archive(1);
  cluster.start_publisher();
  cluster.publish_for(2s);
  EXPECT_TRUE(cluster.wait_until_saved(10s));
  EXPECT_EQ(cluster.count_stored_packets(2), cluster.get_saver_status().saved_packets);
}

TEST(RemovedArchive, CountsAgainAfterARestartWithALaterConfiguration) {
  TestCluster cluster;
  remove_last_archive(cluster, {0, 1});
  cluster.start_publisher();
  cluster.run_for(2s);
  cluster.kill_archive(1);
  cluster.publish_for(2s);
  EXPECT_FALSE(cluster.wait_until_saved(5s));
  cluster.kill_archive(2);
  cluster.config->version = 2;
  cluster.start_archive(2);
  EXPECT_TRUE(cluster.wait_until_saved(30s));
}

}  // namespace
}  // namespace feedrelay
