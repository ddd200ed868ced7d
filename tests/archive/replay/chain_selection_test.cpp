// The ends of a selection, in the cases that SelectionModelTest does not generate.
#include <gmock/gmock.h>

#include "tests/archive/test_publisher.h"

namespace feedrelay {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kFeed = TestCluster::kFeed;
constexpr Duration kPacketInterval = 10ms;

class SelectionEnds : public testing::Test {
 protected:
  SelectionEnds() {
    main_.start();
    link_epoch({}, EpochJoin::kNewStream);
    cluster_.run_for(1s);
  }

  void publish(uint64_t count) {
    for (; count > 0; --count) {
      main_.publish({0, times_.size()});
      times_.push_back(main_.get_time());
      cluster_.run_for(kPacketInterval);
    }
  }
  StreamPosition get_end() { return {main_.epoch, main_.published[main_.epoch].size()}; }
  void link_epoch(std::optional<StreamPosition> parent, EpochJoin join, Duration clock_offset = {}) {
    main_.get_record().link = {.epoch = main_.epoch, .parent = parent, .clock_offset = clock_offset, .join = join};
  }
  void restart_publisher() {
    const StreamPosition end = get_end();
    main_.stop();
    main_.start();
    link_epoch(end, EpochJoin::kNewStream);
  }
  void set_connected(bool is_connected) {
    main_.is_accepted = main_.has_live_path = main_.has_bulk_path = is_connected;
  }
  void restart_archives() {
    for (size_t index = 0; index < cluster_.archives.size(); ++index) cluster_.kill_archive(index, true);
    for (size_t index = 0; index < cluster_.archives.size(); ++index) cluster_.start_archive(index);
  }
  void finish_following(PayloadRecord& record) {
    ASSERT_TRUE(cluster_.run_until([&] { return record.result.has_value(); }, 2min));
  }

