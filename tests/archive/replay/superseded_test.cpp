// Replay of a feed whose publishers ran at the same time.
#include "tests/archive/test_cluster.h"
#include "tests/support/test_tap.h"

namespace feedrelay {
namespace {

constexpr EpochId kFirst{30};
constexpr EpochId kSecond{20};

EpochCut make_cut(Sequence end, bool is_seamless = false) {
  const WallTime time = get_recorded_timestamp(end - 1);
  return {kFirst, end, time, is_seamless, time, time};
}

using Parts = std::vector<std::pair<EpochId, SequenceRange>>;

// Both epochs number their packets alike, so equal sequence numbers have equal timestamps.
class SupersededTest : public testing::Test {
 protected:
  std::unique_ptr<Saver> start_saver(const std::shared_ptr<SimulatedFileSystem>& disk,
                                     std::shared_ptr<PublicationState> publication = nullptr) {
    auto saver = std::make_unique<Saver>(
        make_environment(host_, issue_credentials(make_client_identity("venue")), ++start_count_),
        SaverOptions{
            .feed = TestCluster::kFeed, .archives = cluster_.get_contacts(), .publication = std::move(publication)},
        make_simulated_disk(disk));
    host_.node = saver.get();
    return saver;
  }

  // Leaves a spool that no archive has seen, and has a later publisher save it.
  void save_epoch(EpochId epoch, SequenceRange packets, const RangeSet& aired, Duration clock_error = 0s,
                  const std::optional<EpochCut>& cut = {}) {
    const auto disk = std::make_shared<SimulatedFileSystem>(1);
    const auto publication = std::make_shared<PublicationState>();
    publication->epochs[epoch].timestamp_correction = -clock_error;
    publication->epochs[epoch].air_time.set_cut(cut);
    for (const SequenceRange& range : aired.get_ranges())
      publication->epochs[epoch].air_time.add(get_recorded_timestamp(range.begin),
                                              get_recorded_timestamp(range.end - 1));
    std::unique_ptr<Saver> saver = start_saver(disk, publication);
    const PacketRun run = make_recorded_run(epoch, packets);
    for (const PacketRecord record : run) {
      saver->add_packet(cluster_.network.get_time(),
                        {epoch, record.sequence, record.timestamp + clock_error, record.is_keyframe}, record.payload);
    }
    cluster_.run_for(4s);
    EXPECT_EQ(saver->get_status(cluster_.network.get_time()).saved_packets, 0U);
    saver.reset();
    disk->lose_power();
    saver = start_saver(disk);
    EXPECT_TRUE(cluster_.run_until([&] { return saver->is_drained(); }, 10s));
    cluster_.run_for(100ms);
    EXPECT_EQ(disk->get_used_bytes(), 0U);
    host_.node = nullptr;
  }

  void send_live(EpochId epoch, SequenceRange packets, Saver* saver = nullptr,
                 const std::optional<EpochCut>& cut = {}) {
    const PacketRun run = make_recorded_run(epoch, packets);
    for (const PacketRecord record : run) {
      const PacketHeader header{epoch, record.sequence, record.timestamp, record.is_keyframe};
      if (saver != nullptr) saver->add_packet(cluster_.network.get_time(), header, record.payload);
      for (const TestCluster::ArchiveHost& host : cluster_.archives) {
        if (cut) host.archive->get_tap().on_cut(TestCluster::kFeed, epoch, *cut);
        send_to_tap(host.archive->get_tap(), TestCluster::kFeed, header, record.payload);
      }
      cluster_.run_for(kRecordingPacketInterval);
    }
  }

  void record_live(EpochId epoch, SequenceRange packets) {
    send_live(epoch, packets);
    cluster_.run_for(1s);
  }

  // The manifests are up to date before the first packet, so that no periodic write is due before the power loss.
  void save_live_and_lose_power(EpochId epoch, SequenceRange packets, const std::optional<EpochCut>& cut = {}) {
    const std::unique_ptr<Saver> saver = start_saver(std::make_shared<SimulatedFileSystem>(1));
    cluster_.run_for(3s);
    send_live(epoch, packets, saver.get(), cut);
    EXPECT_TRUE(cluster_.run_until(
        [&] { return saver->get_status(cluster_.network.get_time()).saved_packets == packets.get_size(); }, 1s));
    host_.node = nullptr;
    for (const size_t index : {0U, 1U}) cluster_.kill_archive(index, true);
    for (const size_t index : {0U, 1U}) cluster_.start_archive(index);
  }

