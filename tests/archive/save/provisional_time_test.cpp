// The spool of a publisher that exited before any node had told it the time.
#include "tests/archive/test_cluster.h"

namespace feedrelay {
namespace {

constexpr Duration kFortyDays = 40 * 24h;
constexpr EpochId kEpoch{7};

struct HostState {
  uint64_t monotonic_clock_id = 0;
  Duration clock_error{};
};

// Returns the archived timestamp of a packet minus its true time, in whole seconds.
Duration measure_timestamp_error(const HostState& recorder, const HostState& successor,
                                 const std::function<void(TestCluster&, WallTime true_time)>& use_recording = {}) {
  TestCluster cluster;
  TestNetwork::Host& host = cluster.network.add_host({make_test_address(110)});
  const auto disk = std::make_shared<SimulatedFileSystem>(1);
  const auto create_environment = [&](uint64_t seed, Duration clock_error) {
    Environment environment = make_environment(host, issue_credentials(make_client_identity("venue")), seed);
    environment.start_wall_time += clock_error;
    return environment;
  };
  const auto create_saver = [&](uint64_t seed, const HostState& state, bool has_epoch) {
    const auto publication = std::make_shared<PublicationState>();
    publication->monotonic_clock_id = state.monotonic_clock_id;
    if (has_epoch) publication->epochs[kEpoch] = {};
    auto saver = std::make_unique<Saver>(
        create_environment(seed, state.clock_error),
        SaverOptions{.feed = TestCluster::kFeed, .archives = cluster.get_contacts(), .publication = publication},
        make_simulated_disk(disk));
    host.node = saver.get();
    return saver;
  };

  std::unique_ptr<Saver> saver = create_saver(1, recorder, true);
  const Instant now = cluster.network.get_time();
  const WallTime true_time = create_environment(1, 0s).get_wall_time(now);
  saver->add_packet(now, {kEpoch, 0, true_time + recorder.clock_error, true}, Buffer{1});
  cluster.run_for(4s);
  saver.reset();
  disk->lose_power();
  saver = create_saver(2, successor, false);
  EXPECT_TRUE(cluster.run_until([&] { return saver->is_drained(); }, 10s));
  host.node = nullptr;

  ReplayRecord record;
  cluster.replay(record, {.selection = {TestCluster::kFeed}, .is_listing_only = true});
  if (use_recording) use_recording(cluster, true_time);
  return std::chrono::round<std::chrono::seconds>(record.listing.epochs.at(0).first_timestamp - true_time);
}

TEST(ProvisionalTime, IsCorrectedByTheNextPublisherOfTheSameBoot) {
  for (const Duration error : {-kFortyDays, Duration{}, kFortyDays}) {
    for (const Duration later_error : {-kFortyDays, Duration{}, kFortyDays})
      EXPECT_EQ(measure_timestamp_error({1, error}, {1, later_error}), 0s);
  }
}

TEST(ProvisionalTime, IsCorrectedAfterARebootIfTheClockIsStillBehind) {
  EXPECT_EQ(measure_timestamp_error({1, -kFortyDays}, {2, -kFortyDays}), 0s);
}

TEST(ProvisionalTime, StaysRightIfTheClockIsWrongOnlyAfterAReboot) {
  for (const Duration later_error : {-kFortyDays, Duration{}, kFortyDays})
    EXPECT_EQ(measure_timestamp_error({1, 0s}, {2, later_error}), 0s);
}

TEST(ProvisionalTime, ThatNoClockCanCorrectDoesNotExposeANewRecordingToARoutineDeletion) {
  for (const bool names_epoch : {false, true}) {
    measure_timestamp_error({1, -kFortyDays}, {2, 0s}, [&](TestCluster& cluster, WallTime true_time) {
      Selection selection{.feed = TestCluster::kFeed, .to = true_time - 30 * 24h};
      const DeletionResult result = cluster.delete_packets(selection);
      EXPECT_TRUE(!result.error && result.epochs.empty() && result.kept_epoch_warnings.size() == 1);
      EXPECT_EQ(cluster.count_stored_packets(0), 1U);
      if (names_epoch) selection.epoch = kEpoch;
      if (!names_epoch) selection.to = true_time + 1min;
      EXPECT_FALSE(cluster.delete_packets(selection).error);
      EXPECT_EQ(cluster.count_stored_packets(0), 0U);
    });
  }
}

TEST(ProvisionalTime, ThatIsSlightlyBehindDoesNotExposeANewRecordingToAShortRetention) {
  measure_timestamp_error({1, -30min}, {2, 0s}, [&](TestCluster& cluster, WallTime true_time) {
    EXPECT_FALSE(cluster.delete_packets({.feed = TestCluster::kFeed, .to = true_time - 10min}).error);
    EXPECT_EQ(cluster.count_stored_packets(0), 1U);
  });
}

TEST(ProvisionalTime, AnEpochIsSavedAlthoughItsFinalClockCannotBeWrittenToAHungDisk) {
  TestCluster cluster(2);
  TestNetwork::Host& host = cluster.network.add_host({make_test_address(110)});
  const auto disk = std::make_shared<SimulatedFileSystem>(1);
  const auto publication = std::make_shared<PublicationState>();
  const Environment environment = make_environment(host, issue_credentials(make_client_identity("venue")), 1);
  Saver saver(environment, {.feed = TestCluster::kFeed, .archives = cluster.get_contacts(), .publication = publication},
              make_simulated_disk(disk));
  host.node = &saver;
  const auto add_packet = [&](Sequence sequence) {
    const Instant now = cluster.network.get_time();
    saver.add_packet(now, {kEpoch, sequence, environment.get_wall_time(now)}, Buffer{1});
  };
  publication->epochs[kEpoch] = {};
  add_packet(0);
  cluster.run_for(2s);
  disk->conditions = {1h, 1h};
  add_packet(1);
  publication->are_timestamps_final = true;
  EXPECT_TRUE(cluster.run_until([&] { return saver.get_status(cluster.network.get_time()).saved_packets > 0; }, 5s));
  host.node = nullptr;
}

// The spool is the same as that of a host with a right clock that was off for 40 days.
TEST(ProvisionalTime, ThatNoClockCanCorrectIsReportedForAllTimesThatMayBeTheTrueOne) {
  measure_timestamp_error({1, -kFortyDays}, {2, 0s}, [](TestCluster& cluster, WallTime true_time) {
    const auto list_times = [&](std::optional<WallTime> from, std::optional<WallTime> to) {
      ReplayRecord record;
      cluster.replay(record, {.selection = {TestCluster::kFeed, from, to}, .is_listing_only = true});
      return record.listing;
    };
    EXPECT_TRUE(list_times({}, {}).epochs.at(0).is_time_unconfirmed);
    EXPECT_EQ(list_times(true_time - 1s, true_time + 1s).unconfirmed_epochs.size(), 1U);
    EXPECT_TRUE(list_times(true_time + 1min, {}).unconfirmed_epochs.empty());
  });
  measure_timestamp_error({1, -kFortyDays}, {1, 0s}, [](TestCluster& cluster, WallTime /*true_time*/) {
    ReplayRecord record;
    cluster.replay(record, {.selection = {TestCluster::kFeed}, .is_listing_only = true});
    EXPECT_TRUE(record.listing.unconfirmed_epochs.empty());
  });
}

}  // namespace
}  // namespace feedrelay
