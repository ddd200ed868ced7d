// Input that is in the spool before it is published.
#include <gtest/gtest-spi.h>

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

  bool has_log_files() {
    cluster_.run_for(100ms);
    return std::ranges::any_of(publisher_.spool->list_files().value(),
                               [](const FileInfo& file) { return file.name.ends_with(".log"); });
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

class UndecidedInputTest : public WriteAheadTest {
 protected:
  void add_undecided_packets(uint64_t encoder, SequenceRange indexes) {
    for (uint64_t index = indexes.begin; index < indexes.end; ++index) {
      publisher_.add_undecided({encoder, index});
      publisher_.record_silence();
      cluster_.run_for(kInterval);
    }
    cluster_.run_for(kInterval);
  }
  // The decision: the packets that have waited for `count` intervals air with their times.
  void publish_waiting_packets(uint64_t count) {
    for (; count > 0; --count) publisher_.publish({0, next_index_++}, static_cast<int64_t>(count + 1) * kInterval);
    cluster_.run_for(kInterval);
  }
};

TEST_F(UndecidedInputTest, TheNextPublisherSavesTheBackupThatWaitedForATimeout) {
  publish_until(110);
  add_undecided_packets(1, {50, 90});
  const PayloadRecord record = restart_and_replay();
  EXPECT_EQ(record.format_runs(), "0-109 1:50-89");
  EXPECT_TRUE(record.is_complete()) << testing::PrintToString(record.result->problems);
  EXPECT_FALSE(has_log_files());
}

TEST_F(UndecidedInputTest, OnlyThePacketsThatStillWaitAreSaved) {
  publish_until(110);
  add_undecided_packets(0, {110, 130});
  publish_waiting_packets(20);
  publish_until(140);
  add_undecided_packets(0, {141, 170});
  const PayloadRecord record = restart_and_replay();
  EXPECT_EQ(record.format_runs(), "0-139 141-169");
  EXPECT_EQ(record.result->saved_count, 169);
  EXPECT_TRUE(record.is_complete()) << testing::PrintToString(record.result->problems);
}

TEST_F(UndecidedInputTest, AWaitThatEndsWithoutASwitchLeavesNothing) {
  publish_until(110);
  add_undecided_packets(1, {50, 80});
  publish_until(120);
  const PayloadRecord record = restart_and_replay();
  EXPECT_EQ(record.format_runs(), "0-119");
  EXPECT_EQ(record.result->saved_count, 120);
  EXPECT_FALSE(has_log_files());
}

// An open bug: a later correction of the clock would not reach these packets.
TEST_F(UndecidedInputTest, ThePacketsAreSavedIfNoNodeHasConfirmedTheClock) {
  publish_until(110);
  publisher_.get_publication().are_timestamps_final = false;
  add_undecided_packets(1, {50, 90});
  const std::string runs = restart_and_replay().format_runs();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(runs, "0-109 1:50-89"), "runs");
}

TEST_F(UndecidedInputTest, AnOrderlyExitLeavesNothing) {
  publish_until(110);
  add_undecided_packets(1, {50, 80});
  publisher_.stop();
  EXPECT_FALSE(has_log_files());
}

TEST_F(UndecidedInputTest, ThePacketsSurviveRepeatedKillsAndAreSavedOnce) {
  publisher_.has_bulk_path = false;
  publish_until(110);
  add_undecided_packets(1, {50, 90});
  for (Duration lifetime = 1ms; lifetime < 2s; lifetime = lifetime * 3 / 2) {
    publisher_.kill();
    publisher_.start();
    cluster_.run_for(lifetime);
  }
  publisher_.has_bulk_path = true;
  const PayloadRecord record = restart_and_replay();
  EXPECT_EQ(record.format_runs(), "0-109 1:50-89");
  EXPECT_EQ(record.result->saved_count, 150);
  EXPECT_TRUE(record.is_complete()) << testing::PrintToString(record.result->problems);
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
