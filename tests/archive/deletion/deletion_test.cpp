// Deletion and selection by time while archives lack packets, after blocks were split, and without the signature.
#include "archive/server/manifest.h"
#include "tests/archive/test_cluster.h"

namespace feedrelay {
namespace {

// Archives with 10 s of one epoch, whose publisher has gone.
class Deleting : public testing::Test {
 protected:
  static constexpr const char* kFeed = TestCluster::kFeed;
  static constexpr Sequence kPacketCount = 2000;

  Deleting() {
    cluster_.start_publisher();
    cluster_.publish_for(10s);
    cluster_.run_for(2s);
    cluster_.kill_publisher();
    cluster_.run_for(7s);
  }

  static Selection select_times(std::optional<Sequence> from, std::optional<Sequence> to) {
    Selection selection{kFeed};
    if (from) selection.from = get_recorded_timestamp(*from);
    if (to) selection.to = get_recorded_timestamp(*to);
    return selection;
  }

  // Archive 0 then knows of all packets, and cannot store any.
  void start_stalled_rebuild() {
    cluster_.wipe_archive(0);
    cluster_.archives[0].file_system->conditions.capacity_bytes = 0;
    cluster_.start_archive(0);
    cluster_.run_for(2s);
  }

  RangeSet replay_packets(const Selection& selection = {kFeed}) {
    return cluster_.replay(selection).packets[cluster_.epoch];
  }

