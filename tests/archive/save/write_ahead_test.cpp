// Input that is in the spool before it is published.
#include "tests/archive/test_publisher.h"

namespace feedrelay {
namespace {

constexpr Duration kInterval = 10ms;

class WriteAheadTest : public testing::Test {
 protected:
  WriteAheadTest() {
    publisher_.start();
    cluster_.run_for(2s);
  }

  void publish_until(uint64_t end) {
    for (; next_index_ < end; ++next_index_) {
      publisher_.publish({0, next_index_});
      cluster_.run_for(kInterval);
    }
  }
  // Every 25th packet has no final keyframe flag.
  void write_ahead_until(uint64_t end) {
    for (uint64_t index = next_index_; index < end; ++index) {
      const uint64_t distance = index - next_index_;
      publisher_.write_ahead({0, index}, distance, static_cast<int64_t>(distance) * kInterval, index % 25 != 0);
    }
  }
  PayloadRecord restart_and_replay() {
    publisher_.kill();
    publisher_.start();
    cluster_.run_for(8s);
    publisher_.stop();
    return replay_payloads(cluster_);
  }

  TestCluster cluster_;
  TestPublisher publisher_{cluster_, 100};
  uint64_t next_index_ = 0;
};

TEST_F(WriteAheadTest, TheNextPublisherSavesWhatAKilledOneHadWrittenAhead) {
  publish_until(100);
  write_ahead_until(301);
  publish_until(160);
  const PayloadRecord record = restart_and_replay();
  EXPECT_EQ(record.format_runs(), "0-300");
  EXPECT_TRUE(record.is_complete());
}

TEST_F(WriteAheadTest, ARecoveredLeadLetsNoPacketBeReplayedBeforeItsSlot) {
  cluster_.config->delay = 10s;
  for (size_t index = 0; index < cluster_.archives.size(); ++index)
    cluster_.archives[index].archive->set_config(cluster_.network.get_time(), cluster_.config);
  publish_until(100);
  const WallTime last_time = publisher_.get_time() - kInterval;
  write_ahead_until(700);
  cluster_.run_for(50ms);
  publisher_.kill();
  publisher_.start();
  cluster_.run_for(3s);
  EXPECT_EQ(replay_payloads(cluster_, {TestCluster::kFeed, {}, last_time}).format_runs(), "0-98");
  EXPECT_GE(publisher_.get_time(), last_time + 10s - kInterval);
}

TEST_F(WriteAheadTest, SavesAnEpochThatWasOnlyWrittenAhead) {
  write_ahead_until(40);
  cluster_.run_for(50ms);
  EXPECT_EQ(restart_and_replay().format_runs(), "0-39");
}

TEST_F(WriteAheadTest, ALongLeadSurvivesAPowerLoss) {
  publish_until(100);
  write_ahead_until(1000);
  publish_until(300);
  publisher_.kill();
  publisher_.spool->lose_power();
  EXPECT_EQ(restart_and_replay().format_runs(), "0-999");
}

TEST_F(WriteAheadTest, TheSpoolKeepsTheFinalKeyframeFlag) {
  publisher_.has_live_path = publisher_.has_bulk_path = false;
  publish_until(10);
  write_ahead_until(90);
  publish_until(100);
  publisher_.has_bulk_path = true;
  EXPECT_EQ(restart_and_replay().keyframe_count, 2);
}

TEST_F(WriteAheadTest, SavesNothingEarlyAndDiscardsWhatAReplacedEpochHasNotPublished) {
  publisher_.has_live_path = false;
  publish_until(100);
  write_ahead_until(150);
  cluster_.run_for(6s);
  EXPECT_EQ(publisher_.saved.size(), 100);
  publisher_.stand_by();
  cluster_.run_for(1s);
  publisher_.stop();
  EXPECT_EQ(restart_and_replay().format_runs(), "0-99");
}

}  // namespace
}  // namespace feedrelay
