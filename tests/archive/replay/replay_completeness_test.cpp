// A replay is complete only on proof, and a deletion leaves nothing of its selection to be served.
#include "tests/archive/test_deletion.h"
#include "tests/archive/test_publisher.h"

namespace feedrelay {
namespace {

constexpr const char* kFeed = TestCluster::kFeed;
constexpr Duration kPacketInterval = 10ms;

class ReplayCompleteness : public testing::Test {
 protected:
  ReplayCompleteness() {
    main_.start();
    cluster_.run_for(1s);
  }

  void publish(const std::vector<TestPublisher*>& publishers, uint64_t count, uint64_t encoder = 0) {
    for (; count > 0; --count) {
      for (TestPublisher* publisher : publishers) publisher->publish({encoder, times_.size()});
      times_.push_back(kTestStartWallTime + cluster_.network.get_time().time_since_epoch());
      cluster_.run_for(kPacketInterval);
    }
  }
  void publish(uint64_t count) { publish({&main_}, count); }
  static void set_connected(TestPublisher& publisher, bool is_connected) {
    publisher.is_accepted = publisher.has_live_path = publisher.has_bulk_path = is_connected;
  }
  void restart_archives(Duration downtime = 0s) {
    for (const size_t index : {0U, 1U}) cluster_.kill_archive(index, true);
    if (downtime > 0s) cluster_.run_for(downtime);
    for (const size_t index : {0U, 1U}) cluster_.start_archive(index);
  }
  void expect_replay(const Selection& selection, bool is_complete, std::string_view runs) {
    const PayloadRecord replay = replay_payloads(cluster_, selection);
    EXPECT_EQ(replay.is_complete(), is_complete) << testing::PrintToString(replay.result->problems);
    EXPECT_EQ(replay.format_runs(), runs);
  }

