#include <gtest/gtest-spi.h>

#include "archive/save/backlog_limiter.h"
#include "archive/save/epoch_bounds.h"
#include "tests/archive/test_cluster.h"
#include "tests/support/test_tap.h"

namespace feedrelay {
namespace {

TEST(Saving, EmptiesTheSpoolIfThePublisherFinishesRightAfterTheLastSave) {
  TestCluster cluster;
  cluster.start_publisher();
  cluster.publish_for(10s);
  ASSERT_TRUE(cluster.wait_until_saved(500ms));
  cluster.saver->finish();
  cluster.run_for(3s);
  EXPECT_EQ(cluster.spool->get_used_bytes(), 0U);
  for (size_t index = 0; index < 3; ++index) EXPECT_EQ(cluster.get_status(index).fetched_packets, 0U);
}

TEST(Saving, AcknowledgesLivePacketsWithoutFetchingThemAndEmptiesTheSpool) {
  TestCluster cluster;
  cluster.start_publisher();
  cluster.publish_for(10s);
  EXPECT_LT(cluster.get_saver_status().save_lag, 500ms);
  ASSERT_TRUE(cluster.wait_until_saved(500ms));
  EXPECT_EQ(cluster.saved, cluster.published);
  cluster.run_for(3s);
  // Only the mark of the running epoch remains.
  EXPECT_EQ(cluster.get_saver_status().spool_bytes, 0U);
  EXPECT_LE(cluster.spool->get_used_bytes(), 4096U);
  cluster.saver->finish();
  cluster.run_for(3s);
  EXPECT_EQ(cluster.spool->get_used_bytes(), 0U);
  for (size_t index = 0; index < 3; ++index) EXPECT_EQ(cluster.get_status(index).fetched_packets, 0U);
}

TEST(Saving, WorksWithinFiveSecondsWithoutAnyLivePath) {
  TestCluster cluster;
  cluster.loss_fraction = 0.05;
  for (TestCluster::ArchiveHost& host : cluster.archives) host.has_live_path = false;
  cluster.start_publisher();
  for (int step = 0; step < 100; ++step) {
    cluster.publish_for(200ms);
    ASSERT_LT(cluster.get_saver_status().save_lag, 5s);
  }
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.run_for(5s);
  for (size_t index = 0; index < 3; ++index) EXPECT_EQ(cluster.count_stored_packets(index), 4000U);
}

TEST(Saving, BackfillsABlackoutAcrossAKilledPublisher) {
  TestCluster cluster;
  cluster.start_publisher();
  cluster.publish_for(2s);
  cluster.is_publisher_cut_off = true;
  cluster.publish_for(30s);
  EXPECT_TRUE(has_alarm(cluster.get_saver_status().alarms, "saving_lags"));
  cluster.run_for(30ms);
  cluster.kill_publisher();
  cluster.start_publisher();
  cluster.publish_for(2s);
  cluster.is_publisher_cut_off = false;
  cluster.publish_for(1s);
  ASSERT_TRUE(cluster.wait_until_saved(4s));
  EXPECT_EQ(cluster.saved, cluster.published);
  const ReplayRecord replay = cluster.replay();
  EXPECT_TRUE(replay.is_complete());
  EXPECT_EQ(replay.packets, cluster.published);
  EXPECT_EQ(replay.epoch_order, (std::vector{EpochId{1000}, EpochId{999}}));
}

TEST(Saving, AnArchiveWithoutALivePathFetchesFromItsPeerAndSparesTheVenuesUplink) {
  TestCluster cluster(2);
  cluster.start_publisher();
  cluster.publish_for(3s);
  cluster.archives[1].has_live_path = false;
  cluster.publish_for(5s);
  const uint64_t served_count = cluster.get_status(0).served_packets;
  uint64_t uplink_bytes = 0;
  cluster.network.filter = [&, next_filter = cluster.network.filter](SentDatagram& datagram) {
    if (datagram.source.ip == make_test_address(100).ip) uplink_bytes += datagram.bytes.size();
    return next_filter(datagram);
  };
  cluster.publish_for(10s);
  EXPECT_GT(cluster.get_status(0).served_packets - served_count, 1800U);
  EXPECT_LT(uplink_bytes, make_recorded_run(cluster.epoch, {0, 200}).get_byte_size());
  EXPECT_TRUE(cluster.wait_until_saved(2s));
}

TEST(Saving, APeerThatSendsSlowlyDoesNotDelaySaving) {
  TestCluster cluster(2);
  cluster.start_publisher();
  cluster.publish_for(3s);
  cluster.archives[1].has_live_path = false;
  // Only short datagrams, such as inventories, pass from archive 0 to archive 1.
  cluster.network.filter = [&, next_filter = cluster.network.filter](SentDatagram& datagram) {
    return next_filter(datagram) &&
           (datagram.source.ip != cluster.archives[0].host->addresses[0].ip ||
            datagram.destination.ip != cluster.archives[1].host->addresses[0].ip || datagram.bytes.size() < 1000);
  };
  for (int step = 0; step < 60; ++step) {
    cluster.publish_for(250ms);
    ASSERT_LT(cluster.get_saver_status().save_lag, 5s);
  }
}

TEST(Saving, AKilledPublishersRequestsDoNotDelayItsSuccessor) {
  TestCluster cluster(2);
  cluster.is_publisher_cut_off = true;
  cluster.start_publisher();
  cluster.publish_for(5s);
  cluster.is_publisher_cut_off = false;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(0).feeds.at(0).has_publisher; }, 5s));
  cluster.kill_publisher();
  cluster.start_publisher();
  EXPECT_TRUE(cluster.wait_until_saved(5s));
}