  Parts replay_parts(const Selection& selection = {TestCluster::kFeed}) {
    Parts parts;
    ReplayRecord record;
    record.on_each_packet = [&](const PacketHeader& header) {
      if (parts.empty() || parts.back().first != header.epoch || parts.back().second.end != header.sequence)
        parts.push_back({header.epoch, {header.sequence, header.sequence}});
      ++parts.back().second.end;
      record.epoch_order.clear();  // An epoch may return.
    };
    cluster_.replay(record, {selection});
    EXPECT_TRUE(record.is_complete());
    return parts;
  }

  TestCluster cluster_{2};
  TestNetwork::Host& host_ = cluster_.network.add_host({make_test_address(110)});
  uint64_t start_count_ = 0;
};

TEST_F(SupersededTest, TheBacklogOfAReplacedPublisherIsSavedAndNotReplayed) {
  record_live(kFirst, {0, 300});
  record_live(kSecond, {500, 2000});
  save_epoch(kFirst, {300, 1900}, {});
  const Parts expected{{kFirst, {0, 500}}, {kSecond, {500, 2000}}};
  EXPECT_EQ(replay_parts(), expected);
  EXPECT_EQ(replay_parts({TestCluster::kFeed, get_recorded_timestamp(600), get_recorded_timestamp(700)}),
            (Parts{{kSecond, {600, 700}}}));
  EXPECT_EQ(replay_parts({.feed = TestCluster::kFeed, .epoch = kFirst}), (Parts{{kFirst, {0, 1900}}}));

  for (const size_t index : {0U, 1U}) cluster_.kill_archive(index, true);
  for (const size_t index : {0U, 1U}) cluster_.start_archive(index);
  EXPECT_EQ(replay_parts(), expected);
}

// The replaced publisher's input lacked 400 datagrams, so its sequence numbers lag behind its successor's.
TEST_F(SupersededTest, AReplacedPublisherSavesAllAndSendsOnlyThePayloadsThatItsSuccessorLacks) {
  constexpr Sequence kCutEnd = 300;
  constexpr Sequence kLackedCount = 400;
  record_live(kFirst, {0, kCutEnd});
  save_epoch(kSecond, {kCutEnd, 2000}, {{kCutEnd, 2000}}, 0s, make_cut(kCutEnd, true));
  uint64_t sent_bytes = 0;
  cluster_.network.filter = [&, next_filter = cluster_.network.filter](SentDatagram& datagram) {
    if (datagram.source.ip == host_.addresses[0].ip) sent_bytes += datagram.bytes.size();
    return next_filter(datagram);
  };

  const std::unique_ptr<Saver> saver = start_saver(std::make_shared<SimulatedFileSystem>(1));
  const PacketRun run = make_recorded_run(kSecond, {kCutEnd + kLackedCount, 2100});
  for (const PacketRecord record : run) {
    saver->add_packet(cluster_.network.get_time(),
                      {kFirst, record.sequence - kLackedCount, record.timestamp, record.is_keyframe}, record.payload);
    cluster_.run_for(kRecordingPacketInterval);
  }
  ASSERT_TRUE(cluster_.run_until([&] { return saver->is_drained(); }, 10s));
  EXPECT_EQ(saver->get_status(cluster_.network.get_time()).saved_packets, run.get_range().get_size());
  host_.node = nullptr;
  // The last 100 packets, and no more than the size of 2 s before them, to each archive.
  EXPECT_LE(sent_bytes, 2 * make_recorded_run(kSecond, {1600, 2100}).get_byte_size());

  struct PacketComparer final : ReplayListener {
    void on_packet(Instant /*now*/, const PacketHeader& header, Bytes payload) override {
      intact_count += is_recorded_packet_intact(
          kSecond, {header.sequence + kLackedCount, header.timestamp, header.is_keyframe, payload});
    }
    void on_gap(Instant /*now*/, EpochId /*epoch*/, SequenceRange /*range*/) override {}
    void on_finished(Instant /*now*/, const ReplayResult& /*result*/) override { is_finished = true; }

    uint64_t intact_count = 0;
    bool is_finished = false;
  } comparer;
  cluster_.run_replay(comparer, [&] { return comparer.is_finished; }, {{.epoch = kFirst, .first_sequence = kCutEnd}},
                      {{}, {}, {"*"}});
  EXPECT_EQ(comparer.intact_count, run.get_range().get_size());
}

TEST_F(SupersededTest, APublisherThatReturnsIsReplayedAroundItsReplacement) {
  save_epoch(kSecond, {500, 1000}, {{500, 1000}});
  save_epoch(kFirst, {0, 2000}, {{0, 300}, {1200, 2000}});
  EXPECT_EQ(replay_parts(), (Parts{{kFirst, {0, 500}}, {kSecond, {500, 1000}}, {kFirst, {1000, 2000}}}));
}

TEST_F(SupersededTest, ARefusedRivalIsNotReplayed) {
  save_epoch(kSecond, {500, 600}, {});
  save_epoch(kFirst, {0, 1000}, {{0, 1000}});
  EXPECT_EQ(replay_parts(), (Parts{{kFirst, {0, 1000}}}));
}

TEST_F(SupersededTest, AiredPacketsAreReplayedEvenIfThePublishersClocksOverlap) {
  record_live(kFirst, {0, 600});
  record_live(kSecond, {400, 1000});
  EXPECT_EQ(replay_parts(), (Parts{{kFirst, {0, 600}}, {kSecond, {400, 1000}}}));
}

TEST_F(SupersededTest, TheAirTimeOfSavedPacketsSurvivesPowerLossIfThePublishersClocksOverlap) {
  record_live(kFirst, {0, 600});
  save_live_and_lose_power(kSecond, {550, 650});
  EXPECT_EQ(replay_parts(), (Parts{{kFirst, {0, 600}}, {kSecond, {550, 650}}}));
}

// Only the successor has packet 570.
TEST_F(SupersededTest, TheCutOfSavedPacketsSurvivesPowerLoss) {
  record_live(kFirst, {0, 570});
  record_live(kFirst, {571, 600});
  save_live_and_lose_power(kSecond, {550, 650}, make_cut(550));
  EXPECT_EQ(replay_parts(), (Parts{{kFirst, {0, 550}}, {kSecond, {550, 650}}}));
}

// A crash can leave the cut with only the start of the successor's air time.
TEST_F(SupersededTest, AReplacedEpochDoesNotSupersedeItsSuccessor) {
  record_live(kFirst, {0, 600});
  save_epoch(kSecond, {550, 1000}, {{550, 560}}, 0s, make_cut(550));
  EXPECT_EQ(replay_parts(), (Parts{{kFirst, {0, 550}}, {kSecond, {550, 1000}}}));
}

// The successor is killed before its spool's first sync, and before it reaches an archive.
TEST_F(SupersededTest, TheSpoolStoresACutAtOnce) {
  record_live(kFirst, {0, 600});
  cluster_.run_for(2s);
  const auto disk = std::make_shared<SimulatedFileSystem>(1);
  const auto publication = std::make_shared<PublicationState>();
  publication->are_timestamps_final = true;
  publication->epochs[kSecond].air_time.set_cut(make_cut(550));
  std::unique_ptr<Saver> saver = start_saver(disk, publication);
  for (const size_t index : {0U, 1U}) cluster_.kill_archive(index);
  const PacketRun run = make_recorded_run(kSecond, {550, 650});
  for (const PacketRecord record : run) {
    saver->add_packet(cluster_.network.get_time(), {kSecond, record.sequence, record.timestamp, record.is_keyframe},
                      record.payload);
  }
  cluster_.run_for(500ms);
  saver.reset();
  saver = start_saver(disk);
  for (const size_t index : {0U, 1U}) cluster_.start_archive(index);
  ASSERT_TRUE(cluster_.run_until([&] { return saver->is_drained(); }, 10s));
  host_.node = nullptr;
  EXPECT_EQ(replay_parts(), (Parts{{kFirst, {0, 550}}, {kSecond, {550, 650}}}));
}

TEST_F(SupersededTest, ALaterPublisherAppliesTheSpoolsTimestampCorrection) {
  save_epoch(kFirst, {0, 500}, {}, -960h);
  EXPECT_EQ(replay_parts({TestCluster::kFeed, get_recorded_timestamp(100)}), (Parts{{kFirst, {100, 500}}}));
}

}  // namespace
}  // namespace feedrelay