  TestCluster cluster_{2};
  TestPublisher main_{cluster_, 110};
  TestPublisher standby_{cluster_, 111};
  std::vector<WallTime> times_;  // By payload index.
};

TEST_F(ReplayCompleteness, ARangeThatEndsInTheSpoolOfAPublisherThatIsCutOffIsIncomplete) {
  publish(200);
  set_connected(main_, false);
  publish(1000);
  expect_replay({kFeed, times_[100], times_[600]}, false, "100-199");
  restart_archives();
  expect_replay({kFeed, times_[100], times_[600]}, false, "100-199");
  expect_replay({kFeed, times_[50], times_[150]}, true, "50-149");
  set_connected(main_, true);
  main_.stop();
  restart_archives(1h);
  expect_replay({kFeed, times_[100], times_.back() + 1h}, true, "100-1199");
}

class LateTakeoverCompleteness : public ReplayCompleteness, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsSeamless, LateTakeoverCompleteness, testing::Bool());

TEST_P(LateTakeoverCompleteness, TheTimeBeforeTheTakeoverMayStillBeInTheReplacedSpool) {
  standby_.start();
  publish(200);
  EpochCut cut = main_.make_cut(standby_, GetParam());
  set_connected(main_, false);
  publish(500);
  cut.takeover_time = standby_.get_time();
  if (!cut.is_seamless) cut.successor_start = standby_.get_time();
  standby_.start_epoch(cut);
  publish({&main_, &standby_}, 500);
  expect_replay({kFeed, times_[100], times_[800]}, false, "100-199 700-799");
  expect_replay({kFeed, times_[700], times_[800]}, true, "700-799");
  main_.has_bulk_path = true;
  main_.stop();
  expect_replay({kFeed, times_[100], times_[800]}, true, "100-799");
}

TEST_F(ReplayCompleteness, TheTimeBeforeTheKeyframeOfAnotherStreamMayStillBeInTheReplacedSpool) {
  standby_.start();
  publish(200);
  EpochCut cut = main_.make_cut(standby_, false);
  set_connected(main_, false);
  publish(50);
  cut.takeover_time = cut.successor_start = standby_.get_time();
  standby_.start_epoch(cut);
  publish({&standby_}, 200, 1);
  expect_replay({kFeed, times_[100], times_[300]}, false, "100-199 1:250-299");
  expect_replay({kFeed, times_[250], times_[300]}, true, "1:250-299");
  // The publisher reports its packets, and cannot read them yet.
  main_.spool->conditions.read_failure_fraction = 1;
  main_.has_bulk_path = true;
  main_.stand_by();
  cluster_.run_for(5s);
  expect_replay({kFeed, times_[100], times_[300]}, false, "100-199 1:250-299");
  main_.kill();
  main_.spool->conditions = {};
  main_.start();
  main_.stop();
  expect_replay({kFeed, times_[100], times_[300]}, true, "100-249 1:250-299");
}

TEST_F(ReplayCompleteness, APauseOfTheSuccessorMayStillBeInTheReplacedSpool) {
  standby_.start();
  publish(200);
  standby_.start_epoch(main_.make_cut(standby_, true));
  set_connected(main_, false);
  publish({&main_, &standby_}, 10);
  publish(190);
  publish({&main_, &standby_}, 200);
  expect_replay({kFeed, times_[100], times_[500]}, false, "100-209 400-499");
  expect_replay({kFeed, times_[100], times_[300]}, false, "100-209");
  expect_replay({kFeed, times_[300], times_[500]}, false, "400-499");
  expect_replay({kFeed, times_[400], times_[500]}, true, "400-499");
  main_.has_bulk_path = true;
  main_.stop();
  expect_replay({kFeed, times_[100], times_[500]}, true, "100-499");
}

TEST_F(ReplayCompleteness, TheDowntimeAndLaterPausesOfARestartedSuccessorMayStillBeInTheReplacedSpool) {
  standby_.start();
  publish(200);
  standby_.start_epoch(main_.make_cut(standby_, true));
  set_connected(main_, false);
  publish({&main_, &standby_}, 200);
  standby_.kill();
  publish(100);
  standby_.start();
  publish({&main_, &standby_}, 200);
  publish(100);
  publish({&main_, &standby_}, 200);
  expect_replay({kFeed, times_[300], times_[600]}, false, "300-399 500-599");
  expect_replay({kFeed, times_[300], times_[480]}, false, "300-399");
  expect_replay({kFeed, times_[420], times_[600]}, false, "500-599");
  expect_replay({kFeed, times_[600], times_[900]}, false, "600-699 800-899");
  expect_replay({kFeed}, false, "0-399 500-699 800-999");
  expect_replay({kFeed, times_[100], times_[400]}, true, "100-399");
  expect_replay({kFeed, times_[500], times_[700]}, true, "500-699");
  expect_replay({kFeed, times_[800]}, true, "800-999");
  main_.has_bulk_path = true;
  main_.stop();
  expect_replay({kFeed}, true, "0-999");
}

TEST_F(ReplayCompleteness, AnOperatorEndsTheDoubtAboutAReplacedHostThatNeverReturns) {
  standby_.start();
  publish(200);
  standby_.start_epoch(main_.make_cut(standby_, true));
  main_.kill();
  publish({&standby_}, 200);
  standby_.stop();
  expect_replay({kFeed}, true, "0-399");
  for (const size_t index : {0U, 1U}) cluster_.kill_archive(index);
  cluster_.run_for(62min);
  for (const size_t index : {0U, 1U}) cluster_.start_archive(index);
  standby_.start();
  cluster_.run_for(2s);
  publish({&standby_}, 200);
  standby_.stop();
  cluster_.run_for(1min);
  const Selection selection{kFeed, times_[400] - 1min, times_.back() + 1min};
  expect_replay({kFeed, times_[400], times_.back()}, true, "400-598");
  expect_replay(selection, false, "400-599");
  ASSERT_FALSE(cluster_.delete_packets({.feed = kFeed, .epoch = main_.epoch, .first_sequence = 200}).error);
  expect_replay(selection, true, "400-599");
}

// The archives have the same data whether the replaced host has crashed, or is cut off and still recording.
class ReplacedHostCompleteness : public ReplayCompleteness, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(HasCrashed, ReplacedHostCompleteness, testing::Bool());

TEST_P(ReplacedHostCompleteness, TheTimeBeforeALaterEventIsIncompleteUntilTheReplacedSpoolReturns) {
  const bool has_crashed = GetParam();
  standby_.start();
  publish(200);
  standby_.start_epoch(main_.make_cut(standby_, true));
  set_connected(main_, false);
  if (has_crashed) main_.kill();
  publish({&standby_}, 200);
  standby_.stop();
  cluster_.run_for(20s);
  publish(has_crashed ? std::vector<TestPublisher*>{} : std::vector{&main_}, 200);
  standby_.start();
  publish({&standby_}, 200);
  standby_.stop();
  expect_replay({kFeed, times_[400]}, false, "600-799");
  expect_replay({kFeed, times_[600]}, true, "600-799");
  main_.has_bulk_path = true;
  if (has_crashed) main_.start();
  main_.stop();
  expect_replay({kFeed, times_[400]}, true, has_crashed ? "600-799" : "400-799");
}

// A dropout of at most kMaxSeamlessPause looks like the spacing of packets, and only the absent spool could tell.
TEST_F(ReplayCompleteness, AShortDropoutOfTheSuccessorLeavesTheReplacedEpochListedAsOpen) {
  standby_.start();
  publish(200);
  standby_.start_epoch(main_.make_cut(standby_, true));
  set_connected(main_, false);
  publish({&main_, &standby_}, 200);
  publish(30);
  publish({&main_, &standby_}, 200);
  const Selection selection{kFeed, times_[100], times_[500]};
  const PayloadRecord replay = replay_payloads(cluster_, selection);
  EXPECT_EQ(replay.format_runs(), "100-399 430-499");
  EXPECT_EQ(replay.result->open_epochs, std::vector{main_.epoch});
  main_.has_bulk_path = true;
  main_.stop();
  expect_replay(selection, true, "100-499");
  EXPECT_TRUE(replay_payloads(cluster_, selection).result->open_epochs.empty());
}

TEST_F(ReplayCompleteness, TheTimeAfterAnHourWithoutAnEpochMayStillBeInTheReplacedSpool) {
  standby_.start();
  publish(200);
  standby_.start_epoch(main_.make_cut(standby_, true));
  set_connected(main_, false);
  publish({&main_, &standby_}, 200);
  standby_.stop();
  for (const size_t index : {0U, 1U}) cluster_.kill_archive(index);
  cluster_.run_for(62min);
  for (const size_t index : {0U, 1U}) cluster_.start_archive(index);
  publish(200);
  standby_.start();
  publish({&main_, &standby_}, 200);
  standby_.stop();
  const PayloadRecord replay = replay_payloads(cluster_, {kFeed, times_[400]});
  EXPECT_EQ(replay.format_runs(), "600-799");
  EXPECT_FALSE(replay.is_complete());
  main_.has_bulk_path = true;
  main_.stop();
  expect_replay({kFeed, times_[400]}, true, "400-799");
}

class LateCopyCompleteness : public ReplayCompleteness, public testing::WithParamInterface<uint64_t> {
 protected:
  // `main_` is down from payload 200 to 399. `standby_` records those below `recording_end`, each 400 ms later.
  void record_downtime(uint64_t recording_end, uint64_t loop_length = 1000) {
    constexpr uint64_t kLagCount = 40;
    standby_.start();
    standby_.is_accepted = standby_.has_live_path = false;
    for (uint64_t index = 0; index < 600; ++index) {
      if (index == 200) main_.kill();
      if (index == 400) main_.start();
      if (main_.is_running()) main_.publish({0, index % loop_length});
      if (index >= 100 && index - kLagCount < recording_end) standby_.publish({0, (index - kLagCount) % loop_length});
      publish({}, 1);
    }
    main_.stop();
    standby_.stop();
  }
};
INSTANTIATE_TEST_SUITE_P(RecordingEnd, LateCopyCompleteness, testing::Values(390, 400, 401, 402, 430));

TEST_P(LateCopyCompleteness, AStandbysRecordingOfADowntimeIsReplayedToItsEnd) {
  record_downtime(GetParam());
  const std::string gap = GetParam() < 400 ? fmt::format("{} 400-", GetParam() - 1) : "";
  expect_replay({kFeed}, true, "0-" + gap + "599");
  expect_replay({kFeed, times_[300]}, true, "260-" + gap + "599");
  expect_replay({kFeed, times_[450]}, true, "450-599");
}

// No link says which pass of the loop the standby has recorded, so the replay is incomplete.
TEST_F(LateCopyCompleteness, OverlappingRecordingsOfALoopRepeatNoPacket) {
  record_downtime(430, 150);
  expect_replay({kFeed}, false, "0-149 0-149 0-149 0-149");
}

// A standby whose input is earlier by 1.1 s would have recorded the same payloads at the same times.
TEST_F(LateCopyCompleteness, DisjointRecordingsOfALoopThatFitAtAnotherPassAreIncomplete) {
  record_downtime(390, 150);
  const PayloadRecord replay = replay_payloads(cluster_);
  EXPECT_FALSE(replay.is_complete());
  EXPECT_NE(testing::PrintToString(replay.result->problems).find("carry a loop"), std::string::npos);
  EXPECT_EQ(replay.format_runs(), "0-149 0-149 0-89 100-149 0-149");
  const PayloadRecord clip = replay_payloads(cluster_, {kFeed, times_[350], times_[450]});
  EXPECT_FALSE(clip.is_complete());
  EXPECT_EQ(clip.format_runs(), "10-89 100-149");
}

TEST_F(ReplayCompleteness, ARangeThatEndsInTheSilenceOfAnEncoderIsComplete) {
  publish(200);
  cluster_.run_for(3s);
  expect_replay({kFeed, times_[0], main_.get_time()}, true, "0-199");
}

TEST_F(ReplayCompleteness, TheClockOfTheClientDoesNotMatter) {
  publish(200);
  EXPECT_FALSE(replay_payloads(cluster_, {kFeed, {}, main_.get_time() + 18s}, {{}, {}, {"*"}}, 30s).is_complete());
  // An end within the timeout is waited for.
  const WallTime end_time = main_.get_time() + 8s;
  EXPECT_TRUE(replay_payloads(cluster_, {kFeed, {}, end_time}, {{}, {}, {"*"}}, 30s).is_complete());
  EXPECT_GT(main_.get_time(), end_time);
}

TEST_F(ReplayCompleteness, AnEndBeyondTheTimeoutIsIncompleteWithoutAPublisher) {
  publish(200);
  main_.stop();
  expect_replay({kFeed, {}, main_.get_time() + 1min}, false, "0-199");
  expect_replay({kFeed, {}, main_.get_time() + 1min, main_.epoch}, true, "0-199");
}

TEST_F(ReplayCompleteness, AFutureEndIncludesAPublisherThatStartsJustBeforeIt) {
  publish(200);
  main_.stop();
  const WallTime end_time = main_.get_time() + 6s;
  PayloadRecord replay;
  const auto is_finished = [&] {
    if (!main_.is_running() && main_.get_time() > end_time - 100ms) {
      main_.start();
      main_.publish({0, 200});
    }
    return replay.result.has_value();
  };
  cluster_.run_replay(replay, is_finished, {{kFeed, {}, end_time}}, {{}, {}, {"*"}});
  EXPECT_TRUE(replay.is_complete()) << testing::PrintToString(replay.result->problems);
  EXPECT_EQ(replay.format_runs(), "0-200");
}

TEST_F(ReplayCompleteness, TheNextPublisherOfASpoolEndsTheEpochOfAKilledOne) {
  publish(200);
  cluster_.run_for(2s);
  main_.kill();
  standby_.start();
  cluster_.run_for(5s);
  publish({&standby_}, 200);
  standby_.stop();
  expect_replay({kFeed}, false, "0-399");
  expect_replay({kFeed, times_[200]}, true, "200-399");
  main_.start();
  main_.stop();
  expect_replay({kFeed}, true, "0-399");
  EXPECT_EQ(main_.spool->get_used_bytes(), 0U);
}

TEST_F(ReplayCompleteness, OfferedPacketsBetweenOthersAreGaps) {
  publish(200);
  const EpochId first_epoch = main_.epoch;
  set_connected(main_, false);
  publish(200);
  main_.start_epoch();
  const EpochId second_epoch = main_.epoch;
  publish(300);
  main_.start_epoch();
  main_.spool->conditions = {1h, 1h};
  set_connected(main_, true);
  publish(500);
  for (const Selection& selection : {Selection{kFeed}, Selection{kFeed, times_[0], times_[1000]}})
    EXPECT_EQ(replay_payloads(cluster_, selection).gaps,
              (EpochRanges{{first_epoch, {{200, 400}}}, {second_epoch, {{0, 300}}}}));
}

TEST_F(ReplayCompleteness, AnEpochThatOnlyTheLivePathHasDescribedMayLackItsStart) {
  set_connected(main_, false);
  publish(200);
  main_.has_live_path = true;
  publish(200);
  EXPECT_EQ(replay_payloads(cluster_).gaps, (EpochRanges{{main_.epoch, {{0, 200}}}}));
}

TEST_F(ReplayCompleteness, PacketsBeforeACutAreAGapAlsoInABoundedRange) {
  standby_.start();
  publish(200);
  cluster_.run_for(1s);
  set_connected(main_, false);
  publish(200);
  standby_.start_epoch(main_.make_cut(standby_, true));
  main_.kill();
  publish({&standby_}, 300);
  EXPECT_EQ(replay_payloads(cluster_, {kFeed, times_[0], times_[600]}).gaps,
            (EpochRanges{{main_.epoch, {{200, 400}}}}));
  expect_replay({kFeed, times_[400], times_[600]}, true, "400-599");
}

TEST_F(ReplayCompleteness, ADeletionAcrossEpochsIsAGapOnlyBetweenOthers) {
  for (int count = 0; count < 3; ++count) {
    if (count > 0) main_.start();
    publish(200);
    main_.stop();
  }
  ASSERT_FALSE(cluster_.delete_packets({kFeed, times_[100], times_[500]}).error);
  for (const bool is_restarted : {false, true}) {
    if (is_restarted) restart_archives();
    EXPECT_EQ(replay_payloads(cluster_).result->gap_packet_count, 400U);
    expect_replay({kFeed, times_[300]}, true, "500-599");
    expect_replay({kFeed, {}, times_[300]}, true, "0-99");
  }
}

TEST_F(ReplayCompleteness, DeletingTheLastKnownPacketsDoesNotEndTheirEpoch) {
  publish(200);
  set_connected(main_, false);
  publish(1000);
  ASSERT_FALSE(cluster_.delete_packets({kFeed, times_[100], times_[300]}).error);
  expect_replay({kFeed, {}, times_[800]}, false, "0-99");
  ASSERT_FALSE(cluster_.delete_packets({kFeed, {}, times_[300]}).error);
  expect_replay({kFeed, times_[400], times_[800]}, false, "");
}

TEST_F(ReplayCompleteness, AReplacedPublisherDoesNotRestoreDeletedPayloads) {
  standby_.start();
  publish(200);
  cluster_.run_for(1s);
  set_connected(main_, false);
  publish(1);
  standby_.start_epoch(main_.make_cut(standby_, true));
  publish({&main_, &standby_}, 1500);
  const DeletionResult deletion = cluster_.delete_packets({kFeed, times_[500], times_[700]});
  ASSERT_FALSE(deletion.error);
  EXPECT_EQ(deletion.open_problems.size(), 1U);
  main_.has_bulk_path = true;
  main_.stop();
  standby_.stop();
  expect_replay({kFeed}, false, "0-499 700-1700");
}

TEST_F(ReplayCompleteness, ADeletionCoversPacketsThatNoArchiveKnewOf) {
  publish(200);
  set_connected(main_, false);
  publish(400);
  ASSERT_FALSE(cluster_.delete_packets({kFeed, times_[100], times_[300]}).error);
  set_connected(main_, true);
  main_.stop();
  expect_replay({kFeed}, false, "0-99 300-599");
  resume_deletions(cluster_);
  for (const bool is_restarted : {false, true}) {
    if (is_restarted) restart_archives();
    expect_replay({kFeed}, false, "0-99 300-599");
    expect_replay({kFeed, times_[300]}, true, "300-599");
    expect_replay({kFeed, {}, times_[100]}, true, "0-99");
    EXPECT_EQ(cluster_.count_stored_packets(0), 400U);
  }
}

TEST_F(ReplayCompleteness, ADeletionCoversAnEpochThatNoArchiveKnewOf) {
  set_connected(main_, false);
  publish(400);
  main_.kill();
  ASSERT_FALSE(cluster_.delete_packets({kFeed, times_[100]}).error);
  restart_archives();
  set_connected(main_, true);
  main_.start();
  publish(100);
  main_.stop();
  expect_replay({kFeed}, false, "0-99 400-499");
}

TEST_F(ReplayCompleteness, ADeletionOfASequenceRangeCoversPacketsThatNoArchiveKnewOf) {
  publish(200);
  set_connected(main_, false);
  publish(400);
  ASSERT_FALSE(cluster_.delete_packets({.feed = kFeed, .first_sequence = 100, .last_sequence = 299}).error);
  set_connected(main_, true);
  main_.start_epoch();
  publish(200);
  main_.stop();
  expect_replay({kFeed}, false, "0-99 300-799");
}

TEST_F(ReplayCompleteness, ADeletionKeepsLaterPacketsWhateverThePublishersClock) {
  for (const Duration clock_error : {-86400s, -8s, 0s, 8s}) {
    times_.clear();
    main_.clock_error = clock_error;
    main_.start_epoch();
    set_connected(main_, false);
    publish(200);
    ASSERT_FALSE(cluster_.delete_packets({kFeed}).error);
    publish(100);
    set_connected(main_, true);
    publish(100);
    main_.start_epoch();
    publish(100);
    main_.stop();
    resume_deletions(cluster_);
    expect_replay({kFeed}, true, "200-499");
    main_.start();
  }
}

// Archive 2 saves the backlog before it learns of the deletion, and tells its peers that those packets exist.
TEST(DeletionScope, AppliesToPacketsThatAnArchiveSavedBeforeItGotTheOrder) {
  TestCluster cluster;
  TestPublisher publisher(cluster, 110);
  publisher.has_live_path = publisher.has_bulk_path = false;
  publisher.start();
  const WallTime start_time = publisher.get_time();
  for (uint64_t index = 0; index < 400; ++index) {
    publisher.publish({0, index});
    cluster.run_for(kPacketInterval);
  }
  cluster.kill_archive(2);
  ASSERT_FALSE(cluster.delete_packets({kFeed, start_time + 1s, start_time + 3s}).error);
  for (const size_t index : {0U, 1U}) cluster.kill_archive(index);
  // A publisher trusts an archive only once another node has sent its revocations.
  cluster.start_archive(0);
  publisher.has_bulk_path = true;
  cluster.archives[0].file_system->conditions.capacity_bytes = 0;
  cluster.run_for(5s);
  cluster.kill_archive(0);
  cluster.start_archive(2);
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_status(2).is_open && cluster.count_stored_packets(2) == 400; }, 20s));
  publisher.kill();
  cluster.archives[0].file_system->conditions = {};
  for (const size_t index : {0U, 1U}) cluster.start_archive(index);
  cluster.run_for(15s);
  resume_deletions(cluster);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(cluster.count_stored_packets(index), 200U);
    EXPECT_TRUE(cluster.get_status(index).is_caught_up);
  }
  EXPECT_EQ(replay_payloads(cluster).format_runs(), "0-99 300-399");
}