TEST(Saving, FillsManyShortHolesOfAFastFeedWithinFiveSeconds) {
  constexpr Sequence kPacketsPerStep = 32;
  TestCluster cluster(2);
  cluster.start_publisher();
  for (Sequence sequence = 0; sequence < 2000 * kPacketsPerStep; ++sequence) {
    const Instant now = cluster.network.get_time();
    const PacketHeader header{cluster.epoch, sequence, WallTime{now.time_since_epoch()}};
    const Buffer payload(100);
    cluster.published[cluster.epoch].add(SequenceRange{sequence, sequence + 1});
    cluster.saver->add_packet(now, header, payload);
    if (cluster.random.draw_fraction() < 0.4) {
      for (const auto& host : cluster.archives)
        send_to_tap(host.archive->get_tap(), TestCluster::kFeed, header, payload);
    }
    if (sequence % kPacketsPerStep != 0) continue;
    cluster.run_for(10ms);
    ASSERT_LT(cluster.get_saver_status().save_lag, 5s);
  }
  EXPECT_TRUE(cluster.wait_until_saved());
}

TEST(Saving, SavesNewPacketsAheadOfABacklogWithoutALivePath) {
  TestCluster cluster(2);
  for (TestCluster::ArchiveHost& host : cluster.archives) host.has_live_path = false;
  cluster.is_publisher_cut_off = true;
  cluster.start_publisher();
  cluster.publish_for(150s);
  const Sequence backlog_end = cluster.published[cluster.epoch].get_bounds().end;
  cluster.is_publisher_cut_off = false;
  cluster.loss_fraction = 0.3;  // Holds the rate down.
  cluster.publish_for(15s);
  const RangeSet& saved = cluster.saved[cluster.epoch];
  EXPECT_GE(saved.find_next(backlog_end).value_or(SequenceRange{}).get_size(), 1000U);
  EXPECT_LT(saved.count_members(), backlog_end / 2);
}

