// Which publishers may save, and which archives they may use.
#include "tests/archive/test_cluster.h"
#include "tests/support/test_revocation.h"

namespace feedrelay {
namespace {

TEST(SavingRights, PatternDoesNotCoverTheFeedOfAnotherVenue) {
  TestCluster cluster;
  for (TestCluster::ArchiveHost& host : cluster.archives) host.has_live_path = false;
  cluster.start_publisher({.publish_feeds = {"*"}, .venue = "arena"});
  cluster.publish_for(6s);
  EXPECT_EQ(cluster.count_stored_packets(0), 0U);
  EXPECT_NE(cluster.get_saver_status().alarms.at(0).message.find("another venue"), std::string::npos);
}

TEST(SavingRights, RevokedArchiveGetsNoBacklogEvenIfItAnswersFirst) {
  TestCluster cluster;
  const Revocation entry =
      sign_revocation({cluster.archives[0].credentials.get_identity().serial, CertificateState::kRevoked, true});
  for (TestCluster::ArchiveHost& host : cluster.archives) host.has_live_path = false;
  for (const size_t index : {1, 2}) {
    cluster.kill_archive(index);
    ASSERT_TRUE(cluster.archives[index].credentials.get_revocations().add_entries({&entry, 1}));
  }
  cluster.start_publisher();
  cluster.publish_for(6s);
  cluster.start_archive(1);
  cluster.publish_for(6s);
  EXPECT_TRUE(cluster.saved.empty());
  cluster.start_archive(2);
  EXPECT_TRUE(cluster.wait_until_saved(20s));
  EXPECT_EQ(cluster.count_stored_packets(0), 0U);
}

TEST(SavingRights, TwoRevokedArchivesThatAnswerFirstDoNotPassAsEachOthersSource) {
  TestCluster cluster(4);
  for (TestCluster::ArchiveHost& host : cluster.archives) host.has_live_path = false;
  for (const size_t index : {0, 1}) {
    const Revocation entry =
        sign_revocation({cluster.archives[index].credentials.get_identity().serial, CertificateState::kRevoked, true});
    for (const size_t honest_index : {2, 3})
      ASSERT_TRUE(cluster.archives[honest_index].credentials.get_revocations().add_entries({&entry, 1}));
  }
  // The revoked archives are near the publisher.
  cluster.network.filter = [&cluster, filter = cluster.network.filter](SentDatagram& datagram) {
    for (const size_t index : {0, 1}) {
      const auto& ip = cluster.archives[index].host->addresses[0].ip;
      if (datagram.source.ip == ip || datagram.destination.ip == ip) datagram.delay = 2ms;
    }
    return filter(datagram);
  };
  cluster.is_publisher_cut_off = true;
  cluster.start_publisher();
  cluster.publish_for(6s);
  cluster.is_publisher_cut_off = false;
  EXPECT_TRUE(cluster.wait_until_saved(20s));
  EXPECT_EQ(cluster.count_stored_packets(0) + cluster.count_stored_packets(1), 0U);
}

TEST(SavingRights, PacketsThatAreStampedBeforeTheGrantStayInTheSpool) {
  TestCluster cluster;
  for (TestCluster::ArchiveHost& host : cluster.archives) host.has_live_path = false;
  cluster.start_publisher({.publish_feeds = {"*"}, .not_before = get_recorded_timestamp(300)});
  cluster.publish_for(4s);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.saved[cluster.epoch], (RangeSet{{300, 800}}));
  EXPECT_EQ(cluster.count_stored_packets(0), 500U);
  EXPECT_NE(cluster.get_saver_status().alarms.at(0).message.find("before the rights"), std::string::npos);
  const uint64_t sent_bytes = cluster.sent_bytes;
  cluster.run_for(2s);
  EXPECT_LT(cluster.sent_bytes - sent_bytes, 100'000U);
}

TEST(SavingRights, EpochsFromBeforeTheGrantDoNotKeepALaterOneFromBeingSaved) {
  TestCluster cluster(2);
  cluster.is_publisher_cut_off = true;
  cluster.start_publisher();
  cluster.publish_for(100ms);
  cluster.run_for(100ms);
  // A spool offers the lowest epochs first.
  cluster.kill_publisher();
  cluster.start_publisher();
  for (uint64_t number = 1; number <= 40; ++number) {
    cluster.saver->add_packet(cluster.network.get_time(), {EpochId{number}, 0, get_recorded_timestamp(0) - 1h},
                              Buffer{1});
    cluster.run_for(100ms);
  }
  cluster.kill_publisher();
  cluster.is_publisher_cut_off = false;
  cluster.start_publisher({.publish_feeds = {"*"}, .not_before = get_recorded_timestamp(0) - 1min});
  cluster.run_for(15s);
  EXPECT_EQ(cluster.saved[EpochId{1000}], (RangeSet{{0, 20}}));
}

}  // namespace
}  // namespace feedrelay
