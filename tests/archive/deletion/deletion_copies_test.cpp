// A deletion by time also erases the copies that another publisher has stamped differently.
#include <gtest/gtest-spi.h>

#include "tests/archive/test_deletion.h"
#include "tests/archive/test_publisher.h"

namespace feedrelay {
namespace {

constexpr const char* kFeed = TestCluster::kFeed;
constexpr Duration kPacketInterval = 10ms;

// The main publisher is cut off after payload 199, and goes on recording. The parameter is its standby's clock error.
class DeletionOfCopies : public testing::TestWithParam<Duration> {
 protected:
  DeletionOfCopies() {
    main_.start();
    standby_.start();
    cluster_.run_for(1s);
    publish({&main_}, 200);
    standby_.start_epoch(main_.make_cut(standby_, true));
    main_.is_accepted = main_.has_live_path = main_.has_bulk_path = false;
    publish({&main_, &standby_}, 1800);
  }

  void publish(const std::vector<TestPublisher*>& publishers, uint64_t count) {
    for (; count > 0; --count) {
      for (TestPublisher* publisher : publishers) publisher->publish({0, times_.size()});
      times_.push_back(publishers.back()->get_time());
      cluster_.run_for(kPacketInterval);
    }
  }
  void save_backlog() {
    main_.has_bulk_path = true;
    main_.stop();
  }
  void expect_payloads_deleted(uint64_t begin, uint64_t end) {
    EXPECT_EQ(replay_payloads(cluster_).format_runs(), fmt::format("0-{} {}-1999", begin - 1, end));
    for (const PayloadId& id : replay_payloads(cluster_, {.feed = kFeed, .epoch = main_.epoch}).payloads)
      ASSERT_TRUE(id.second < begin || id.second >= end) << id.second;
  }

