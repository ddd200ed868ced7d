// Compares replays with a model of what two publishers have published, aired and saved.
#include "tests/archive/replay/model_seeds.h"
#include "tests/archive/test_publisher.h"

namespace feedrelay {
namespace {

constexpr Duration kTick = 20ms;
constexpr uint64_t kTicksPerSecond = 1s / kTick;
// Where two different streams meet, a replay may differ from the model by the error of the clock comparison.
constexpr uint64_t kBoundaryTicks = 10;
constexpr Duration kMaxClockError = 4s;
constexpr uint64_t kBatchTicks = 25;
constexpr uint64_t kLossPercent = 2;

// What the network does to the two inputs of one stream. They may arrive in batches too.
enum class InputFault : uint8_t { kNone, kReordering, kLoss, kRtpLoss };

class ReplayModel {
 public:
  explicit ReplayModel(uint64_t seed)
      : cluster(2, seed),
        random_(seed),
        is_same_stream_(seed % 2 == 0),
        has_links_(random_.draw_index(4) > 0),
        input_fault_(static_cast<InputFault>(is_same_stream_ ? random_.draw_index(4) : 0)) {
    history_ = fmt::format("links {}, input fault {}\n", has_links_, static_cast<int>(input_fault_));
    for (size_t index = 0; index < 2; ++index) {
      Host& host = hosts_.emplace_back(cluster, 110 + index, draw_clock_error());
      host.encoder = is_same_stream_ ? 0 : index;
      host.lag_ticks = is_same_stream_ ? random_.draw_index(15) : 0;
      host.batch_ticks = is_same_stream_ && random_.draw_index(4) == 0 ? kBatchTicks : 1;
      host.seed = random_.draw_bits();
      host.publisher.start();
      history_ += fmt::format("host {}: lag {}, batches of {}\n", index, host.lag_ticks, host.batch_ticks);
    }
    start_recording(hosts_[0]);
    link_epoch(hosts_[0], {}, EpochJoin::kNewStream);
    cluster.run_for(1s);
  }

  void run_scenario() {
    run_ticks(draw_ticks());
    for (int count = 0; count < 5; ++count) {
      const uint64_t action = random_.draw_index(7);
      if (action == 0) run_outage();
      if (action == 1) change_clock();
      if (action == 2) restart_with_later_copy();
      if (action == 3) run_outage_with_standby();
      if (action >= 4) run_takeover();
      run_ticks(draw_ticks());
    }
    for (Host& host : hosts_) host.publisher.stop();
  }

  void check_replay(const PayloadRecord& replay) const {
    SCOPED_TRACE(history_ + "replayed " + replay.format_runs());
    check_order(replay);
    const std::set<PayloadId> returned(replay.payloads.begin(), replay.payloads.end());
    std::set<PayloadId> named;
    bool is_content_named = false;
    for (const Alternate& alternate : replay.alternates) {
      is_content_named |= is_content_missing(alternate.reason);
      for (Sequence sequence = alternate.range.begin; sequence < alternate.range.end; ++sequence)
        named.insert(find_payload(alternate.epoch, sequence));
    }
    // Only the losses of two inputs without RTP numbers can lack an order.
    EXPECT_TRUE(!is_content_named || input_fault_ == InputFault::kLoss);
    EXPECT_EQ(replay.result->problems.size(), is_content_named ? 1 : 0)
        << testing::PrintToString(replay.result->problems);
    uint64_t published_count = 0;
    for (const Host& host : hosts_) {
      for (const auto& [epoch, payloads] : host.publisher.published) published_count += payloads.size();
      for (const PayloadId& id : host.publisher.saved) {
        if (returned.contains(id)) continue;
        ASSERT_TRUE(named.contains(id)) << "omitted: " << id.second;
        ASSERT_FALSE(aired_.contains(id)) << "aired: " << id.second;
        ASSERT_TRUE(is_same_stream_ ? is_content_named : is_replaced(id, returned)) << "only named: " << id.second;
      }
    }
    EXPECT_LE(replay.result->saved_count, published_count);
    EXPECT_GE(replay.result->saved_count, hosts_[0].publisher.saved.size() + hosts_[1].publisher.saved.size());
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
      for (Sequence sequence = epoch.range.begin; sequence < epoch.range.end; ++sequence)
        deleted.insert(find_payload(epoch.epoch, sequence));
    }
    const PayloadRecord after = replay_payloads(cluster);
    SCOPED_TRACE(history_ + "replayed " + before.format_runs() + ", and after the deletion " + after.format_runs());
    const std::set<PayloadId> returned(after.payloads.begin(), after.payloads.end());
    for (const PayloadId& id : before.payloads)
      ASSERT_TRUE(returned.contains(id) || deleted.contains(id) || !aired_.contains(id)) << "omitted: " << id.second;
    for (size_t index = 0; index < before.payloads.size(); ++index) {
      const PayloadId id = before.payloads[index];
      const auto is_in_range = [&](WallTime time) { return time >= from && time < to; };
      const bool is_selected = is_in_range(before.timestamps[index]);
      // Until the successor's first packet, the replaced publisher's timestamps select too.
      const auto tail_time = tail_times_.find(id);
      if (!is_selected && tail_time != tail_times_.end() && is_in_range(tail_time->second)) {
        ASSERT_FALSE(early_tail_.contains(id) && returned.contains(id)) << "not erased: " << id.second;
        continue;
      }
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
    uint64_t batch_ticks = 1;
    uint64_t seed = 0;
    uint64_t next_index = 0;
    uint64_t last_index = 0;  // Of its last packet.
    bool is_recording = false;
    bool has_input = true;
  };