TEST(Saving, LimitsTheCombinedBacklogRateOfAllPublishersButNotARebuild) {
  constexpr double kMaxPacketsPerSecond = 95'000;
  constexpr Sequence kSpoolPacketCount = 250'000;
  TestCluster cluster(2);
  cluster.network.one_way_delay = 5ms;
  std::deque<Saver> savers;
  for (const uint64_t index : {1U, 2U}) {
    TestNetwork::Host& host = cluster.network.add_host({make_test_address(110 + index)});
    const Credentials credentials = issue_credentials(make_client_identity("venue", {{"*"}}));
    Saver& saver = savers.emplace_back(make_environment(host, credentials, index),
                                       SaverOptions{TestCluster::kFeed, cluster.get_contacts()},
                                       make_simulated_disk(std::make_shared<SimulatedFileSystem>(index)));
    // Without payloads, neither the congestion control nor the disks limit the packet rate.
    for (Sequence sequence = 0; sequence < kSpoolPacketCount; ++sequence)
      saver.add_packet(cluster.network.get_time(), {EpochId{index}, sequence, get_recorded_timestamp(sequence)}, {});
    host.node = &saver;
  }
  const auto count_fetched_packets = [&] { return cluster.get_status(0).fetched_packets; };
  ASSERT_TRUE(cluster.run_until([&] { return count_fetched_packets() > 50'000; }, 10s));
  // What the other archive has fetched first may come from there, which is not limited.
  const auto count_spooled_packets = [&] { return count_fetched_packets() - cluster.get_status(1).served_packets; };
  const uint64_t start_count = count_spooled_packets();
  cluster.run_for(3s);
  EXPECT_NEAR(static_cast<double>(count_spooled_packets() - start_count) / 3, kMaxPacketsPerSecond,
              0.05 * kMaxPacketsPerSecond);
  ASSERT_TRUE(cluster.run_until([&] { return std::ranges::all_of(savers, &Saver::is_drained); }, 5s));

  cluster.wipe_archive(0);
  cluster.start_archive(0);
  ASSERT_TRUE(cluster.run_until([&] { return count_fetched_packets() > 0; }, 10s));
  EXPECT_TRUE(cluster.run_until([&] { return count_fetched_packets() == 2 * kSpoolPacketCount; }, 3s));
}

TEST(Saving, SyncsTheSpoolWhileSavingLags) {
  TestCluster cluster;
  cluster.is_publisher_cut_off = true;
  cluster.start_publisher();
  cluster.publish_for(10s);
  const EpochId first_epoch = cluster.epoch;
  cluster.kill_publisher();
  cluster.spool->lose_power();
  cluster.is_publisher_cut_off = false;
  cluster.start_publisher();
  ASSERT_TRUE(cluster.wait_until_saved());
  EXPECT_GE(cluster.saved[first_epoch].find_next(0)->get_size(), 1780U);
}

TEST(Saving, ARestartedPublisherSyncsTheSpoolThatItFinds) {
  TestCluster cluster;
  cluster.is_publisher_cut_off = true;
  cluster.start_publisher();
  cluster.publish_for(500ms);
  cluster.run_for(100ms);
  cluster.kill_publisher();
  cluster.start_publisher();
  cluster.run_for(100ms);
  cluster.kill_publisher();
  cluster.spool->lose_power();
  cluster.is_publisher_cut_off = false;
  cluster.start_publisher();
  ASSERT_TRUE(cluster.wait_until_saved());
  EXPECT_EQ(cluster.get_saver_status().saved_packets, 100U);
}

TEST(Saving, APowerLossJustAfterACutKeepsTheInput) {
  for (const bool reaches_archives : {false, true}) {
    TestCluster cluster;
    cluster.start_publisher();
    cluster.publish_for(2s);
    cluster.is_publisher_cut_off = !reaches_archives;
    for (TestCluster::ArchiveHost& host : cluster.archives) host.has_live_path = false;
    cluster.publish_for(1s);
    cluster.run_for(100ms);
    cluster.kill_publisher();
    cluster.spool->lose_power();
    cluster.is_publisher_cut_off = false;
    cluster.start_publisher();
    cluster.run_for(10s);
    EXPECT_EQ(cluster.count_stored_packets(0), 600U);
  }
}

// A cut ends, and the live path is late for a second from `late_time` on. Returns the factor by which the backlog's
// limit grows in the two seconds after that.
double measure_limit_growth(Duration late_time) {
  BacklogLimiter::Sample sample{.has_archives = true, .live_lag = 200ms, .input_rate = DataRate::from_mbps(1)};
  BacklogLimiter limiter;
  limiter.update(Instant{1h} - 10s, sample);
  limiter.update(Instant{1h} - 250ms, {.has_backlog = true, .input_rate = sample.input_rate});
  sample.has_backlog = true;
  DataRate resumed_limit;
  for (Duration time{}; time <= late_time + 3s; time += 250ms) {
    sample.live_lag = late_time <= time && time < late_time + 1s ? 900ms : 200ms;
    sample.send_rate = std::min(limiter.get_rate_limit(), sample.input_rate * 20);
    limiter.update(Instant{1h} + time, sample);
    if (time == late_time + 1s) resumed_limit = limiter.get_rate_limit();
  }
  return limiter.get_rate_limit().to_mbps() / resumed_limit.to_mbps();
}

TEST(Saving, ABacklogGrowsSlowlyOnlyAfterALagThatItMayHaveCaused) {
  EXPECT_GT(measure_limit_growth(500ms), 10);
  EXPECT_LT(measure_limit_growth(5s), 1.5);
}

TEST(Saving, ALagOfTheLivePathDuringAnOutageDoesNotSlowTheBacklog) {
  BacklogLimiter::Sample sample{.has_backlog = true, .live_lag = 900ms, .input_rate = DataRate::from_mbps(1)};
  BacklogLimiter limiter;
  limiter.update(Instant{1h}, sample);
  sample.has_archives = true;
  sample.live_lag = 200ms;
  for (Duration time = 250ms; time <= 3s; time += 250ms) {
    sample.send_rate = limiter.get_rate_limit();
    limiter.update(Instant{1h} + time, sample);
  }
  EXPECT_GT(limiter.get_rate_limit(), sample.input_rate * 4);
}

TEST(Saving, ALagThatEndsDuringAnOutageDoesNotLimitTheBacklog) {
  BacklogLimiter::Sample sample{.has_backlog = true, .live_lag = 900ms, .input_rate = DataRate::from_mbps(1)};
  BacklogLimiter limiter;
  limiter.update(Instant{1h}, sample);
  sample.live_lag = 200ms;
  limiter.update(Instant{1h} + 250ms, sample);
  sample.has_archives = true;
  limiter.update(Instant{1h} + 500ms, sample);
  EXPECT_EQ(limiter.get_rate_limit(), kUnlimitedRate);
}

TEST(Saving, ALagThatStartedBeforeTheBacklogWasSentDoesNotSlowIt) {
  BacklogLimiter::Sample sample{.has_backlog = true, .live_lag = 400ms, .input_rate = DataRate::from_mbps(1)};
  BacklogLimiter limiter;
  limiter.update(Instant{1h}, sample);
  sample.has_archives = true;
  sample.live_lag = 650ms;
  sample.send_rate = sample.input_rate;
  limiter.update(Instant{1h} + 250ms, sample);
  sample.live_lag = 200ms;
  for (Duration time = 500ms; time <= 3s; time += 250ms) {
    sample.send_rate = limiter.get_rate_limit();
    limiter.update(Instant{1h} + time, sample);
  }
  EXPECT_GT(limiter.get_rate_limit(), sample.input_rate * 4);
}

TEST(Saving, OnlyCongestionAfterTheFirstIntervalSlowsTheBacklog) {
  const auto measure_growth = [](Duration congestion_offset) {
    BacklogLimiter::Sample sample{
        .has_backlog = true, .has_archives = true, .live_lag = 200ms, .input_rate = DataRate::from_mbps(1)};
    BacklogLimiter limiter;
    for (Duration time{}; time <= 2s; time += 250ms) {
      if (time == congestion_offset) sample.congestion_time = Instant{1h} + time;
      limiter.update(Instant{1h} + time, sample);
      sample.send_rate = time < congestion_offset ? sample.input_rate : limiter.get_rate_limit();
    }
    return limiter.get_rate_limit() / sample.input_rate;
  };
  EXPECT_GT(measure_growth(250ms), 4);
  EXPECT_LT(measure_growth(500ms), 1);
}

// An open bug: fetches compete with a late live path. Letting them wait breaks the limit of 5 s if an archive then
// fails.
TEST(Saving, FetchesWaitForALateLivePathBeforeThereIsABacklog) {
  BacklogLimiter limiter;
  limiter.update(Instant{1h}, {.has_archives = true, .live_lag = 1s, .input_rate = DataRate::from_mbps(1)});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(limiter.is_paused()), "is_paused");
}

// An open bug: for 15 s, the limiter assumes that the backlog has made the live path late.
TEST(Saving, ABacklogResumesWithinFiveSecondsBesideALivePathThatStaysLate) {
  const BacklogLimiter::Sample sample{
      .has_backlog = true, .has_archives = true, .live_lag = 1s, .input_rate = DataRate::from_mbps(10)};
  BacklogLimiter limiter;
  for (Duration time{}; time <= 5s; time += 100ms) limiter.update(Instant{1h} + time, sample);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(limiter.is_paused()), "is_paused");
}

TEST(Saving, ReportsNothingWithOneArchive) {
  TestCluster cluster(1);
  cluster.start_publisher();
  cluster.publish_for(5s);
  EXPECT_TRUE(cluster.saved.empty());
  EXPECT_TRUE(has_alarm(cluster.get_saver_status().alarms, "too_few_archives"));
  cluster.run_for(1s);
  EXPECT_EQ(cluster.replay().packets, cluster.published);
}

TEST(Saving, DoesNotCountAnAcknowledgementFromAWipedDisk) {
  TestCluster cluster(2);
  cluster.kill_archive(1);
  cluster.start_publisher();
  cluster.publish_for(3s);
  cluster.run_for(1s);
  ASSERT_EQ(cluster.count_stored_packets(0), 600U);
  cluster.wipe_archive(0);
  cluster.start_archive(1);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.count_stored_packets(1), 600U);
  EXPECT_TRUE(cluster.saved.empty());
  cluster.start_archive(0);
  EXPECT_TRUE(cluster.wait_until_saved());
  EXPECT_EQ(cluster.count_stored_packets(0), 600U);
}

