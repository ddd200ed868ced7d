// What archives withhold from clients: packets before their slot or before the grant, and space beyond a feed's quota.
#include "archive/protocol/fetch.h"
#include "tests/archive/test_cluster.h"

namespace feedrelay {
namespace {

constexpr const char* kFeed = TestCluster::kFeed;

void restart_archives(TestCluster& cluster) {
  for (size_t index = 0; index < cluster.archives.size(); ++index) {
    cluster.kill_archive(index);
    cluster.start_archive(index);
  }
}

// The timestamps lag the archives' wall clocks by `clock_error`.
void expect_no_packet_before_its_slot(Duration delay, Duration clock_error, bool restarts_archives) {
  TestCluster cluster;
  cluster.config->delay = delay;
  cluster.run_for(clock_error);
  cluster.start_publisher();
  const Instant start_time = cluster.network.get_time();
  cluster.publish_for(4s);
  ASSERT_TRUE(cluster.wait_until_saved());
  if (restarts_archives) restart_archives(cluster);
  ReplayRecord record;
  record.on_each_packet = [&](const PacketHeader& header) {
    // The packet has been on its way for a one-way delay.
    EXPECT_GE(cluster.network.get_time() - cluster.network.one_way_delay,
              start_time + (header.timestamp - get_recorded_timestamp(0)) + delay);
  };
  cluster.replay(record);
  EXPECT_TRUE(record.is_complete());
  EXPECT_EQ(record.packets, cluster.published);
  EXPECT_LT(cluster.network.get_time(), start_time + 4s + delay + 2s);
}

TEST(SlotEmbargo, AReplayWaitsForTheSlots) { expect_no_packet_before_its_slot(2500ms, 0s, false); }
TEST(SlotEmbargo, OutlastsTheTimeouts) { expect_no_packet_before_its_slot(30s, 0s, false); }
TEST(SlotEmbargo, DoesNotDependOnTheWallClock) { expect_no_packet_before_its_slot(2500ms, 20s, false); }
TEST(SlotEmbargo, SurvivesARestart) { expect_no_packet_before_its_slot(5s, 0s, true); }

TEST(SlotEmbargo, IsNotProlongedByPacketsFromTheSpool) {
  TestCluster cluster;
  cluster.config->delay = 10s;
  cluster.start_publisher();
  const Instant start_time = cluster.network.get_time();
  cluster.publish_for(2s);
  for (TestCluster::ArchiveHost& host : cluster.archives) host.has_live_path = false;
  cluster.publish_for(6s);
  EXPECT_TRUE(cluster.replay({.feed = kFeed, .to = get_recorded_timestamp(300)}).is_complete());
  EXPECT_LT(cluster.network.get_time(), start_time + 1500ms + 10s + 1s);
}

TEST(SlotEmbargo, KeepsThePreviousDelayWhileSubscribersApproachALowerOne) {
  TestCluster cluster;
  cluster.config->delay = 5s;
  cluster.start_publisher();
  const Instant start_time = cluster.network.get_time();
  cluster.publish_for(1s);
  for (const Duration delay : {2s, 1s}) {
    const auto config = std::make_shared<NetworkConfig>(*cluster.config);
    config->delay = delay;
    for (auto& host : cluster.archives) host.archive->set_config(cluster.network.get_time(), config);
  }
  ASSERT_TRUE(cluster.wait_until_saved());
  ReplayRecord record;
  record.on_each_packet = [&](const PacketHeader& header) {
    EXPECT_GE(cluster.network.get_time(), start_time + (header.timestamp - get_recorded_timestamp(0)) + 5s);
  };
  cluster.replay(record);
  EXPECT_EQ(record.packets, cluster.published);
}

TEST(SlotEmbargo, KeepsThePreviousDelayThroughARestartAndOnANewDiskAndThenForgetsIt) {
  TestCluster cluster;
  const auto restart_with_delay = [&](Duration delay) {
    cluster.config = std::make_shared<NetworkConfig>(*cluster.config);
    cluster.config->delay = delay;
    restart_archives(cluster);
    cluster.run_for(1s);
  };
  // Returns how long after the first packet was published a replay has it.
  const auto measure_embargo = [&] {
    cluster.kill_publisher();
    cluster.start_publisher();
    const Instant start_time = cluster.network.get_time();
    cluster.publish_for(1s);
    EXPECT_TRUE(cluster.wait_until_saved());
    Instant first_time = kNever;
    ReplayRecord record;
    record.on_each_packet = [&](const PacketHeader& header) {
      if (header.epoch == cluster.epoch) first_time = std::min(first_time, cluster.network.get_time());
    };
    cluster.replay(record);
    EXPECT_TRUE(record.is_complete());
    return first_time - start_time;
  };
  for (const Duration delay : {10s, 1s, 1s}) restart_with_delay(delay);
  EXPECT_GE(measure_embargo(), 10s);
  cluster.wipe_archive(0);
  cluster.start_archive(0);
  EXPECT_GE(measure_embargo(), 10s);
  cluster.run_for(10min);
  restart_with_delay(1s);
  EXPECT_LT(measure_embargo(), 10s);
}

// Packets 0 to 399 in one epoch, and 400 to 1,399 in a second. The rights start at packet 833.
class GrantPeriod : public testing::Test {
 protected:
  GrantPeriod() {
    for (const Duration duration : {2s, 5s}) {
      cluster_.kill_publisher();
      cluster_.start_publisher();
      cluster_.publish_for(duration);
      cluster_.wait_until_saved();
    }
    cluster_.kill_publisher();
    cluster_.run_for(10s);
  }