  Duration draw_clock_error() { return draw_flag() ? 0s : random_.draw_duration(-kMaxClockError, kMaxClockError); }
  uint64_t draw_ticks() { return 2 * kTicksPerSecond + random_.draw_index(4 * kTicksPerSecond); }
  bool draw_flag() { return random_.draw_index(2) == 0; }
  void add_history(std::string_view text) { history_ += fmt::format("{}: host {} {}\n", tick_, active_index_, text); }

  PayloadId find_payload(EpochId epoch, Sequence sequence) const {
    return hosts_[hosts_[0].publisher.published.contains(epoch) ? 0 : 1].publisher.published.at(epoch).at(sequence);
  }

  void check_order(const PayloadRecord& replay) const {
    // An input that reorders swaps the payloads of a pair.
    const uint64_t group_size = input_fault_ == InputFault::kReordering ? 2 : 1;
    std::set<PayloadId> returned;
    std::map<uint64_t, uint64_t> last_groups;  // By encoder.
    uint64_t last_aired_group = 0;
    for (const PayloadId& id : replay.payloads) {
      const uint64_t group = id.second / group_size;
      ASSERT_TRUE(returned.insert(id).second) << "repeated: " << id.second;
      ASSERT_LE(std::exchange(last_groups[id.first], group), group) << "out of order";
      ASSERT_TRUE(aired_.contains(id) || count_rival_packets(id) <= 2 * kBoundaryTicks) << "did not air: " << id.second;
      if (!aired_.contains(id)) continue;
      ASSERT_LE(std::exchange(last_aired_group, group), group) << "out of order";
    }
  }

  // True if the replay has the other encoder at that time, or since the last keyframe.
  static bool is_replaced(PayloadId id, const std::set<PayloadId>& returned) {
    const uint64_t keyframe_index = id.second - id.second % kTestKeyframeInterval;
    return returned.lower_bound({1 - id.first, keyframe_index - kBoundaryTicks}) !=
           returned.upper_bound({1 - id.first, id.second + kBoundaryTicks});
  }

  // The payloads of the other encoder that aired at about the same time.
  size_t count_rival_packets(PayloadId id) const {
    return std::distance(aired_.lower_bound({1 - id.first, id.second - kBoundaryTicks}),
                         aired_.upper_bound({1 - id.first, id.second + kBoundaryTicks}));
  }

  // Both payloads of a pair arrive together, so that epochs change between pairs.
  uint64_t get_arrival_tick(const Host& host, uint64_t index) const {
    if (input_fault_ == InputFault::kReordering) index |= 1;
    return (index + host.batch_ticks - 1) / host.batch_ticks * host.batch_ticks + host.lag_ticks;
  }

  void skip_input(Host& host) const {
    while (get_arrival_tick(host, host.next_index) < tick_) ++host.next_index;
  }