  TestCluster cluster_{2};
  TestPublisher main_{cluster_, 110};
  TestPublisher standby_{cluster_, 111, GetParam()};
  std::vector<WallTime> times_;  // By payload index, and the clock of the publisher on air.
};
INSTANTIATE_TEST_SUITE_P(ClockErrors, DeletionOfCopies, testing::Values(-1s, 30ms, 1s));

TEST_P(DeletionOfCopies, ErasesThoseThatAreSaved) {
  save_backlog();
  standby_.stop();
  ASSERT_FALSE(cluster_.delete_packets({kFeed, times_[700], times_[1200]}).error);
  expect_payloads_deleted(700, 1200);
}

TEST_P(DeletionOfCopies, ErasesThoseOfARangeThatIsShorterThanTheDifferenceOfTheClocks) {
  save_backlog();
  standby_.stop();
  ASSERT_FALSE(cluster_.delete_packets({kFeed, times_[700], times_[702]}).error);
  expect_payloads_deleted(700, 702);
}

TEST_P(DeletionOfCopies, ErasesThoseThatAreStillInASpool) {
  standby_.stop();
  const DeletionResult deletion = cluster_.delete_packets({kFeed, times_[700], times_[1200]});
  ASSERT_FALSE(deletion.error);
  EXPECT_EQ(deletion.open_problems.size(), 1U);
  save_backlog();
  expect_payloads_deleted(700, 1200);
  EXPECT_TRUE(resume_deletions(cluster_).open_problems.empty());
  EXPECT_EQ(count_withheld_packets(cluster_), 0U);
  EXPECT_EQ(replay_payloads(cluster_, {.feed = kFeed, .epoch = main_.epoch}).format_runs(), "0-699 1200-1999");
  expect_payloads_deleted(700, 1200);
}

// Deletes the times of the standby's payloads 700 to 1199, while the replaced publisher is cut off.
std::string delete_after_dropout(SequenceRange dropout, Duration standby_clock_error, SequenceRange main_dropout = {},
                                 Duration standby_lead = {}) {
  TestCluster cluster(2);
  TestPublisher main(cluster, 110);
  TestPublisher standby(cluster, 111, standby_clock_error);
  main.start();
  standby.start();
  cluster.run_for(1s);
  std::vector<WallTime> times;
  for (uint64_t index = 0; index < 1500; ++index) {
    if (index == 200) standby.start_epoch(main.make_cut(standby, true, 0, standby_lead));
    main.is_accepted = main.has_live_path = main.has_bulk_path = index < 200;
    if (!main_dropout.contains(index)) main.publish({0, index});
    if (index >= 200 && !dropout.contains(index)) standby.publish({0, index});
    times.push_back(standby.get_time());
    cluster.run_for(kPacketInterval);
  }
  standby.stop();
  EXPECT_FALSE(cluster.delete_packets({kFeed, times[700], times[1200]}).error);
  for (const size_t index : {0U, 1U}) cluster.kill_archive(index, true);
  for (const size_t index : {0U, 1U}) cluster.start_archive(index);
  main.has_bulk_path = true;
  main.stop();
  resume_deletions(cluster);
  return replay_payloads(cluster).format_runs();
}

TEST(DeletionOfSpooledCopies, KeepsEarlierPayloadsThatTheSuccessorLacks) {
  EXPECT_EQ(delete_after_dropout({660, 700}, 0s), "0-699 1200-1499");
}

TEST(DeletionOfSpooledCopies, ErasesThemAfterALossInOneInput) {
  EXPECT_EQ(delete_after_dropout({400, 420}, -1s), "0-699 1200-1499");
  EXPECT_EQ(delete_after_dropout({}, 1s, {400, 420}), "0-699 1200-1499");
}

TEST(DeletionOfSpooledCopies, KeepsEarlierPayloadsIfTheOffsetHasGrownSinceTheCut) {
  EXPECT_EQ(delete_after_dropout({660, 700}, 1s, {}, 300ms), "0-699 1200-1499");
}

TEST(DeletionOfSpooledCopies, KeepsLaterPayloadsThatTheSuccessorLacks) {
  EXPECT_EQ(delete_after_dropout({1200, 1240}, -1s), "0-699 1200-1499");
}

TEST(DeletionOfSpooledCopies, KeepsLaterPayloadsAfterALossInBothInputs) {
  EXPECT_EQ(delete_after_dropout({1200, 1240}, -1s, {400, 420}), "0-699 1200-1499");
}

// The main publisher's input lacks `loss_count` datagrams, and the standby's the 20 that follow the selection, which
// ends with stuffing. Its clock is 1 s behind.
class DeletionAfterInputLosses : public DeletionOfCopies {
 protected:
  std::string delete_and_replay_rest(uint64_t loss_count) {
    publish({&standby_}, loss_count);
    publish({&main_, &standby_}, 100);
    for (TestPublisher* publisher : {&main_, &standby_, &main_, &standby_}) publisher->publish({1, 1});
    cluster_.run_for(kPacketInterval);
    const WallTime end_time = standby_.get_time();
    publish({&main_}, 20);
    publish({&main_, &standby_}, 100);
    standby_.stop();
    EXPECT_FALSE(cluster_.delete_packets({kFeed, {}, end_time}).error);
    save_backlog();
    resume_deletions(cluster_);
    return replay_payloads(cluster_).format_runs();
  }
};
INSTANTIATE_TEST_SUITE_P(ClockErrors, DeletionAfterInputLosses, testing::Values(-1s));

TEST_P(DeletionAfterInputLosses, KeepsTheOnlyCopiesOfLaterPayloads) {
  EXPECT_EQ(delete_and_replay_rest(20), "2120-2239");
}

TEST_P(DeletionAfterInputLosses, KeepsThemAfterALongLoss) { EXPECT_EQ(delete_and_replay_rest(1100), "3200-3319"); }

TEST_P(DeletionOfCopies, KeepsSpooledRepetitionsOfASelectedPayload) {
  const WallTime start_time = standby_.get_time();
  for (uint64_t index = 0; index < 600; ++index) {
    for (TestPublisher* publisher : {&main_, &standby_}) publisher->publish({1, index % 300});
    cluster_.run_for(kPacketInterval);
  }
  standby_.stop();
  ASSERT_FALSE(cluster_.delete_packets({kFeed, start_time - 1s, start_time + 1s}).error);
  save_backlog();
  resume_deletions(cluster_);
  const std::vector<PayloadId> payloads = replay_payloads(cluster_, {.feed = kFeed, .epoch = main_.epoch}).payloads;
  EXPECT_EQ(std::ranges::count(payloads, PayloadId{1, 50}), 1);
}

TEST_P(DeletionOfCopies, ErasesSpooledPayloadsThatRecurWithinTheSelection) {
  const WallTime start_time = standby_.get_time();
  for (uint64_t index = 0; index < 500; ++index) {
    for (TestPublisher* publisher : {&main_, &standby_}) publisher->publish({1, index % 400});
    cluster_.run_for(kPacketInterval);
  }
  publish({&main_, &standby_}, 200);
  standby_.stop();
  const DeletionResult deletion = cluster_.delete_packets({kFeed, start_time, times_[2000]});
  ASSERT_FALSE(deletion.error);
  save_backlog();
  resume_deletions(cluster_);
  EXPECT_EQ(replay_payloads(cluster_).format_runs(), "0-2199");
  EXPECT_EQ(replay_payloads(cluster_, {.feed = kFeed, .epoch = main_.epoch}).format_runs(), "0-2199");
}

// The successor's copy is 2 s later, and the killed publisher's last second is only in its spool.
TEST(DeletionOfSpooledCopies, ErasesTheSuccessorsCopiesOfPacketsFromBeforeTheTakeover) {
  TestCluster cluster(2);
  TestPublisher main(cluster, 110);
  TestPublisher standby(cluster, 111);
  for (TestPublisher* publisher : {&main, &standby}) publisher->start();
  cluster.run_for(1s);
  std::vector<WallTime> times;
  for (uint64_t index = 0; index < 800; ++index) {
    if (index == 200) main.has_live_path = main.has_bulk_path = false;
    if (index < 300) main.publish({0, index});
    if (index == 400) standby.start_epoch(main.make_cut(standby, true, 100, 2s));
    if (index >= 400) standby.publish({0, index - 200});
    times.push_back(main.get_time());
    cluster.run_for(kPacketInterval);
  }
  standby.stop();
  EXPECT_EQ(cluster.delete_packets({kFeed, times[220], times[280]}).open_problems.size(), 1U);
  main.has_bulk_path = true;
  main.stop();
  EXPECT_TRUE(resume_deletions(cluster).open_problems.empty());
  EXPECT_EQ(replay_payloads(cluster).format_runs(), "0-219 280-599");
  EXPECT_EQ(replay_payloads(cluster, {.feed = kFeed, .epoch = main.epoch}).format_runs(), "0-219 280-299");
}

// The standby's copy is 8 s later, so it stamps the deleted payloads after the command.
TEST(DeletionOfLaterCopies, WithholdsWhatAStandbyRecordsAfterTheCommand) {
  TestCluster cluster(2);
  TestPublisher main(cluster, 110);
  TestPublisher standby(cluster, 111);
  main.start();
  cluster.run_for(1s);
  std::vector<WallTime> times;
  for (uint64_t index = 0; index < 400; ++index) {
    main.publish({0, index});
    times.push_back(main.get_time());
    cluster.run_for(kPacketInterval);
  }
  main.stop();
  ASSERT_FALSE(cluster.delete_packets({kFeed, times[100], times[200]}).error);
  cluster.run_for(times[0] + 8s - main.get_time());
  standby.is_accepted = standby.has_live_path = false;
  standby.start();
  standby.get_record().role = EpochRole::kStandby;
  for (uint64_t index = 0; index < 400; ++index) {
    standby.publish({0, index});
    cluster.run_for(kPacketInterval);
  }
  standby.stop();
  EXPECT_EQ(replay_payloads(cluster).format_runs(), "0-99 200-399");
  EXPECT_TRUE(resume_deletions(cluster).open_problems.empty());
  EXPECT_EQ(count_withheld_packets(cluster), 0U);
  EXPECT_EQ(replay_payloads(cluster, {.feed = kFeed, .epoch = standby.epoch}).format_runs(), "0-99 200-399");
}

struct OpenDeletion {
  bool has_from = false;
  bool has_future_to = false;
};

class OpenDeletionOfLaterCopies : public testing::TestWithParam<OpenDeletion> {};
INSTANTIATE_TEST_SUITE_P(Selections, OpenDeletionOfLaterCopies,
                         testing::Values(OpenDeletion{true, true}, OpenDeletion{true, false},
                                         OpenDeletion{false, false}));

// The command follows payload 199, and only the standby has the later payloads.
TEST_P(OpenDeletionOfLaterCopies, ErasesOnlyTheCopiesOfErasedPackets) {
  TestCluster cluster(2);
  TestPublisher main(cluster, 110);
  TestPublisher standby(cluster, 111);
  main.start();
  cluster.run_for(1s);
  std::vector<WallTime> times;
  for (uint64_t index = 0; index < 200; ++index) {
    main.publish({0, index});
    times.push_back(main.get_time());
    cluster.run_for(kPacketInterval);
  }
  main.stop();
  Selection selection{.feed = kFeed};
  if (GetParam().has_from) selection.from = times[100];
  if (GetParam().has_future_to) selection.to = times[100] + 90s;
  ASSERT_FALSE(cluster.delete_packets(selection).error);
  cluster.run_for(times[0] + 12s - main.get_time());
  standby.is_accepted = standby.has_live_path = false;
  standby.start();
  standby.get_record().role = EpochRole::kStandby;
  for (uint64_t index = 0; index < 400; ++index) {
    standby.publish({0, index});
    cluster.run_for(kPacketInterval);
  }
  standby.stop();
  EXPECT_EQ(count_withheld_packets(cluster), 400U);
  EXPECT_TRUE(resume_deletions(cluster).open_problems.empty());
  EXPECT_EQ(count_withheld_packets(cluster), 0U);
  EXPECT_EQ(replay_payloads(cluster, {.feed = kFeed, .epoch = standby.epoch}).format_runs(),
            GetParam().has_from ? "0-99 200-399" : "200-399");
}

TEST(DeletionOfALiveFeed, ErasesTheLaterCopiesOfPacketsThatNoArchiveHadAtTheCommand) {
  TestCluster cluster(2);
  TestPublisher main(cluster, 110);
  TestPublisher standby(cluster, 111);
  main.start();
  cluster.run_for(1s);
  const WallTime start_time = main.get_time();
  for (uint64_t index = 0; index < 200; ++index) {
    main.has_live_path = index < 180;
    main.publish({0, index});
    cluster.run_for(kPacketInterval);
  }
  ASSERT_FALSE(cluster.delete_packets({kFeed}).error);
  main.stop();
  cluster.run_for(start_time + 12s - main.get_time());
  standby.is_accepted = standby.has_live_path = false;
  standby.start();
  standby.get_record().role = EpochRole::kStandby;
  for (uint64_t index = 0; index < 400; ++index) {
    standby.publish({0, index});
    cluster.run_for(kPacketInterval);
  }
  standby.stop();
  EXPECT_TRUE(resume_deletions(cluster).open_problems.empty());
  EXPECT_EQ(replay_payloads(cluster, {.feed = kFeed, .epoch = standby.epoch}).format_runs(), "200-399");
}

// The copies are 60,000 packets apart, which is more than a replay compares. The epochs' mean rates are far lower.
TEST(DeletionOfDistantCopies, ErasesThemAtAnyPacketRate) {
  constexpr uint64_t kBatchSize = 40;
  constexpr uint64_t kLagCount = 60'000;
  TestCluster cluster(2);
  TestPublisher main(cluster, 110);
  TestPublisher standby(cluster, 111);
  standby.is_accepted = standby.has_live_path = false;
  for (TestPublisher* publisher : {&main, &standby}) publisher->start();
  standby.get_record().role = EpochRole::kStandby;
  cluster.run_for(1s);
  for (TestPublisher* publisher : {&main, &standby}) publisher->publish({1, 0});
  cluster.run_for(1min);
  const WallTime start_time = main.get_time();
  for (uint64_t index = 0; index < kLagCount + 4000; ++index) {
    main.publish({0, index});
    standby.publish(index >= kLagCount ? PayloadId{0, index - kLagCount} : PayloadId{2, index});
    if ((index + 1) % kBatchSize == 0) cluster.run_for(kPacketInterval);
  }
  for (TestPublisher* publisher : {&main, &standby}) publisher->stop();
  ASSERT_FALSE(
      cluster.delete_packets({kFeed, start_time + 25 * kPacketInterval, start_time + 50 * kPacketInterval}).error);
  EXPECT_EQ(
      replay_payloads(cluster, {.feed = kFeed, .epoch = standby.epoch, .first_sequence = kLagCount + 1}).format_runs(),
      "0-999 2000-3999");
}

// Deletes the payloads 600 to 799 beside the recording of a standby with another encoder, and returns the replay's
// runs.
std::string delete_beside_other_stream(Duration clock_error, bool is_saved_late) {
  TestCluster cluster(2);
  TestPublisher main(cluster, 110);
  TestPublisher standby(cluster, 111, clock_error);
  standby.is_accepted = standby.has_live_path = false;
  standby.has_bulk_path = !is_saved_late;
  for (TestPublisher* publisher : {&main, &standby}) publisher->start();
  standby.get_record().role = EpochRole::kStandby;
  cluster.run_for(1s);
  const WallTime start_time = main.get_time() - kPacketInterval / 2;
  for (uint64_t index = 0; index < 1500; ++index) {
    main.publish({0, index});
    if (index >= 100 && index < 1400) standby.publish({1, index});
    cluster.run_for(kPacketInterval);
  }
  main.stop();
  if (!is_saved_late) standby.stop();
  EXPECT_FALSE(
      cluster.delete_packets({kFeed, start_time + 600 * kPacketInterval, start_time + 800 * kPacketInterval}).error);
  if (is_saved_late) {
    standby.has_bulk_path = true;
    standby.stop();
    EXPECT_TRUE(resume_deletions(cluster).open_problems.empty());
  }
  return replay_payloads(cluster).format_runs();
}

// A replay would fill the deleted time with that recording.
TEST(DeletionOfAnotherStream, ErasesTheSameTimeOfAStandbyWhoseClockDiffers) {
  for (const Duration clock_error : {-3s, 3s})
    EXPECT_EQ(delete_beside_other_stream(clock_error, false), "0-599 800-1499");
}

TEST(DeletionOfAnotherStream, ErasesTheSameTimeOfALateSpool) {
  EXPECT_EQ(delete_beside_other_stream(0s, true), "0-599 800-1499");
}

// An open bug: journal/bugs/deletion-leaves-backup-encoder.md.
TEST(DeletionOfAnotherStream, ErasesTheSameTimeOfALateSpoolWhoseClockDiffers) {
  const std::string runs = delete_beside_other_stream(3s, true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(runs, "0-599 800-1499"), "runs");
}

TEST_P(DeletionOfCopies, ARetentionThatEndsWithinBothRecordingsIsNoGap) {
  save_backlog();
  standby_.stop();
  ASSERT_FALSE(
      cluster_.delete_packets({kFeed, {}, times_[700]}, get_test_authority(), make_client_identity("operator"), 0s)
          .error);
  const PayloadRecord replay = replay_payloads(cluster_);
  EXPECT_EQ(replay.payloads.back().second, 1999U);
  EXPECT_EQ(replay.gaps, EpochRanges{}) << replay.format_runs();
}

TEST_P(DeletionOfCopies, ADryRunErasesNone) {
  save_backlog();
  standby_.stop();
  const DeletionResult result = cluster_.run_deletion({{kFeed, times_[700], times_[1200]}, {}, true});
  EXPECT_EQ(result.epochs.size(), 3U);
  EXPECT_EQ(replay_payloads(cluster_, {.feed = kFeed, .epoch = main_.epoch}).format_runs(), "0-1999");
}

TEST_P(DeletionOfCopies, AnEpochThatWasSavedByDigestsOutlastsTheDeletionOfItsSuccessor) {
  save_backlog();
  standby_.stop();
  ASSERT_FALSE(cluster_.delete_packets({.feed = kFeed, .epoch = standby_.epoch}).error);
  for (const size_t index : {0U, 1U}) cluster_.kill_archive(index, true);
  for (const size_t index : {0U, 1U}) cluster_.start_archive(index);
  EXPECT_EQ(replay_payloads(cluster_, {.feed = kFeed, .epoch = main_.epoch}).format_runs(), "0-1999");
  EXPECT_EQ(replay_payloads(cluster_).format_runs(), "0-1999");
}

TEST_P(DeletionOfCopies, ABacklogIsSavedWholeAfterTheDeletionOfItsSuccessor) {
  standby_.stop();
  ASSERT_FALSE(cluster_.delete_packets({.feed = kFeed, .epoch = standby_.epoch}).error);
  save_backlog();
  EXPECT_EQ(replay_payloads(cluster_, {.feed = kFeed, .epoch = main_.epoch}).format_runs(), "0-1999");
}

}  // namespace
}  // namespace feedrelay