  TestCluster cluster_;
  TestPublisher main_{cluster_, 110};
  std::vector<WallTime> times_;  // By payload index.
};

TEST_F(SelectionEnds, TheKeyframeMayLieInABacklogThatIsBeingSaved) {
  publish(200);
  set_connected(false);
  publish(600);
  main_.spool->conditions = {1s, 1s};
  set_connected(true);
  publish(30);
  const PayloadRecord replay = replay_payloads(cluster_, {kFeed, times_[720], times_[820], {}, {}, {}, true});
  EXPECT_EQ(replay.format_runs(), "700-819");
  EXPECT_TRUE(replay.is_complete());
}

// The standby's copy is 6 s later. Archives know its epoch when the replay starts, and fetch its packets afterwards.
TEST_F(SelectionEnds, AClipHasNoEarlierPayloadsOfAStandbyThatBeginsToSave) {
  constexpr uint64_t kLagCount = 600;
  TestPublisher standby(cluster_, 111);
  standby.is_accepted = standby.has_live_path = standby.has_bulk_path = false;
  standby.start();
  standby.get_record().role = EpochRole::kStandby;
  standby.get_record().is_same_stream = true;
  publish(kLagCount);
  for (uint64_t index = 0; index < 1200; ++index) {
    standby.publish({0, index});
    index < 400 ? publish(1) : cluster_.run_for(kPacketInterval);
  }
  standby.spool->conditions.read_failure_fraction = 1;
  standby.has_bulk_path = true;
  cluster_.run_for(5s);
  const Selection clip{kFeed, times_[900], times_[999] + 1s};
  PayloadRecord early;
  const auto has_finished = [&] {
    if (!early.listing.epochs.empty()) standby.spool->conditions.read_failure_fraction = 0;
    return early.result.has_value();
  };
  cluster_.run_replay(early, has_finished, {clip}, {{}, {}, {"*"}}, 0s);
  EXPECT_EQ(early.format_runs(), "900-1098");
  standby.stop();
  EXPECT_EQ(replay_payloads(cluster_, clip).format_runs(), "900-1098");
}

// The main publisher is cut off after payload 299, of which 249 has aired. The standby's copy is 6 s later.
TEST_F(SelectionEnds, AClipThatEndsBeforeTheTakeoverOfALaterCopyNeedsTheReplacedPublisher) {
  constexpr Duration kLag = 6s;
  TestPublisher standby(cluster_, 111);
  standby.start();
  publish(300);
  cluster_.run_for(300ms);
  EpochCut cut = main_.make_cut(standby, true, 50, kLag);
  set_connected(false);
  publish(520);
  cut.takeover_time = standby.get_time();
  standby.start_epoch(cut);
  for (uint64_t index = 250; index < 1000; ++index) {
    standby.publish({0, index});
    cluster_.run_for(kPacketInterval);
  }
  standby.stop();
  const Selection clip{kFeed, times_[200], times_[600]};
  EXPECT_FALSE(replay_payloads(cluster_, clip).is_complete());
  EXPECT_TRUE(replay_payloads(cluster_, {kFeed, times_[200], times_[280]}).is_complete());
  EXPECT_TRUE(replay_payloads(cluster_, {kFeed, times_[200], times_[300] + 2 * kLag}).is_complete());
  main_.has_bulk_path = true;
  main_.stop();
  const PayloadRecord replay = replay_payloads(cluster_, clip);
  EXPECT_EQ(replay.format_runs(), "200-599");
  EXPECT_TRUE(replay.is_complete());
}

TEST_F(SelectionEnds, AKeyframeBeforeTheGrantMakesTheReplayIncomplete) {
  publish(300);
  main_.stop();
  const Grant grant{.replay_feeds = {"*"}, .not_before = times_[110]};
  const PayloadRecord replay =
      replay_payloads(cluster_, {.feed = kFeed, .from = times_[120], .starts_at_keyframe = true}, grant);
  EXPECT_EQ(replay.format_runs(), "120-299");
  EXPECT_THAT(replay.result->problems, Contains(HasSubstr("keyframe")));
  EXPECT_TRUE(
      replay_payloads(cluster_, {.feed = kFeed, .from = times_[160], .starts_at_keyframe = true}, grant).is_complete());
}

TEST_F(SelectionEnds, PacketsThatAreLeftOutAtALargeClockStepAreADiscontinuity) {
  publish(4000);
  const StreamPosition end = get_end();
  main_.clock_error = -39s;
  main_.start_epoch();
  link_epoch(end, EpochJoin::kExact, main_.clock_error);
  publish(200);
  main_.stop();
  const Selection selection{kFeed, {}, times_[200]};
  std::array<PayloadRecord, 2> records{replay_payloads(cluster_, selection)};
  const auto follower = cluster_.start_follower(records[1], selection, 0s);
  finish_following(records[1]);
  for (const PayloadRecord& record : records) {
    EXPECT_EQ(record.format_runs(), "0-199 4000-4099");
    EXPECT_EQ(record.discontinuities, std::vector<size_t>{200});
    EXPECT_EQ(record.sources.back().second.join, std::nullopt);
  }
}

TEST_F(SelectionEnds, ATimeNearATakeoverByALaterCopyDividesTheStream) {
  TestPublisher standby(cluster_, 111);
  standby.start();
  publish(500);
  standby.start_epoch(main_.make_cut(standby, true, 300, 2s));
  for (uint64_t index = 200; index < 800; ++index) {
    standby.publish({0, index}, index < 300 ? static_cast<int64_t>(300 - index) * kPacketInterval : 0s);
    if (index >= 300) cluster_.run_for(kPacketInterval);
  }
  for (TestPublisher* publisher : {&main_, &standby}) publisher->stop();
  for (WallTime time = times_[150]; time < times_[499] + 3s; time += 370ms) {
    PayloadRecord both = replay_payloads(cluster_, {kFeed, {}, time});
    std::ranges::copy(replay_payloads(cluster_, {kFeed, time}).payloads, std::back_inserter(both.payloads));
    EXPECT_EQ(both.format_runs(), "0-799");
  }
}

TEST_F(SelectionEnds, NoProblemSuggestsDeletingFromAnEpochThatIsOnAir) {
  publish(200);
  const PayloadRecord replay = replay_payloads(cluster_, {kFeed, times_[100], main_.get_time() + 1min});
  EXPECT_FALSE(replay.is_complete());
  EXPECT_THAT(replay.result->problems, Not(Contains(HasSubstr("delete"))));
}

TEST_F(SelectionEnds, LostArchivesAreWaitedForOnceForAllEpochs) {
  for (int count = 0; count < 6; ++count) {
    publish(100);
    restart_publisher();
  }
  main_.stop();
  struct Listener final : ReplayListener {
    void on_listing(Instant /*now*/, const Listing& /*listing*/) override {
      cluster->archives_hidden_from_client = {0, 1, 2};
    }
    void on_packet(Instant /*now*/, const PacketHeader& /*header*/, Bytes /*payload*/) override {}
    void on_gap(Instant /*now*/, EpochId /*epoch*/, SequenceRange /*range*/) override {}
    void on_finished(Instant /*now*/, const ReplayResult& new_result) override { result = new_result; }

    TestCluster* cluster = nullptr;
    std::optional<ReplayResult> result;
  } listener;
  listener.cluster = &cluster_;
  const Instant start_time = cluster_.network.get_time();
  cluster_.run_replay(listener, [&] { return listener.result.has_value(); }, {{kFeed}}, {{}, {}, {"*"}});
  EXPECT_EQ(listener.result->gap_packet_count, 600U);
  EXPECT_LT(cluster_.network.get_time() - start_time, 2 * ReplayOptions{}.timeout);
}

TEST_F(SelectionEnds, AFollowerSkipsAPrunedEpochAfterTheArchivesHaveRestarted) {
  publish(100);
  restart_publisher();
  publish(100);
  main_.stop();
  ASSERT_FALSE(cluster_.delete_packets({kFeed, {}, times_[100]}).error);
  restart_archives();
  PayloadRecord record;
  const auto follower = cluster_.start_follower(record, {kFeed, {}, main_.get_time()}, 0s);
  finish_following(record);
  EXPECT_EQ(record.format_runs(), "100-199");
  EXPECT_TRUE(record.is_complete()) << testing::PrintToString(record.result->problems);
}

TEST_F(SelectionEnds, AFollowerIsIncompleteIfTheArchivesCannotVouchAtItsEnd) {
  publish(100);
  PayloadRecord record;
  const auto follower = cluster_.start_follower(record, {kFeed, times_[0], main_.get_time() + 20s}, 0s);
  main_.stop();
  cluster_.run_for(5s);
  cluster_.archives_hidden_from_client = {0, 1};
  finish_following(record);
  EXPECT_EQ(record.format_runs(), "0-99");
  EXPECT_THAT(record.result->problems, Contains(HasSubstr("cannot vouch")));
}

TEST_F(SelectionEnds, AFollowerReportsNoGapAfterItsEnd) {
  publish(100);
  restart_publisher();
  publish(100);
  main_.stop();
  ASSERT_FALSE(cluster_.delete_packets({kFeed, times_[100], times_[150]}).error);
  PayloadRecord record;
  const auto follower = cluster_.start_follower(record, {kFeed, times_[0], times_[99] + 1ms}, 0s);
  finish_following(record);
  EXPECT_EQ(record.format_runs(), "0-99");
  EXPECT_TRUE(record.is_complete()) << testing::PrintToString(record.result->problems);
}

// The live path has the next epoch before the spool has offered the rest of the previous one.
class FollowerAfterOutage : public SelectionEnds {
 protected:
  void follow_outage(Duration offer_delay) {
    publish(1000);
    const auto follower = cluster_.start_follower(record_, {kFeed, times_[0], main_.get_time() + 16s}, 0s);
    const StreamPosition aired_end = get_end();
    set_connected(false);
    publish(100);
    main_.start_epoch();
    link_epoch(aired_end, EpochJoin::kNewStream);
    main_.is_accepted = main_.has_live_path = true;
    publish(offer_delay / kPacketInterval);
    main_.has_bulk_path = true;
    publish(1600 - offer_delay / kPacketInterval);
    main_.stop();
    finish_following(record_);
  }