  TestCluster cluster_{2};
};

TEST_F(Deleting, ARetentionPeriodMustHavePassedByTheArchivesClocks) {
  const auto delete_older = [&](Duration min_age) {
    return cluster_.delete_packets(select_times({}, 1000), get_test_authority(), make_client_identity("operator"),
                                   min_age);
  };
  EXPECT_NE(delete_older(24h).error.value_or(Error{}).message.find("clock is"), std::string::npos);
  EXPECT_EQ(replay_packets(), (RangeSet{{0, kPacketCount}}));
  EXPECT_FALSE(delete_older(10s).error);
  EXPECT_EQ(replay_packets(), (RangeSet{{1000, kPacketCount}}));
}

TEST_F(Deleting, IsRefusedWhileOnlyARebuildingArchiveIsReachable) {
  start_stalled_rebuild();
  cluster_.archives_hidden_from_client = {1};
  for (const Selection& selection : {select_times(1800, {}), select_times({}, 200), select_times(500, 600)}) {
    const std::optional<Error> error = cluster_.delete_packets(selection).error;
    EXPECT_NE(error.value_or(Error{}).message.find("nothing was deleted: cannot locate"), std::string::npos);
  }
  cluster_.archives_hidden_from_client.clear();
  EXPECT_EQ(replay_packets(), (RangeSet{{0, kPacketCount}}));
}

TEST_F(Deleting, ASurveyOfAllFeedsNamesAFeedWhoseTimeItCannotLocate) {
  start_stalled_rebuild();
  cluster_.archives_hidden_from_client = {1};
  const DeletionResult result =
      cluster_.run_deletion({.selection = {.to = get_recorded_timestamp(200)}, .is_dry_run = true});
  EXPECT_FALSE(result.error);
  EXPECT_EQ(result.unresolved_feeds, std::set<std::string>{kFeed});
  EXPECT_TRUE(result.epochs.empty());
}

TEST_F(Deleting, DoesNotCountAnArchiveWithARevokedSerial) {
  const std::string serial = cluster_.archives[1].credentials.get_identity().serial;
  const std::optional<Error> error =
      cluster_.run_deletion({.selection = select_times({}, {}), .revoked_serials = {serial}}).error;
  EXPECT_NE(error.value_or(Error{}).message.find("1 of the required 2 archives"), std::string::npos);
}

TEST_F(Deleting, WaitsForTheArchiveThatHoldsTheEndsOfTheTimeRange) {
  start_stalled_rebuild();
  cluster_.archives[0].file_system->conditions = {};
  cluster_.archives[1].file_system->conditions = {2s, 2s};
  EXPECT_FALSE(cluster_.delete_packets(select_times(1803, {})).error);
  EXPECT_FALSE(cluster_.delete_packets(select_times({}, 207)).error);
  EXPECT_EQ(replay_packets(), (RangeSet{{207, 1803}}));
}

TEST_F(Deleting, AReplayWaitsForTheArchiveThatHoldsItsKeyframe) {
  start_stalled_rebuild();
  cluster_.archives[1].file_system->conditions = {1s, 1s};
  Selection selection = select_times(1234, 1400);
  selection.starts_at_keyframe = true;
  ReplayRecord replay = cluster_.replay(selection);
  EXPECT_TRUE(replay.is_complete());
  EXPECT_EQ(replay.packets[cluster_.epoch], (RangeSet{{1200, 1400}}));
}

// Live blocks hold 20 packets, so each of these deletions splits one, wherever the blocks begin.
TEST_F(Deleting, TimesAreExactInABlockThatADeletionHasSplit) {
  RangeSet expected{{0, kPacketCount}};
  for (Sequence first = 100; first < 240; first += 47) {
    ASSERT_FALSE(cluster_.delete_packets({.feed = kFeed, .first_sequence = first, .last_sequence = first + 1}).error);
    expected.remove(SequenceRange{first, first + 2});
    EXPECT_EQ(replay_packets(select_times(50, first + 4)), expected.get_intersection({{50, first + 4}}));
    EXPECT_TRUE(cluster_.replay(select_times(first + 4, first + 30)).is_complete());
    ASSERT_FALSE(cluster_.delete_packets(select_times(first + 4, first + 6)).error);
    expected.remove(SequenceRange{first + 4, first + 6});
  }
  EXPECT_EQ(replay_packets(), expected);
}

TEST_F(Deleting, TheListingGivesTheTimesOfWhatIsLeft) {
  ASSERT_FALSE(cluster_.delete_packets(select_times({}, 203)).error);
  ASSERT_FALSE(cluster_.delete_packets(select_times(1807, {})).error);
  const RecordedEpoch epoch = cluster_.replay().listing.epochs.at(0);
  EXPECT_EQ(epoch.first_timestamp, get_recorded_timestamp(203));
  EXPECT_EQ(epoch.last_timestamp, get_recorded_timestamp(1806));
}

TEST_F(Deleting, TheTimeRangesOnBothSidesOfADeletedOneHaveNoGap) {
  ASSERT_FALSE(cluster_.delete_packets(select_times(503, 707)).error);
  EXPECT_TRUE(cluster_.replay(select_times({}, 503)).is_complete());
  EXPECT_TRUE(cluster_.replay(select_times(707, {})).is_complete());
  EXPECT_FALSE(cluster_.replay(select_times(706, {})).is_complete());
}

TEST_F(Deleting, NeedsTheAuthoritysSignatureWhoeverConnects) {
  for (const Identity& identity : {make_client_identity("operator"), make_node_identity("archive-0")}) {
    const std::optional<Error> error = cluster_.delete_packets({kFeed}, Authority::generate(), identity).error;
    EXPECT_NE(error.value_or(Error{}).message.find("not signed"), std::string::npos);
  }
  EXPECT_EQ(replay_packets(), (RangeSet{{0, kPacketCount}}));
}

TEST_F(Deleting, AnUnsignedDeletionOnOneDiskErasesNoOtherCopy) {
  DeletionOrder order{.feed = kFeed, .ranges = {{cluster_.epoch, {0, 10}}}};
  order.sign(get_test_authority());
  order.ranges[0].range.end = 1000;
  cluster_.kill_archive(0);
  ASSERT_TRUE(save_manifest(*cluster_.archives[0].file_system, {{{{kFeed, cluster_.epoch}, {{1000, 2000}}}}, {order}}));
  cluster_.start_archive(0);
  cluster_.run_for(5s);
  ASSERT_EQ(cluster_.count_stored_packets(0), 0U);
  // Nor does the operator's next deletion sign it.
  ASSERT_FALSE(cluster_.delete_packets({.feed = kFeed, .epoch = EpochId{1}}).error);
  cluster_.wipe_archive(0);
  cluster_.start_archive(0);
  EXPECT_EQ(replay_packets(), (RangeSet{{0, kPacketCount}}));
}

TEST_F(Deleting, AVersion1DeletionIsNoGapOnAReplacedDisk) {
  cluster_.kill_archive(1);
  ASSERT_TRUE(save_manifest(*cluster_.archives[1].file_system, {{{{kFeed, cluster_.epoch}, {{0, 500}}}}}));
  cluster_.wipe_archive(0);
  for (size_t index = 0; index < 2; ++index) cluster_.start_archive(index);
  cluster_.run_for(10s);
  cluster_.kill_archive(1);
  ReplayRecord replay = cluster_.replay();
  EXPECT_TRUE(replay.is_complete());
  EXPECT_EQ(replay.packets[cluster_.epoch], (RangeSet{{500, kPacketCount}}));
}

TEST_F(Deleting, AVersion1DeletionIsNoGapAfterAllDisksHaveBeenReplaced) {
  cluster_.kill_archive(1);
  ASSERT_TRUE(save_manifest(*cluster_.archives[1].file_system, {{{{kFeed, cluster_.epoch}, {{0, 500}}}}}));
  cluster_.wipe_archive(0);
  for (size_t index = 0; index < 2; ++index) cluster_.start_archive(index);
  cluster_.run_for(10s);
  cluster_.wipe_archive(1);
  cluster_.start_archive(1);
  cluster_.run_for(10s);
  for (size_t index = 0; index < 2; ++index) cluster_.kill_archive(index, true);
  for (size_t index = 0; index < 2; ++index) cluster_.start_archive(index);
  EXPECT_TRUE(cluster_.replay().is_complete());
}

TEST_F(Deleting, NamesTheFeedOfADeletionThatOneArchiveHasOnlyInMemory) {
  cluster_.archives[1].file_system->conditions.sync_failure_fraction = 1;
  ASSERT_TRUE(cluster_.delete_packets({kFeed}).error);
  // The first step of a retention lists all feeds, and finds no packets.
  EXPECT_EQ(cluster_.delete_packets({}).unconfirmed_feeds, std::set<std::string>{kFeed});
  cluster_.archives[1].file_system->conditions = {};
  EXPECT_FALSE(cluster_.delete_packets({kFeed}).error);
  EXPECT_TRUE(cluster_.delete_packets({}).unconfirmed_feeds.empty());
}

TEST_F(Deleting, FailsWithOneArchiveAndASecondRunFinishesIt) {
  cluster_.kill_archive(1);
  EXPECT_TRUE(cluster_.delete_packets({kFeed}).error);
  cluster_.start_archive(1);
  EXPECT_FALSE(cluster_.delete_packets({kFeed}).error);
  cluster_.wipe_archive(0);
  cluster_.kill_archive(1, true);
  cluster_.start_archive(1);
  cluster_.run_for(1s);
  EXPECT_EQ(cluster_.count_stored_packets(1), 0U);
}

TEST(DeletingOfThree, NeedsAQuorum) {
  TestCluster cluster;
  cluster.start_publisher();
  cluster.publish_for(2s);
  cluster.run_for(2s);
  cluster.kill_archive(1);
  cluster.kill_archive(2);
  EXPECT_TRUE(cluster.delete_packets({TestCluster::kFeed}).error);
  EXPECT_EQ(cluster.count_stored_packets(0), 400U);
}

}  // namespace
}  // namespace feedrelay