TEST_F(ReplayCompleteness, AReplacedPublishersBacklogFillsAHoleInTheInputOfItsStandby) {
  standby_.start();
  publish(200);
  cluster_.run_for(1s);
  set_connected(main_, false);
  standby_.start_epoch(main_.make_cut(standby_, true));
  publish({&main_, &standby_}, 300);
  publish(20);
  publish({&main_, &standby_}, 1480);
  main_.has_bulk_path = true;
  main_.stop();
  standby_.stop();
  expect_replay({kFeed}, true, "0-1999");
  expect_replay({.feed = kFeed, .epoch = main_.epoch}, true, "0-1999");
  EXPECT_EQ(main_.saved.size(), 2000U);
}

// Archives 0 and 1 save an epoch while archive 2 is cut off. Then archive 0 fails, and archive 1 restarts. Archives 1
// and 2 have the same state as if that epoch had never existed and the disk had not been restored.
TEST(ReplayQuorum, AnArchiveThatRestartsWhileAnotherIsDownCannotVouchForItsDisk) {
  for (const bool is_restored : {false, true}) {
    TestCluster cluster;
    cluster.start_publisher();
    cluster.publish_for(2s);
    cluster.saver->finish();
    ASSERT_TRUE(cluster.wait_until_saved());
    cluster.run_for(5s);
    const EpochRanges first_packets = cluster.published;
    const SimulatedFileSystem snapshot(*cluster.archives[1].file_system);
    cluster.archives[2].is_cut_off = true;
    if (is_restored) {
      cluster.kill_publisher();
      cluster.start_publisher();
      cluster.publish_for(2s);
      ASSERT_TRUE(cluster.wait_until_saved(20s));
    }
    cluster.kill_publisher();
    cluster.kill_archive(0);
    cluster.restore_archive(1, snapshot);
    cluster.archives[2].is_cut_off = false;
    cluster.run_for(10s);
    const ReplayRecord record = cluster.replay();
    EXPECT_EQ(record.packets, first_packets);
    EXPECT_FALSE(record.is_complete());
    EXPECT_NE(record.result->problems.at(0).find("cannot vouch"), std::string::npos);
    cluster.start_archive(0);
    cluster.run_for(10s);
    const ReplayRecord later_record = cluster.replay();
    EXPECT_EQ(later_record.packets, cluster.saved);
    EXPECT_TRUE(later_record.is_complete());
  }
}