TEST(Saving, AFullSpoolRaisesAnAlarmAndLivePacketsAreStillSaved) {
  TestCluster cluster;
  cluster.spool->conditions.capacity_bytes = 0;
  cluster.start_publisher();
  cluster.publish_for(5s);
  EXPECT_TRUE(has_alarm(cluster.get_saver_status().alarms, "spool_full"));
  EXPECT_TRUE(cluster.wait_until_saved());
  EXPECT_EQ(cluster.saved, cluster.published);
}

TEST(Saving, PacketsThatAFullSpoolDroppedBeforeARestartAreReplayedAsAGap) {
  constexpr uint64_t kUnlimited = 1'000'000'000;
  for (const auto& [max_spool_bytes, capacity_bytes] :
       std::vector<std::pair<uint64_t, uint64_t>>{{100'000, kUnlimited}, {kUnlimited, 100'000}, {kUnlimited, 0}}) {
    TestCluster cluster;
    cluster.spool->conditions.capacity_bytes = capacity_bytes;
    cluster.is_publisher_cut_off = true;
    cluster.start_publisher({{"*"}}, max_spool_bytes);
    cluster.publish_for(4s);
    cluster.run_for(1s);
    const EpochId first_epoch = cluster.epoch;
    cluster.kill_publisher();
    cluster.spool->conditions.capacity_bytes = kUnlimited;
    cluster.is_publisher_cut_off = false;
    cluster.start_publisher();
    cluster.publish_for(1s);
    cluster.run_for(5s);
    ReplayRecord replay = cluster.replay();
    EXPECT_EQ(replay.gaps[first_epoch].get_bounds().end, 800) << max_spool_bytes << " " << capacity_bytes;
    EXPECT_TRUE(load_epoch_bounds(*cluster.spool).value().empty());
  }
}

