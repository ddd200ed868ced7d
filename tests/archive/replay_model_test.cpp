// Compares replays with a model of what two publishers have published, aired and saved.
#include "tests/archive/test_publisher.h"

namespace feedrelay {
namespace {

constexpr Duration kTick = 20ms;
constexpr uint64_t kTicksPerSecond = 1s / kTick;
// Where two different streams meet, a replay may differ from the model by the error of the clock comparison.
constexpr uint64_t kBoundaryTicks = 10;
constexpr Duration kMaxClockError = 4s;

class ReplayModel {
 public:
  explicit ReplayModel(uint64_t seed) : cluster(2, seed), random_(seed), is_same_stream_(seed % 2 == 0) {
    for (size_t index = 0; index < 2; ++index) {
      Host& host = hosts_.emplace_back(cluster, 110 + index, draw_clock_error());
      host.encoder = is_same_stream_ ? 0 : index;
      host.lag_ticks = is_same_stream_ ? random_.draw_index(15) : 0;
      host.publisher.start();
    }
    hosts_[0].is_recording = true;
    cluster.run_for(1s);
  }

  void run_scenario() {
    run_ticks(draw_ticks());
    for (int count = 0; count < 5; ++count) {
      const uint64_t action = random_.draw_index(5);
      if (action == 0) run_outage();
      if (action == 1) change_clock();
      if (action >= 2) run_takeover();
      run_ticks(draw_ticks());
    }
    for (Host& host : hosts_) host.publisher.stop();
  }

  void check_replay(const PayloadRecord& replay) const {
    SCOPED_TRACE(history_ + "replayed " + replay.format_runs());
    EXPECT_TRUE(replay.is_complete()) << testing::PrintToString(replay.result->problems);
    std::map<uint64_t, uint64_t> next_indexes;  // By encoder.
    std::optional<uint64_t> last_aired_index;
    for (const PayloadId& id : replay.payloads) {
      ASSERT_GE(id.second, next_indexes[id.first]) << "repeated or out of order";
      next_indexes[id.first] = id.second + 1;
      ASSERT_TRUE(aired_.contains(id) || count_rival_packets(id) <= 2 * kBoundaryTicks) << "did not air: " << id.second;
      if (!aired_.contains(id)) continue;
      ASSERT_LT(std::exchange(last_aired_index, id.second), id.second) << "out of order";
    }
    const std::set<PayloadId> returned(replay.payloads.begin(), replay.payloads.end());
    for (const Host& host : hosts_) {
      for (const PayloadId& id : host.publisher.saved)
        ASSERT_TRUE(returned.contains(id) || (!aired_.contains(id) && count_rival_packets(id) > 0))
            << "omitted: " << id.second;
    }
  }

  // Deletes the middle third of the time, and expects a gap in its place.
  void check_deletion(const PayloadRecord& before) {
    const WallTime start = kTestStartWallTime + 1s;
    const Duration length = static_cast<int64_t>(tick_ - kFirstTick) * kTick;
    const WallTime from = start + length / 3;
    const WallTime to = start + length * 2 / 3;
    const DeletionResult deletion = cluster.delete_packets({TestCluster::kFeed, from, to});
    ASSERT_FALSE(deletion.error) << deletion.error->message;
    std::set<PayloadId> deleted;
    for (const RecordedEpoch& epoch : deletion.epochs) {
      const TestPublisher& publisher = hosts_[hosts_[0].publisher.published.contains(epoch.epoch) ? 0 : 1].publisher;
      for (Sequence sequence = epoch.range.begin; sequence < epoch.range.end; ++sequence)
        deleted.insert(publisher.published.at(epoch.epoch).at(sequence));
    }
    const PayloadRecord after = replay_payloads(cluster);
    SCOPED_TRACE(history_ + "replayed " + before.format_runs() + ", and after the deletion " + after.format_runs());
    const std::set<PayloadId> returned(after.payloads.begin(), after.payloads.end());
    for (const PayloadId& id : before.payloads)
      ASSERT_TRUE(returned.contains(id) || deleted.contains(id) || !aired_.contains(id)) << "omitted: " << id.second;
    for (size_t index = 0; index < before.payloads.size(); ++index) {
      const PayloadId id = before.payloads[index];
      const bool is_selected = before.timestamps[index] >= from && before.timestamps[index] < to;
      if (is_selected || aired_.contains(id)) {
        ASSERT_NE(returned.contains(id), is_selected) << "payload " << id.second;
      }
    }
    const bool has_both_ends = returned.contains(before.payloads.front()) && returned.contains(before.payloads.back());
    const auto is_lacking = [&](const PayloadId& id) { return aired_.contains(id) && !returned.contains(id); };
    EXPECT_FALSE(has_both_ends && std::ranges::any_of(before.payloads, is_lacking) && after.is_complete());
  }

  TestCluster cluster;

 private:
  static constexpr uint64_t kFirstTick = 100;

  struct Host {
    Host(TestCluster& cluster, size_t number, Duration clock_error) : publisher(cluster, number, clock_error) {}