TEST_F(ReplayCompleteness, ADeletionIsUnfinishedIfItsTimeLiesAmongUnsavedPackets) {
  publish(200);
  set_connected(main_, false);
  publish(400);
  main_.has_live_path = true;
  publish(200);
  const Selection selection{kFeed, times_[100], times_[400]};
  EXPECT_EQ(cluster_.delete_packets(selection).open_problems.size(), 1U);
  set_connected(main_, true);
  main_.stop();
  expect_replay({kFeed}, false, "0-99 400-799");
  EXPECT_TRUE(resume_deletions(cluster_).open_problems.empty());
  EXPECT_EQ(cluster_.count_stored_packets(0), 500U);
  expect_replay({kFeed}, false, "0-99 400-799");
}

TEST_F(ReplayCompleteness, ADeletionIncludesOfferedPackets) {
  publish(200);
  main_.spool->conditions = {20s, 20s};
  main_.has_live_path = false;
  publish(200);
  cluster_.run_for(1s);
  ASSERT_FALSE(cluster_.delete_packets({kFeed, times_[100]}).error);
  main_.spool->conditions = {};
  cluster_.run_for(1min);
  expect_replay({kFeed}, true, "0-99");
}

TEST_F(ReplayCompleteness, AReplayEndsIfTheGrantStartsInAHoleThatIsFilledMeanwhile) {
  publish(200);
  set_connected(main_, false);
  publish(400);
  main_.has_live_path = true;
  publish(200);
  main_.has_bulk_path = true;
  main_.spool->conditions = {2s, 2s};
  const PayloadRecord replay = replay_payloads(cluster_, {kFeed}, {.replay_feeds = {"*"}, .not_before = times_[400]});
  EXPECT_EQ(replay.format_runs(), "400-799");
  EXPECT_TRUE(replay.gaps.empty());
}

