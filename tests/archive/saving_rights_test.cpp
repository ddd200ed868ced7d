// Which publishers may save, and which archives they may use.
#include "tests/archive/test_cluster.h"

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

}  // namespace
}  // namespace feedrelay