  void start_recording(Host& host) const {
    skip_input(host);
    host.is_recording = true;
  }

  bool is_input_lost(const Host& host, uint64_t index) const {
    return input_fault_ >= InputFault::kLoss && Random(~host.seed + index).draw_index(100) < kLossPercent;
  }

  void publish_input(Host& host, uint64_t index, Duration age) {
    const bool has_fault = Random(host.seed + index / 2).draw_index(100) < kLossPercent;
    const PayloadId id{host.encoder, input_fault_ == InputFault::kReordering && has_fault ? index ^ 1 : index};
    if (&host == replaced_host_ && tick_ <= takeover_tick_ + kBoundaryTicks)
      tail_times_[id] = host.publisher.get_time() - age;
    if (is_input_lost(host, index)) return;
    if (&host == replaced_host_ && tick_ + kBoundaryTicks < takeover_tick_) early_tail_.insert(id);
    const uint64_t step = index - std::exchange(host.last_index, index);
    host.publisher.publish(id, age, input_fault_ == InputFault::kRtpLoss && step <= kMaxRtpStep ? step : 0);
    if (host.publisher.has_live_path) aired_.insert(id);
  }

  void run_ticks(uint64_t count) {
    for (const uint64_t end = tick_ + count; tick_ < end; ++tick_) {
      for (Host& host : hosts_) {
        for (; get_arrival_tick(host, host.next_index) <= tick_; ++host.next_index) {
          const auto age = static_cast<int64_t>(tick_ - get_arrival_tick(host, host.next_index)) * kTick;
          if (host.is_recording && host.has_input) publish_input(host, host.next_index, age);
        }
      }
      cluster.run_for(kTick);
    }
  }

  static StreamPosition get_end(Host& host) {
    return {host.publisher.epoch, host.publisher.published[host.publisher.epoch].size()};
  }

  // Without links, the recording is like one of an earlier release.
  void link_epoch(Host& host, std::optional<StreamPosition> parent, EpochJoin join, Duration clock_offset = {}) {
    if (!has_links_) return;
    EpochRecord& record = host.publisher.get_record();
    record.role = EpochRole::kActive;
    record.link = {.epoch = host.publisher.epoch,
                   .term = {++term_number_},
                   .parent = parent,
                   .clock_offset = clock_offset,
                   .join = join};
  }