TEST_F(ReplayCompleteness, TheKeyframeMayLieInTheReplacedEpoch) {
  standby_.start();
  publish(110);
  standby_.start_epoch(main_.make_cut(standby_, true));
  publish({&main_, &standby_}, 10);
  main_.stop();
  publish({&standby_}, 80);
  standby_.stop();
  for (const size_t index : {105U, 115U, 140U})
    expect_replay({.feed = kFeed, .from = times_[index], .starts_at_keyframe = true}, true, "100-199");
  expect_replay({.feed = kFeed, .from = times_[160], .starts_at_keyframe = true}, true, "150-199");
}

TEST_F(ReplayCompleteness, TheKeyframeSearchDoesNotContinueBehindAReplacedEpoch) {
  standby_.start();
  TestPublisher* active = &main_;
  TestPublisher* successor = &standby_;
  for (int count = 0; count < 3; ++count) {
    publish({active}, 210);
    successor->start_epoch(active->make_cut(*successor, true));
    std::swap(active, successor);
  }
  successor->is_accepted = successor->has_live_path = false;
  publish({&main_, &standby_}, 170);
  main_.stop();
  standby_.stop();
  expect_replay({.feed = kFeed, .from = times_[720], .starts_at_keyframe = true}, true, "700-799");
}

TEST_F(ReplayCompleteness, ARefusedPublisherIsLeftOutWhileTheActiveOnesEncoderIsSilent) {
  standby_.start();
  standby_.is_accepted = standby_.has_live_path = false;
  publish(200);
  cluster_.run_for(2s);
  publish({&standby_}, 50, 1);
  standby_.stop();
  main_.record_silence();
  main_.stop();
  expect_replay({kFeed}, true, "0-199");
}