  ReplayRecord replay(const Selection& selection) {
    ReplayRecord record;
    cluster_.replay(record, {selection}, grant_);
    return record;
  }

  TestCluster cluster_;
  const Grant grant_{.replay_feeds = {"*"}, .not_before = get_recorded_timestamp(833)};
  const EpochRanges granted_{{EpochId{999}, {{833, 1400}}}};
};

TEST_F(GrantPeriod, TheRecordingStartsWithTheRights) {
  const ReplayRecord record = replay({kFeed});
  EXPECT_TRUE(record.is_complete());
  EXPECT_EQ(record.packets, granted_);
  ASSERT_EQ(record.listing.epochs.size(), 1U);
  EXPECT_EQ(record.listing.epochs[0].first_timestamp, grant_.not_before);
  EXPECT_EQ(record.listing.epochs[0].range, (SequenceRange{833, 1400}));
}

TEST_F(GrantPeriod, AKeyframeBeforeTheRightsIsLeftOut) {
  EXPECT_EQ(replay({.feed = kFeed, .from = grant_.not_before, .starts_at_keyframe = true}).packets, granted_);
}

TEST_F(GrantPeriod, AnEarlierSelectionIsIncompleteOrRefused) {
  for (const Selection& selection :
       {Selection{kFeed, get_recorded_timestamp(500)}, Selection{.feed = kFeed, .first_sequence = 500}}) {
    const ReplayRecord record = replay(selection);
    EXPECT_EQ(record.result->outcome, ReplayOutcome::kIncomplete);
    EXPECT_EQ(record.packets, granted_);
  }
  EXPECT_EQ(replay({kFeed, get_recorded_timestamp(0), get_recorded_timestamp(300)}).result->outcome,
            ReplayOutcome::kRefused);
}

TEST_F(GrantPeriod, TheArchiveEnforcesItOnAFetchWithoutAListing) {
  struct Fetcher final : Node {
    Fetcher(const Environment& environment, const NodeContact& archive) : endpoint(environment), link(archive) {}
    void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override {
      endpoint.receive(now, route, datagrams);
    }
    Instant poll(Instant now) override {
      link.replace_closed_channel(now, endpoint);
      for (const Buffer& message : link.take_messages()) result = client.process_reply(now, message);
      if (link.find_channel() != nullptr && !result && client.get_outstanding_count() == 0)
        client.send_request(now, *link.find_channel(), {kFeed, EpochId{999}}, {400, 1400});
      const Instant deadline = link.poll(now);
      return std::min(deadline, endpoint.poll(now));
    }
    Endpoint endpoint;
    ArchiveLink link;
    FetchClient client;
    std::optional<FetchResult> result;
  };
  TestNetwork::Host& host = cluster_.network.add_host({make_test_address(110)});
  Fetcher fetcher(make_environment(host, issue_credentials(make_client_identity("holder", grant_))),
                  cluster_.get_contacts()[0]);
  host.node = &fetcher;
  ASSERT_TRUE(cluster_.run_until([&] { return fetcher.result.has_value(); }, 10s));
  EXPECT_EQ(fetcher.result->absent, (RangeSet{{400, 833}}));
  host.node = nullptr;
}

TEST(FeedQuota, AnExcessWaitsInTheSpoolUntilTheDeclaredBitrateIsRaised) {
  TestCluster cluster(2);
  const auto declare_bitrate = [&](double mbps) {
    cluster.config->feeds[0].bitrate = DataRate::from_mbps(mbps);
    for (const auto& host : cluster.archives) host.archive->set_config(cluster.network.get_time(), cluster.config);
  };
  // The quota holds 0.9 MB, of the 4.5 MB that are published.
  declare_bitrate(0.001);
  for (TestCluster::ArchiveHost& host : cluster.archives) host.has_live_path = false;
  cluster.start_publisher();
  cluster.publish_for(30s);
  EXPECT_FALSE(cluster.wait_until_saved());
  EXPECT_GT(cluster.get_status(0).stored_bytes, 900'000U);
  // Each archive also copies what the other has accepted.
  EXPECT_LT(cluster.get_status(0).stored_bytes, 2'200'000U);
  EXPECT_TRUE(has_alarm(cluster.get_status(0).alarms, "quota_exceeded"));
  declare_bitrate(2);
  EXPECT_TRUE(cluster.wait_until_saved(30s));
  EXPECT_EQ(cluster.saved, cluster.published);
}

}  // namespace
}  // namespace feedrelay
