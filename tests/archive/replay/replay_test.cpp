#include "tests/archive/test_cluster.h"

namespace feedrelay {
namespace {

// Three archives with packets 0 to 1,999 of one epoch, and 2,000 to 2,999 of a second that is still being published.
class Replay : public testing::Test {
 protected:
  static constexpr EpochId kFirstEpoch{1000};
  static constexpr EpochId kSecondEpoch{999};
  static constexpr const char* kFeed = TestCluster::kFeed;

  Replay() {
    cluster_.start_publisher();
    cluster_.publish_for(10s);
    cluster_.wait_until_saved();
    cluster_.kill_publisher();
    cluster_.start_publisher();
    cluster_.publish_for(5s);
    cluster_.wait_until_saved();
  }

  void expect_complete(const Selection& selection, const EpochRanges& expected) {
    const ReplayRecord replay = cluster_.replay(selection);
    EXPECT_TRUE(replay.is_complete());
    EXPECT_EQ(replay.packets, expected);
  }

  TestCluster cluster_;
};

TEST_F(Replay, SelectsAnExactTimeRangeAcrossEpochs) {
  expect_complete({kFeed, get_recorded_timestamp(1234), get_recorded_timestamp(2345)},
                  {{kFirstEpoch, {{1234, 2000}}}, {kSecondEpoch, {{2000, 2345}}}});
  expect_complete({kFeed, get_recorded_timestamp(7) + 1ns, get_recorded_timestamp(9) + 1ns},
                  {{kFirstEpoch, {{8, 10}}}});
}

TEST_F(Replay, StartsAtThePrecedingKeyframeOnRequest) {
  for (const Sequence from : {1200, 1201, 1299}) {
    expect_complete({.feed = kFeed,
                     .from = get_recorded_timestamp(from),
                     .to = get_recorded_timestamp(1400),
                     .starts_at_keyframe = true},
                    {{kFirstEpoch, {{1200, 1400}}}});
  }
}

TEST_F(Replay, SelectsASequenceRangeOfOneEpoch) {
  expect_complete({.feed = kFeed, .epoch = kFirstEpoch, .first_sequence = 5, .last_sequence = 1500},
                  {{kFirstEpoch, {{5, 1501}}}});
  EXPECT_EQ(cluster_.replay({.feed = kFeed, .first_sequence = 5}).result->outcome, ReplayOutcome::kAmbiguous);
  ReplayRecord beyond = cluster_.replay({.feed = kFeed, .epoch = kFirstEpoch, .last_sequence = 2099});
  EXPECT_EQ(beyond.gaps[kFirstEpoch], (RangeSet{{2000, 2100}}));
}

TEST_F(Replay, AnEmptyResultIsIncomplete) {
  EXPECT_EQ(cluster_.replay({"feed-9"}).result->outcome, ReplayOutcome::kIncomplete);
  EXPECT_EQ(cluster_.replay({.feed = kFeed, .to = get_recorded_timestamp(0)}).result->outcome,
            ReplayOutcome::kIncomplete);
}

TEST_F(Replay, ARangeThatIsStillBeingRecordedIsIncomplete) {
  const ReplayRecord replay = cluster_.replay({.feed = kFeed, .to = get_recorded_timestamp(1'000'000)});
  EXPECT_EQ(replay.packets, cluster_.published);
  EXPECT_EQ(replay.result->outcome, ReplayOutcome::kIncomplete);
}

TEST_F(Replay, ARangeThatEndsAfterThePublisherHasLeftIsComplete) {
  cluster_.saver->finish();
  cluster_.run_for(2s);
  cluster_.saver->close();
  cluster_.kill_publisher();
  cluster_.archive_time = get_recorded_timestamp(1'001'000);
  expect_complete({.feed = kFeed, .to = get_recorded_timestamp(1'000'000)}, cluster_.published);
}

TEST_F(Replay, ListsOnlyTheGrantedFeeds) {
  ReplayRecord allowed;
  cluster_.replay(allowed, {.is_listing_only = true});
  ASSERT_EQ(allowed.listing.epochs.size(), 2U);
  EXPECT_EQ(allowed.listing.epochs[0].range, (SequenceRange{0, 2000}));
  EXPECT_EQ(allowed.listing.epochs[0].last_timestamp, get_recorded_timestamp(1999));
  EXPECT_TRUE(allowed.listing.epochs[1].is_recording && allowed.packets.empty());
  ReplayRecord other;
  cluster_.replay(other, {.is_listing_only = true}, {{}, {}, {"feed-1"}});
  EXPECT_TRUE(other.is_complete() && other.listing.epochs.empty());
}

TEST_F(Replay, IsRefusedWithoutTheGrant) {
  ReplayRecord record;
  cluster_.replay(record, {}, {{"*"}, {"*"}, {"feed-1"}});
  EXPECT_EQ(record.result->outcome, ReplayOutcome::kRefused);
  EXPECT_TRUE(record.packets.empty());
}

TEST_F(Replay, ContinuesFromAnotherArchiveWhenOneDies) {
  ReplayRecord record;
  record.on_each_packet = [&](const PacketHeader& header) {
    if (header.sequence == 100) cluster_.archives[0].is_cut_off = true;
    if (header.sequence == 1999) cluster_.archives[1].is_cut_off = true;
  };
  cluster_.replay(record);
  EXPECT_TRUE(record.is_complete());
  EXPECT_EQ(record.packets, cluster_.published);
}

TEST_F(Replay, LeavesAnArchiveWhoseDiskHangs) {
  cluster_.archives[0].file_system->conditions = {1h, 1h};
  expect_complete({kFeed}, cluster_.published);
}

TEST_F(Replay, LeavesAnArchiveWhoseDiskIsSlowerThanRealTime) {
  ReplayRecord record;
  Instant start_time = kNever;
  record.on_each_packet = [&](const PacketHeader&) {
    cluster_.archives[0].file_system->conditions = {1500ms, 1500ms};
    start_time = std::min(start_time, cluster_.network.get_time());
  };
  cluster_.replay(record);
  EXPECT_EQ(record.packets, cluster_.published);
  EXPECT_LT(record.packet_time - start_time, 3s);
}

TEST_F(Replay, RemembersADeletionAfterItHasLostTheArchivesThatKnowIt) {
  cluster_.archives[2].is_cut_off = true;
  ASSERT_FALSE(
      cluster_.delete_packets({.feed = kFeed, .epoch = kSecondEpoch, .first_sequence = 2400, .last_sequence = 2599})
          .error);
  const auto is_archive = [](const SocketAddress& address) { return address.port <= 2; };
  cluster_.network.filter = [&, filter = cluster_.network.filter](SentDatagram& datagram) {
    return filter(datagram) && !(is_archive(datagram.source) && is_archive(datagram.destination));
  };
  cluster_.archives[2].is_cut_off = false;
  ReplayRecord record;
  record.packet_interval = 10ms;
  record.on_each_packet = [&](const PacketHeader&) { cluster_.archives_hidden_from_client = {0, 1}; };
  cluster_.replay(record);
  EXPECT_EQ(record.packets[kSecondEpoch], (RangeSet{{2000, 2400}, {2600, 3000}}));
  EXPECT_EQ(record.gaps[kSecondEpoch], (RangeSet{{2400, 2600}}));
}

TEST_F(Replay, EndsWithAGapWhenEveryDiskHangs) {
  for (const TestCluster::ArchiveHost& host : cluster_.archives) host.file_system->conditions = {1h, 1h};
  EXPECT_EQ(cluster_.replay().gaps, cluster_.published);
}

TEST_F(Replay, ReportsTheRestAsAGapWhenAllArchivesDie) {
  ReplayRecord record;
  record.on_each_packet = [&](const PacketHeader&) { cluster_.loss_fraction = 1; };
  cluster_.replay(record);
  EXPECT_EQ(record.result->outcome, ReplayOutcome::kIncomplete);
  EXPECT_EQ(record.gaps[kSecondEpoch], cluster_.published[kSecondEpoch]);
  EXPECT_EQ(record.result->packet_count + record.result->gap_packet_count, 3000U);
}

TEST_F(Replay, ReadsAroundCorruptionOnEveryDisk) {
  for (const TestCluster::ArchiveHost& host : cluster_.archives) {
    for (int count = 0; count < 8; ++count) host.file_system->corrupt_bytes(10);
  }
  expect_complete({kFeed}, cluster_.published);
}

TEST_F(Replay, WaitsForASlowListenerFarLongerThanItsTimeout) {
  ReplayRecord record;
  record.packet_interval = 20ms;
  const Instant start_time = cluster_.network.get_time();
  cluster_.replay(record, {.selection = {TestCluster::kFeed}, .timeout = 2s});
  EXPECT_GT(cluster_.network.get_time() - start_time, 59s);
  EXPECT_TRUE(record.is_complete());
}

TEST_F(Replay, ARangeWhoseEndIsStillInTheSpoolIsIncomplete) {
  // Nothing is fetched from the spool, so the third epoch lacks its first 400 packets.
  cluster_.kill_publisher();
  cluster_.start_publisher();
  cluster_.is_publisher_cut_off = true;
  cluster_.publish_for(2s);
  cluster_.spool->conditions = {1h, 1h};
  cluster_.is_publisher_cut_off = false;
  cluster_.publish_for(3s);
  const Listing listing =
      cluster_.replay({.feed = kFeed, .from = get_recorded_timestamp(2500), .to = get_recorded_timestamp(3200)})
          .listing;
  EXPECT_EQ(listing.epochs.size(), 1U);
  EXPECT_TRUE(listing.is_still_growing);
}

TEST(ReplayOfHoles, ReportsALostStartAndALostMiddle) {
  TestCluster cluster;
  cluster.spool->conditions.capacity_bytes = 0;
  cluster.start_publisher();
  for (const bool is_cut_off : {true, false, true, false}) {
    cluster.is_publisher_cut_off = is_cut_off;
    cluster.publish_for(2s);
  }
  cluster.run_for(1s);
  cluster.kill_publisher();
  for (size_t index = 0; index < 3; ++index) {
    cluster.kill_archive(index);
    cluster.start_archive(index);
  }
  ReplayRecord replay = cluster.replay();
  EXPECT_EQ(replay.gaps[cluster.epoch], (RangeSet{{0, 400}, {800, 1200}}));
  EXPECT_EQ(replay.packets[cluster.epoch], (RangeSet{{400, 800}, {1200, 1600}}));
  EXPECT_TRUE(cluster.replay({TestCluster::kFeed, get_recorded_timestamp(1300)}).is_complete());
}

}  // namespace
}  // namespace feedrelay