TEST_F(ReplayCompleteness, ASuccessorThatBeginsWithALateCopyOfThePreviousEndRepeatsNoPayload) {
  standby_.start();
  publish(200);
  times_.resize(150);
  cluster_.run_for(50ms);
  standby_.get_record().link = {.epoch = standby_.epoch,
                                .first_sequence = 50,
                                .parent = StreamPosition{main_.epoch, 200},
                                .clock_offset = 550ms,
                                .join = EpochJoin::kExact};
  standby_.is_accepted = standby_.has_live_path = false;
  publish({&standby_}, 50);
  set_connected(standby_, true);
  publish({&standby_}, 150);
  main_.stop();
  standby_.stop();
  expect_replay({kFeed}, true, "0-349");
}

TEST_F(ReplayCompleteness, AHandoverWithoutALinkRepeatsNoneOfThePredecessorsLastPayloads) {
  standby_.start();
  publish(200);
  times_.resize(150);
  cluster_.run_for(50ms);
  publish({&standby_}, 200);
  main_.stop();
  standby_.stop();
  expect_replay({kFeed}, true, "0-349");
  EXPECT_EQ(replay_payloads(cluster_).result->duplicate_count, 50U);
}

TEST_F(ReplayCompleteness, AKeyframeTakeoverWithoutALinkRepeatsNoneOfThePredecessorsPayloads) {
  standby_.start();
  publish(200);
  for (const auto& [first_index, count] : {std::pair(170U, 1U), std::pair(260U, 10U)}) {
    standby_.start_epoch(main_.make_cut(standby_, false));
    for (uint64_t index = first_index; index < first_index + count; ++index) standby_.publish({0, index});
    cluster_.run_for(2s);
    main_.start_epoch();
    publish(100);
    standby_.stand_by();
  }
  main_.stop();
  standby_.stop();
  expect_replay({kFeed}, true, "0-399");
}

