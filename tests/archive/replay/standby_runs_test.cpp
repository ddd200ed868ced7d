// A standby can have packets of which no archive knows. A replay says so until that standby has reported.
#include <gtest/gtest-spi.h>

#include "tests/archive/test_publisher.h"

namespace feedrelay {
namespace {

constexpr const char* kFeed = TestCluster::kFeed;
constexpr EpochId kRunId{77};

class StandbyRuns : public testing::Test {
 protected:
  // The standby has reached only an ingest, which has passed its run on to the active publisher.
  StandbyRuns() {
    main_.start();
    standby_.is_accepted = standby_.has_live_path = standby_.has_bulk_path = false;
    standby_.start();
    standby_.get_record().role = EpochRole::kStandby;
    cluster_.run_for(1s);
    const StandbyRun run{kRunId, standby_.get_spool_history().value().spool_id, main_.get_time(), main_.get_time()};
    standby_.get_publication().standby_run = run;
    main_.get_publication().other_standby_runs = {run};
  }

  void publish(const std::vector<TestPublisher*>& publishers, uint64_t count) {
    for (; count > 0; --count, ++index_) {
      for (TestPublisher* publisher : publishers) publisher->publish({0, index_});
      cluster_.run_for(10ms);
    }
  }
  // Only the standby's input has `lost_count` payloads from 100 on.
  void publish_with_loss(uint64_t lost_count) {
    publish({&main_, &standby_}, 100);
    publish({&standby_}, lost_count);
    publish({&main_, &standby_}, 200 - lost_count);
    main_.stop();
  }
  void stop_standby() {
    standby_.has_bulk_path = true;
    standby_.get_publication().standby_run.value().has_ended = true;
    standby_.stop();
  }
  void expect_replay(bool is_complete, std::string_view runs, const std::vector<EpochId>& open_epochs) {
    const PayloadRecord replay = replay_payloads(cluster_);
    EXPECT_EQ(replay.is_complete(), is_complete) << testing::PrintToString(replay.result->problems);
    EXPECT_EQ(replay.format_runs(), runs);
    EXPECT_EQ(replay.result->open_epochs, open_epochs);
  }
  void restart_archives() {
    for (const size_t index : {0U, 1U}) cluster_.kill_archive(index, true);
    for (const size_t index : {0U, 1U}) cluster_.start_archive(index);
  }

  TestCluster cluster_{2};
  TestPublisher main_{cluster_, 110};
  TestPublisher standby_{cluster_, 111};
  uint64_t index_ = 0;
};

TEST_F(StandbyRuns, AStandbyThatNoArchiveHasHeardIsListedAsOpen) {
  publish_with_loss(2);
  expect_replay(true, "0-99 102-299", {kRunId});
  stop_standby();
  expect_replay(true, "0-299", {});
}

// A known issue: journal/bugs/dead-standby-keeps-replays-incomplete.md.
TEST_F(StandbyRuns, ARangeBeyondAMatchIsCompleteAfterAStandbyIsGoneForGood) {
  standby_.kill();
  publish({&main_}, 100);
  main_.stop();
  cluster_.run_for(1min);
  const bool is_complete = replay_payloads(cluster_, {kFeed, {}, main_.get_time() - 30s}).is_complete();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_complete), "is_complete");
}

TEST_F(StandbyRuns, ADeletionNamesSuchAStandby) {
  publish_with_loss(2);
  cluster_.run_for(5s);
  const Selection selection{kFeed, main_.get_time() - 8s, main_.get_time() - 7s};
  const DeletionResult deletion = cluster_.delete_packets(selection);
  ASSERT_EQ(deletion.open_problems.size(), 1U);
  EXPECT_NE(deletion.open_problems.front().find("--epoch 77 --first-sequence 0"), std::string::npos);
  stop_standby();
  EXPECT_TRUE(cluster_.delete_packets(selection).open_problems.empty());
}

TEST_F(StandbyRuns, APauseThatSuchAStandbyMayFillIsIncomplete) {
  publish_with_loss(100);
  restart_archives();
  expect_replay(false, "0-99 200-299", {kRunId});
  stop_standby();
  cluster_.run_for(1s);
  restart_archives();
  expect_replay(true, "0-299", {});
}

TEST_F(StandbyRuns, ARunEndsAfterItsRecordingHasLeftTheSpool) {
  publish_with_loss(100);
  standby_.stand_by();
  standby_.has_bulk_path = true;
  cluster_.run_for(20s);
  expect_replay(true, "0-299", {kRunId});
  stop_standby();
  expect_replay(true, "0-299", {});
}

TEST_F(StandbyRuns, AnArchiveWithANewDiskLearnsOfTheRunFromItsPeer) {
  publish_with_loss(100);
  for (const size_t index : {0U, 1U}) {
    cluster_.wipe_archive(index);
    cluster_.start_archive(index);
    cluster_.run_for(10s);
  }
  expect_replay(false, "0-99 200-299", {kRunId});
}

TEST_F(StandbyRuns, TheNextPublisherOfTheSpoolEndsTheRun) {
  publish_with_loss(100);
  standby_.kill();
  standby_.has_bulk_path = true;
  standby_.start();
  standby_.stop();
  expect_replay(true, "0-299", {});
}

TEST_F(StandbyRuns, AnOperatorEndsTheRunUntilTheStandbyReturns) {
  publish({&main_}, 100);
  publish({}, 100);
  publish({&main_}, 100);
  main_.stop();
  const DeletionResult result = cluster_.delete_packets({.feed = kFeed, .epoch = kRunId, .first_sequence = 0});
  ASSERT_FALSE(result.error);
  EXPECT_EQ(result.epoch_end, (StreamPosition{kRunId, 0}));
  restart_archives();
  expect_replay(true, "0-99 200-299", {});
  standby_.get_publication().standby_run.value().monitored_end = standby_.get_time();
  standby_.has_bulk_path = true;
  cluster_.run_for(10s);
  expect_replay(true, "0-99 200-299", {kRunId});
}

TEST_F(StandbyRuns, ARangeBeforeTheStandbysUnreportedInputHasNoOpenEpoch) {
  publish({&main_}, 100);
  const WallTime end_time = main_.get_time();
  publish({&main_}, 100);
  main_.get_publication().other_standby_runs.front().unknown_start = end_time;
  main_.stop();
  EXPECT_EQ(replay_payloads(cluster_, {kFeed, {}, end_time}).result->open_epochs, std::vector<EpochId>{});
  EXPECT_EQ(replay_payloads(cluster_, {kFeed, {}, end_time + 10ms}).result->open_epochs, std::vector{kRunId});
}

TEST_F(StandbyRuns, AnEndedEpochIsListedAsOpenWhileItsPacketsAreOnlyInTheSpool) {
  publish_with_loss(2);
  const EpochId recorded_epoch = standby_.epoch;
  standby_.spool->conditions.read_failure_fraction = 1;
  standby_.stand_by();
  standby_.get_publication().standby_run.value().has_ended = true;
  standby_.has_bulk_path = true;
  cluster_.run_for(10s);
  const PayloadRecord replay = replay_payloads(cluster_);
  EXPECT_EQ(replay.format_runs(), "0-99 102-299");
  EXPECT_EQ(replay.result->open_epochs, std::vector{recorded_epoch});
}

}  // namespace
}  // namespace feedrelay