    TestPublisher publisher;
    uint64_t encoder = 0;
    uint64_t lag_ticks = 0;
    uint64_t next_index = 0;
    bool is_recording = false;
    bool has_input = true;
  };

  Duration draw_clock_error() { return draw_flag() ? 0s : random_.draw_duration(-kMaxClockError, kMaxClockError); }
  uint64_t draw_ticks() { return 2 * kTicksPerSecond + random_.draw_index(4 * kTicksPerSecond); }
  bool draw_flag() { return random_.draw_index(2) == 0; }
  void add_history(std::string_view text) { history_ += fmt::format("{}: host {} {}\n", tick_, active_index_, text); }

  // The payloads of the other encoder that aired at about the same time.
  size_t count_rival_packets(PayloadId id) const {
    return std::distance(aired_.lower_bound({1 - id.first, id.second - kBoundaryTicks}),
                         aired_.upper_bound({1 - id.first, id.second + kBoundaryTicks}));
  }

  void run_ticks(uint64_t count) {
    for (const uint64_t end = tick_ + count; tick_ < end; ++tick_) {
      for (Host& host : hosts_) {
        const uint64_t newest_index = tick_ - host.lag_ticks;
        if (!host.is_recording || !host.has_input || host.next_index == 0) host.next_index = newest_index + 1;
        for (; host.next_index <= newest_index; ++host.next_index) {
          host.publisher.publish({host.encoder, host.next_index},
                                 static_cast<int64_t>(newest_index - host.next_index) * kTick);
          if (host.publisher.has_live_path) aired_.insert({host.encoder, host.next_index});
        }
      }
      cluster.run_for(kTick);
    }
  }

  static void set_connected(Host& host, bool is_connected) {
    host.publisher.is_accepted = host.publisher.has_live_path = host.publisher.has_bulk_path = is_connected;
  }

  void run_outage() {
    add_history("is cut off");
    set_connected(hosts_[active_index_], false);
    run_ticks(draw_ticks());
    set_connected(hosts_[active_index_], true);
    if (draw_flag()) change_clock();
  }

  void change_clock() {
    TestPublisher& publisher = hosts_[active_index_].publisher;
    publisher.clock_error = draw_clock_error();
    const bool is_restart = draw_flag();
    add_history(fmt::format("{} with a clock error of {:.2f} s", is_restart ? "restarts" : "steps",
                            to_seconds(publisher.clock_error)));
    if (!is_restart) return publisher.start_epoch();
    publisher.kill();
    publisher.start();
  }

  void run_takeover() {
    Host& replaced = hosts_[active_index_];
    Host& successor = hosts_[1 - active_index_];
    const bool is_late = draw_flag();
    const bool is_seamless = is_same_stream_ && !is_late;
    const Duration lag = static_cast<int64_t>(successor.lag_ticks - replaced.lag_ticks) * kTick;
    const EpochCut cut = replaced.publisher.make_cut(successor.publisher, is_seamless, 0, lag);
    const uint64_t cut_index = replaced.next_index;
    set_connected(replaced, false);
    // An ingest that is cut off with the publisher goes on accepting it.
    replaced.publisher.is_accepted = draw_flag();
    const bool has_cut = !is_late || replaced.publisher.is_accepted || draw_flag();
    add_history(
        fmt::format("is replaced: late {}, cut {}, accepted {}", is_late, has_cut, replaced.publisher.is_accepted));
    run_ticks(is_late ? draw_ticks() : 25);
    successor.publisher.start_epoch(has_cut ? std::optional(cut) : std::nullopt);
    successor.is_recording = true;
    if (is_seamless) successor.next_index = cut_index;
    run_ticks(draw_ticks());
    if (is_same_stream_ && draw_flag()) {
      add_history("is the only one with input");
      successor.has_input = false;
      run_ticks(1 + random_.draw_index(2 * kTicksPerSecond));
      successor.has_input = true;
      run_ticks(draw_ticks());
    }
    if (draw_flag()) {
      add_history("stands by");
      stand_by(replaced);
      active_index_ = 1 - active_index_;
    } else {
      add_history("returns in the same epoch");
      stand_by(successor);
      run_ticks(25 + random_.draw_index(8 * kTicksPerSecond));
    }
    set_connected(replaced, true);
  }

  static void stand_by(Host& host) {
    host.is_recording = false;
    host.publisher.stand_by();
  }

  Random random_;
  const bool is_same_stream_;
  std::deque<Host> hosts_;
  size_t active_index_ = 0;
  uint64_t tick_ = kFirstTick;
  std::set<PayloadId> aired_;
  std::string history_;
};

class ReplayModelTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ReplayModelTest, OmitsOnlyWhatIsReturnedOnceOrWasReplaced) {
  ReplayModel model(GetParam());
  model.run_scenario();
  const PayloadRecord replay = replay_payloads(model.cluster);
  model.check_replay(replay);
  model.check_deletion(replay);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReplayModelTest, testing::Range<uint64_t>(0, 40));

}  // namespace
}  // namespace feedrelay