class FilledHoles : public ReplayCompleteness {
 protected:
  // The main publisher's packets for the payloads 100 to 119 are deleted. The sets have what each input loses.
  PayloadRecord replay_hole(const std::set<uint64_t>& main_losses, const std::set<uint64_t>& standby_losses,
                            bool has_rtp_numbers = false) {
    standby_.is_accepted = standby_.has_live_path = false;
    standby_.start();
    for (uint64_t index = 0; index < 300; ++index) {
      for (const auto& [publisher, losses] : {std::pair(&main_, main_losses), std::pair(&standby_, standby_losses)}) {
        const uint8_t rtp_step = !has_rtp_numbers ? 0 : losses.contains(index - 1) ? 2 : 1;
        if (!losses.contains(index)) publisher->publish({0, index}, {}, rtp_step);
      }
      cluster_.run_for(kPacketInterval);
    }
    main_.stop();
    standby_.stop();
    const auto find_sequence = [&](uint64_t index) {
      const std::vector<PayloadId>& payloads = main_.published.at(main_.epoch);
      return static_cast<Sequence>(std::ranges::find(payloads, PayloadId{0, index}) - payloads.begin());
    };
    hole_ = {{main_.epoch, {{find_sequence(100), find_sequence(120)}}}};
    EXPECT_FALSE(cluster_
                     .delete_packets({.feed = kFeed,
                                      .epoch = main_.epoch,
                                      .first_sequence = find_sequence(100),
                                      .last_sequence = find_sequence(119)})
                     .error);
    return replay_payloads(cluster_);
  }

  EpochRanges hole_;
};

TEST_F(FilledHoles, AreNoGapIfTheStandbyHasAsManyPackets) {
  const PayloadRecord replay = replay_hole({}, {50});
  EXPECT_EQ(replay.format_runs(), "0-299");
  EXPECT_EQ(replay.filled, hole_);
  EXPECT_TRUE(replay.gaps.empty());
  EXPECT_TRUE(replay.is_complete());
}

TEST_F(FilledHoles, AreAGapIfTheStandbyHasFewer) {
  const PayloadRecord replay = replay_hole({}, {110});
  EXPECT_EQ(replay.format_runs(), "0-109 111-299");
  EXPECT_EQ(replay.gaps, hole_);
  EXPECT_FALSE(replay.is_complete());
}

TEST_F(FilledHoles, AreAGapIfBothInputsMayHaveLostAsMany) {
  const PayloadRecord replay = replay_hole({50, 105}, {110});
  EXPECT_EQ(replay.format_runs(), "0-109 111-299");
  EXPECT_EQ(replay.gaps, hole_);
}

TEST_F(FilledHoles, AreNoGapBesideALossyInputIfRtpNumbersAreConsecutive) {
  const PayloadRecord replay = replay_hole({50, 105}, {}, true);
  EXPECT_EQ(replay.format_runs(), "0-299");
  EXPECT_EQ(replay.filled, hole_);
  EXPECT_TRUE(replay.is_complete());
}

TEST_F(ReplayCompleteness, ATakeoverFromAnEmptyEpochThatNoArchiveKnowsIsNoFork) {
  main_.get_record().link = {.epoch = main_.epoch, .term = {1}};
  standby_.start();
  publish(200);
  const StreamPosition position{main_.epoch, 200};
  standby_.get_record().link = {.epoch = standby_.epoch,
                                .term = {3},
                                .parent = StreamPosition{EpochId{2}, 0},
                                .join = EpochJoin::kExact,
                                .grandparent = GrandparentLink{position, 10ms, EpochJoin::kExact}};
  publish({&main_, &standby_}, 50);
  main_.stop();
  publish({&standby_}, 150);
  standby_.stop();
  const PayloadRecord replay = replay_payloads(cluster_);
  EXPECT_EQ(replay.format_runs(), "0-399");
  EXPECT_TRUE(replay.forks.empty());
  EXPECT_EQ(replay.sources.back().second.join, EpochJoin::kExact);
  EXPECT_TRUE(replay.is_complete());
}

TEST_F(ReplayCompleteness, TheLagOfALaterCopyAtAnExactJoinIsNoPause) {
  standby_.start();
  publish(200);
  const EpochCut cut = main_.make_cut(standby_, true, 0, 2s);
  main_.kill();
  cluster_.run_for(2s);
  standby_.start_epoch(cut);
  publish({&standby_}, 200);
  standby_.stop();
  expect_replay({kFeed}, true, "0-399");
}

TEST_F(ReplayCompleteness, AReplayNamesThePacketsThatADeletionWithholds) {
  publish(200);
  set_connected(main_, false);
  publish(400);
  ASSERT_FALSE(cluster_.delete_packets({kFeed, times_[300], times_[400]}).error);
  set_connected(main_, true);
  main_.stop();
  const PayloadRecord replay = replay_payloads(cluster_);
  EXPECT_FALSE(replay.is_complete());
  EXPECT_EQ(replay.format_runs(), "0-299 400-599");
  EXPECT_EQ(replay.withheld, (EpochRanges{{main_.epoch, {{300, 400}}}}));
  EXPECT_TRUE(replay.gaps.empty());
}

TEST_F(ReplayCompleteness, AnInputThatIsRewoundAtAHandoverIsReplayedAsItAired) {
  standby_.start();
  publish(200);
  times_.resize(150);
  cluster_.run_for(50ms);
  standby_.get_record().link = {
      .epoch = standby_.epoch, .parent = StreamPosition{main_.epoch, 200}, .join = EpochJoin::kEstimated};
  publish({&standby_}, 200);
  main_.stop();
  standby_.stop();
  expect_replay({kFeed}, true, "0-199 150-349");
  EXPECT_EQ(replay_payloads(cluster_).sources.back().second.join, EpochJoin::kEstimated);
}