TEST(Saving, PacketsBeyondTheSpoolLimitAreCountedAndReplayedAsAGap) {
  TestCluster cluster;
  cluster.start_publisher({{"*"}}, 1'000'000);
  cluster.is_publisher_cut_off = true;
  cluster.publish_for(10s);
  EXPECT_TRUE(has_alarm(cluster.get_saver_status().alarms, "spool_full"));
  const uint64_t lost_count = cluster.get_saver_status().unspooled_packets;
  cluster.is_publisher_cut_off = false;
  cluster.publish_for(10s);
  EXPECT_FALSE(has_alarm(cluster.get_saver_status().alarms, "spool_full"));
  EXPECT_TRUE(cluster.wait_until_saved(3min));
  EXPECT_EQ(cluster.get_saver_status().unsaved_packets, lost_count);
  ReplayRecord replay = cluster.replay();
  EXPECT_EQ(replay.packets, cluster.saved);
  EXPECT_EQ(replay.gaps[cluster.epoch], (RangeSet{{2000 - lost_count, 2000}}));
}

TEST(Saving, AFailingDiskStopsAcknowledgementsUntilItWorksAgain) {
  for (const DiskConditions& failing :
       {DiskConditions{.capacity_bytes = 0}, DiskConditions{.sync_failure_fraction = 1}}) {
    TestCluster cluster(2);
    cluster.archives[1].file_system->conditions = failing;
    cluster.start_publisher();
    cluster.publish_for(5s);
    EXPECT_TRUE(cluster.saved.empty());
    EXPECT_TRUE(has_alarm(cluster.get_status(1).alarms, "write_failed"));
    cluster.archives[1].file_system->conditions = {};
    EXPECT_TRUE(cluster.wait_until_saved());
    cluster.run_for(2s);
    EXPECT_TRUE(cluster.get_status(1).alarms.empty());
  }
}