  void set_role(Host& host, EpochRole role) const {
    if (has_links_) host.publisher.get_record().role = role;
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

  // The standby records a part of the outage, in which the active publisher may be down.
  void run_outage_with_standby() {
    Host& active = hosts_[active_index_];
    Host& standby = hosts_[1 - active_index_];
    const bool is_killed = draw_flag();
    add_history(fmt::format("is cut off with its standby: killed {}", is_killed));
    for (Host& host : hosts_) set_connected(host, false);
    run_ticks(25);
    start_recording(standby);
    set_role(standby, EpochRole::kStandby);
    standby.publisher.get_record().is_same_stream = has_links_ && is_same_stream_;
    run_ticks(draw_ticks());
    if (is_killed) {
      const StreamPosition end = get_end(active);
      active.publisher.kill();
      active.is_recording = false;
      run_ticks(draw_ticks());
      active.publisher.start();
      start_recording(active);
      link_epoch(active, end, EpochJoin::kNewStream);
    }
    run_ticks(50 + random_.draw_index(50));
    stand_by(standby);
    for (Host& host : hosts_) set_connected(host, true);
  }

  void change_clock() {
    Host& host = hosts_[active_index_];
    const StreamPosition end = get_end(host);
    const Duration previous_error = std::exchange(host.publisher.clock_error, draw_clock_error());
    const bool is_restart = draw_flag();
    add_history(fmt::format("{} with a clock error of {:.2f} s", is_restart ? "restarts" : "steps",
                            to_seconds(host.publisher.clock_error)));
    if (is_restart) host.publisher.kill();
    is_restart ? host.publisher.start() : host.publisher.start_epoch();
    link_epoch(host, end, is_restart ? EpochJoin::kNewStream : EpochJoin::kExact,
               host.publisher.clock_error - previous_error);
  }

  // The new process saves payloads that have aired, until an ingest accepts it.
  void restart_with_later_copy() {
    Host& host = hosts_[active_index_];
    const StreamPosition end = get_end(host);
    const uint64_t count = 2 + 2 * random_.draw_index(5);
    add_history(fmt::format("restarts with a copy of {} payloads", count));
    host.publisher.kill();
    host.publisher.start();
    set_connected(host, false);
    set_role(host, EpochRole::kPending);
    for (uint64_t index = host.next_index - count; index < host.next_index; ++index) publish_input(host, index, 0s);
    host.publisher.stand_by();
    set_connected(host, true);
    link_epoch(host, end, EpochJoin::kExact);
  }

  void run_takeover() {
    Host& replaced = hosts_[active_index_];
    Host& successor = hosts_[1 - active_index_];
    const bool is_late = draw_flag();
    const bool is_seamless = is_same_stream_ && !is_late;
    const Duration lag = static_cast<int64_t>(successor.lag_ticks - replaced.lag_ticks) * kTick;
    const Duration clock_offset = successor.publisher.clock_error - replaced.publisher.clock_error;
    const EpochCut cut = replaced.publisher.make_cut(successor.publisher, is_seamless, 0, lag);
    const uint64_t cut_index = replaced.next_index;
    set_connected(replaced, false);
    // An ingest that is cut off with the publisher goes on accepting it.
    replaced.publisher.is_accepted = draw_flag();
    const bool has_cut = !is_late || replaced.publisher.is_accepted || draw_flag();
    add_history(
        fmt::format("is replaced: late {}, cut {}, accepted {}", is_late, has_cut, replaced.publisher.is_accepted));
    replaced_host_ = is_seamless ? &replaced : nullptr;
    uint64_t first_index = cut_index;
    while (is_input_lost(successor, first_index)) ++first_index;
    takeover_tick_ = std::max(tick_, get_arrival_tick(successor, first_index));
    run_ticks(is_late ? draw_ticks() : 25);
    successor.publisher.start_epoch(has_cut ? std::optional(cut) : std::nullopt);
    link_epoch(successor, has_cut ? std::optional(StreamPosition{cut.epoch, cut.end}) : std::nullopt,
               is_seamless ? EpochJoin::kExact : EpochJoin::kNewStream, clock_offset + (is_seamless ? lag : 0s));
    start_recording(successor);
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
  const bool has_links_;
  const InputFault input_fault_;
  uint64_t term_number_ = 0;
  std::deque<Host> hosts_;
  size_t active_index_ = 0;
  uint64_t tick_ = kFirstTick;
  std::set<PayloadId> aired_;
  const Host* replaced_host_ = nullptr;       // At the last seamless cut.
  uint64_t takeover_tick_ = 0;                // Of the cut, or of the successor's first timestamp if that is later.
  std::map<PayloadId, WallTime> tail_times_;  // Its timestamps that may precede the takeover.
  std::set<PayloadId> early_tail_;            // Its packets that certainly do.
  std::string history_;
};

class ReplayModelTest : public testing::TestWithParam<uint64_t> {};

void check_seed(uint64_t seed) {
  ReplayModel model(seed);
  model.run_scenario();
  const PayloadRecord replay = replay_payloads(model.cluster);
  model.check_replay(replay);
  model.check_deletion(replay);
}

TEST_P(ReplayModelTest, ReturnsEachSavedPayloadOnceOrNamesIt) { check_seed(GetParam()); }

TEST(ReplayModelDeletion, ErasesTheTailBeforeTheSecondTakeoverFromOneEpoch) { check_seed(2352); }

INSTANTIATE_TEST_SUITE_P(Seeds, ReplayModelTest, list_model_seeds(60));
// A displaced segment starts just after a deletion, and has its only anchors in another publisher's epoch.
// Packets that have aired before a deletion's times lie between two fills that it erases.
// A window ends one packet before a fill. A fill ends at a batch whose first packet it lacks.
// A deletion ends just before a restart, whose epoch is a side range with anchors in a copy of another lag.
INSTANTIATE_TEST_SUITE_P(Regressions, ReplayModelTest, testing::Values(911320, 60690, 71048, 51250, 1098));

}  // namespace
}  // namespace feedrelay