TEST_F(ReplayCompleteness, ABackupsRecordingBeforeTheFirstPublisherIsMarkedAsUnaired) {
  standby_.start();
  standby_.get_record().role = EpochRole::kStandby;
  standby_.is_accepted = standby_.has_live_path = false;
  publish({&standby_}, 100, 1);
  publish(100);
  main_.stop();
  standby_.stop();
  const PayloadRecord replay = replay_payloads(cluster_);
  EXPECT_TRUE(replay.is_complete());
  EXPECT_EQ(replay.format_runs(), "1:0-99 100-199");
  ASSERT_EQ(replay.sources.size(), 2U);
  EXPECT_EQ(replay.sources[0].second.has_aired, false);
  EXPECT_EQ(replay.sources[1].second.has_aired, true);
  EXPECT_EQ(replay.discontinuities, std::vector<size_t>{100});
}

// The successor's input has a dropout, which a replaced publisher with the same stream would have filled live.
TEST_F(ReplayCompleteness, AReplacedPublisherFillsADropoutOfItsSuccessorAsUnaired) {
  standby_.start();
  publish(200);
  standby_.start_epoch(main_.make_cut(standby_, true));
  main_.is_accepted = main_.has_live_path = false;
  publish({&main_, &standby_}, 50);
  publish(30);
  publish({&main_, &standby_}, 50);
  main_.stop();
  standby_.stop();
  const PayloadRecord replay = replay_payloads(cluster_);
  EXPECT_EQ(replay.format_runs(), "0-329");
  ASSERT_EQ(replay.sources.size(), 4U);
  EXPECT_EQ(replay.sources[2].second.has_aired, false);
  EXPECT_TRUE(replay.is_complete() && replay.discontinuities.empty() && replay.forks.empty());
  EXPECT_EQ(std::tie(replay.result->saved_count, replay.result->duplicate_count), std::tuple(430, 100));
}

TEST_F(ReplayCompleteness, TwoPublishersThatAirInAPartitionAreAFork) {
  standby_.start();
  publish(200);
  standby_.start_epoch(main_.make_cut(standby_, false));
  for (uint64_t index = 200; index < 600; ++index) {
    standby_.publish({1, index});
    publish(1);
  }
  main_.stop();
  standby_.stop();
  const PayloadRecord replay = replay_payloads(cluster_);
  EXPECT_EQ(replay.format_runs(), "0-199 1:200-599");
  EXPECT_EQ(replay.forks, (std::vector{std::pair(main_.epoch, standby_.epoch)}));
  EXPECT_EQ(replay.alternates, (std::vector<Alternate>{{main_.epoch, {200, 600}, AlternateReason::kOtherStream}}));
  expect_replay({.feed = kFeed, .epoch = main_.epoch, .first_sequence = 200, .last_sequence = 599}, true, "200-599");
}

TEST_F(ReplayCompleteness, ARangeWithinAnOverlapOmitsTheLaterCopiesOfEarlierPayloads) {
  standby_.start();
  standby_.is_accepted = standby_.has_live_path = false;
  for (uint64_t index = 0; index < 600; ++index) {
    if (index >= 200) standby_.publish({0, index - 200});
    publish(1);
  }
  main_.stop();
  standby_.stop();
  const PayloadRecord replay = replay_payloads(cluster_, {kFeed, times_[300], times_[400]});
  EXPECT_EQ(replay.format_runs(), "300-399");
  EXPECT_EQ(replay.result->duplicate_count, 100U);
}

TEST_F(ReplayCompleteness, AShortStreamThatTwoHostsPublishInTurnIsReplayedTwice) {
  standby_.start();
  cluster_.run_for(1s);
  publish(80);
  times_.clear();
  publish({&standby_}, 80);
  main_.stop();
  standby_.stop();
  expect_replay({kFeed}, true, "0-79 0-79");
}

TEST_F(ReplayCompleteness, AFileThatIsRewoundAtARestartOnTheSameSpoolIsReplayedTwice) {
  publish(130);
  main_.kill();
  main_.start();
  times_.resize(5);
  // The ingest accepts the new process only after a timeout, in a further epoch.
  main_.is_accepted = main_.has_live_path = false;
  publish(50);
  main_.stand_by();
  set_connected(main_, true);
  for (uint64_t index = 5; index < 55; ++index) main_.publish({0, index}, main_.get_time() - times_[index]);
  publish(200);
  main_.stop();
  expect_replay({kFeed}, true, "0-129 5-254");
}

TEST_F(ReplayCompleteness, ARestartOnTheSameSpoolWithALaterCopyRepeatsNoPayload) {
  publish(200);
  main_.kill();
  main_.start();
  times_.resize(100);
  main_.is_accepted = main_.has_live_path = false;
  publish(70);
  // After its acceptance, the publisher discards its input up to the predecessor's last payload.
  main_.stand_by();
  set_connected(main_, true);
  publish({}, 30);
  publish(200);
  main_.stop();
  expect_replay({kFeed}, true, "0-399");
}

TEST_F(ReplayCompleteness, AStreamThatIsPublishedTwiceIsReplayedTwice) {
  for (const Duration clock_error : {0s, -5s}) {
    main_.clock_error = clock_error;
    main_.start_epoch();
    times_.clear();
    publish(200);
  }
  main_.stop();
  expect_replay({kFeed}, true, "0-199 0-199");
}

}  // namespace
}  // namespace feedrelay