TEST(Saving, UsesOtherArchivesWhileTheReplicasAreDown) {
  TestCluster cluster(5);
  for (size_t index = 0; index < 5; ++index) {
    if (cluster.archives[index].is_recording) cluster.kill_archive(index);
  }
  cluster.start_publisher();
  cluster.publish_for(2s);
  EXPECT_TRUE(cluster.wait_until_saved(3s));
}

TEST(Saving, UsesOtherArchivesWhileTheDisksOfTheReplicasHang) {
  TestCluster cluster(5);
  for (const TestCluster::ArchiveHost& host : cluster.archives) {
    if (host.is_recording) host.file_system->conditions = {1h, 1h};
  }
  cluster.start_publisher();
  cluster.publish_for(2s);
  EXPECT_TRUE(cluster.wait_until_saved(3s));
  EXPECT_TRUE(has_alarm(cluster.get_status(2).alarms, "disk_stalled"));
}

TEST(Saving, EpochsBeyondTheLimitStayInTheSpoolUntilOthersAreDeleted) {
  TestCluster cluster(2);
  cluster.max_epochs_per_feed = 3;
  for (size_t index = 0; index < 2; ++index) {
    cluster.kill_archive(index);
    cluster.start_archive(index);
  }
  for (int count = 0; count < 4; ++count) {
    cluster.kill_publisher();
    cluster.start_publisher();
    cluster.publish_for(1s);
    EXPECT_EQ(cluster.wait_until_saved(), count < 3);
  }
  EXPECT_EQ(cluster.count_stored_packets(0), 600U);
  EXPECT_TRUE(has_alarm(cluster.get_status(0).alarms, "too_many_epochs"));
  EXPECT_FALSE(cluster.delete_packets({.feed = TestCluster::kFeed, .epoch = EpochId{1000}}).error);
  EXPECT_TRUE(cluster.wait_until_saved());
  EXPECT_EQ(cluster.saved, cluster.published);
}

TEST(Saving, NeedsTheGrantToPublishTheFeed) {
  TestCluster cluster;
  for (TestCluster::ArchiveHost& host : cluster.archives) host.has_live_path = false;
  cluster.start_publisher({{"other-*"}, {"*"}, {"*"}});
  cluster.publish_for(6s);
  EXPECT_EQ(cluster.count_stored_packets(0), 0U);
  EXPECT_NE(cluster.get_saver_status().alarms.at(0).message.find("does not allow"), std::string::npos);
}

}  // namespace
}  // namespace feedrelay
