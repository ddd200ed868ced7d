#include "tests/archive/test_cluster.h"

namespace feedrelay {
namespace {

// The feed has run for 10 s, with 200 packets a second and a keyframe in every 100.
class Follower : public testing::Test {
 protected:
  static constexpr EpochId kFirstEpoch{1000};
  static constexpr EpochId kSecondEpoch{999};
  static constexpr const char* kFeed = TestCluster::kFeed;

  Follower() {
    record_.on_each_packet = [this](const PacketHeader& header) {
      const Duration distance = cluster_.network.get_time().time_since_epoch() - header.timestamp.time_since_epoch();
      min_distance_ = std::min(min_distance_, distance);
      max_distance_ = std::max(max_distance_, distance);
      last_distance_ = distance;
    };
    cluster_.start_publisher();
    cluster_.publish_for(10s);
  }

  void start_following(Duration distance) {
    follower_ = cluster_.start_follower(record_, {kFeed, cluster_.get_next_timestamp() - distance}, distance);
  }

  void stop_following() {
    cluster_.run_for(20s);
    follower_->stop(cluster_.network.get_time());
  }

  void expect_all_packets_from(Sequence first_sequence) {
    EpochRanges expected = cluster_.published;
    expected[kFirstEpoch].remove(SequenceRange{0, first_sequence});
    EXPECT_EQ(record_.packets, expected);
    EXPECT_TRUE(record_.is_complete());
  }

  TestCluster cluster_;
  ReplayRecord record_;
  std::shared_ptr<ReplayFollower> follower_;
  Duration min_distance_ = Duration::max();
  Duration max_distance_ = Duration::min();
  Duration last_distance_{};
};

TEST_F(Follower, KeepsItsDistanceThroughLossAnArchiveCrashAndARestartOfThePublisher) {
  cluster_.loss_fraction = 0.03;
  start_following(8s);
  cluster_.publish_for(10s);
  cluster_.kill_archive(0);
  cluster_.publish_for(20s);
  cluster_.wait_until_saved();
  cluster_.kill_publisher();
  cluster_.start_publisher();
  cluster_.publish_for(10s);
  stop_following();
  expect_all_packets_from(400);
  EXPECT_EQ(record_.epoch_order, (std::vector{kFirstEpoch, kSecondEpoch}));
  EXPECT_LE(max_distance_ - min_distance_, 3ms);
}

TEST_F(Follower, RaisesADistanceThatTheNetworkCannotServe) {
  start_following(0s);
  cluster_.publish_for(20s);
  stop_following();
  expect_all_packets_from(2000);
  EXPECT_LE(max_distance_ - min_distance_, 3ms);
}

TEST_F(Follower, BridgesAnOutageOfTheVenueThatIsShorterThanItsDistance) {
  start_following(10s);
  cluster_.is_publisher_cut_off = true;
  cluster_.publish_for(4s);
  cluster_.is_publisher_cut_off = false;
  cluster_.publish_for(15s);
  stop_following();
  expect_all_packets_from(0);
  EXPECT_LE(max_distance_ - min_distance_, 3ms);
}

TEST_F(Follower, CatchesUpWithoutAGapAfterAllArchivesWereUnreachable) {
  start_following(5s);
  cluster_.publish_for(3s);
  const Duration distance = last_distance_;
  cluster_.archives_hidden_from_client = {0, 1, 2};
  cluster_.publish_for(40s);
  cluster_.archives_hidden_from_client = {};
  cluster_.publish_for(20s);
  stop_following();
  expect_all_packets_from(1000);
  EXPECT_GT(max_distance_, distance + 30s);
  EXPECT_LE(std::chrono::abs(last_distance_ - distance), 3ms);
}

TEST_F(Follower, ReportsPacketsThatAreNotSavedAtTheirTimeAndStaysOnTime) {
  start_following(6s);
  cluster_.archives_hidden_from_publisher = {0, 1, 2};
  cluster_.live_loss_fraction = 0.01;
  for (TestCluster::ArchiveHost& host : cluster_.archives) host.has_live_path = &host == &cluster_.archives.front();
  cluster_.publish_for(20s);
  cluster_.archives_hidden_from_publisher = {};
  cluster_.publish_for(10s);
  stop_following();
  ASSERT_FALSE(record_.gaps.empty());
  RangeSet accounted = record_.packets[kFirstEpoch];
  accounted.add(record_.gaps[kFirstEpoch]);
  EXPECT_EQ(accounted, (RangeSet{{800, 8000}}));
  EXPECT_FALSE(record_.is_complete());
  EXPECT_LE(max_distance_ - min_distance_, 3ms);
}

TEST_F(Follower, EndsByItselfAtTheEndTime) {
  const Selection selection{.feed = kFeed,
                            .from = get_recorded_timestamp(1234),
                            .to = get_recorded_timestamp(3000),
                            .starts_at_keyframe = true};
  follower_ = cluster_.start_follower(record_, selection, 0s);
  cluster_.publish_for(15s);
  EXPECT_TRUE(record_.is_complete());
  EXPECT_EQ(record_.packets, (EpochRanges{{kFirstEpoch, {{1200, 3000}}}}));
}

TEST_F(Follower, WithoutAStartTimeCatchesUpFromTheStartOfTheRecording) {
  follower_ = cluster_.start_follower(record_, {kFeed}, 4s);
  cluster_.publish_for(2s);
  EXPECT_GT(record_.packets[kFirstEpoch].count_members(), 1500);
  stop_following();
  expect_all_packets_from(0);
}

}  // namespace
}  // namespace feedrelay