  PayloadRecord record_;
};

TEST_F(FollowerAfterOutage, DeliversABacklogThatIsSavedBeforeItIsDue) {
  follow_outage(2s);
  EXPECT_EQ(record_.format_runs(), "0-2599");
  EXPECT_TRUE(record_.is_complete()) << testing::PrintToString(record_.result->problems);
}

TEST_F(FollowerAfterOutage, ReportsALaterBacklogAsAGap) {
  follow_outage(14s);
  EXPECT_EQ(record_.format_runs(), "0-999 1100-2599");
  EXPECT_EQ(record_.result->gap_packet_count, 100U);
}

TEST_F(SelectionEnds, AFollowerAsksAnArchiveAgainWhoseDiskHasHung) {
  publish(500);
  PayloadRecord record;
  const auto follower = cluster_.start_follower(record, {kFeed, times_[0]}, 0s);
  publish(100);
  cluster_.archives_hidden_from_client = {1, 2};
  cluster_.archives[0].file_system->conditions = {25s, 25s};
  publish(100);
  cluster_.archives[0].file_system->conditions = {};
  publish(6000);
  ASSERT_FALSE(record.payloads.empty());
  EXPECT_GT(record.payloads.back().second, 6000U);
}

}  // namespace
}  // namespace feedrelay
