// Compares clips, time shifts, listings and deletions with one encoder's stream, which two publishers get up to 30 s
// apart. The encoder sends the payload with index N at tick N.
#include "tests/archive/replay/model_seeds.h"
#include "tests/archive/test_publisher.h"

namespace feedrelay {
namespace {

constexpr const char* kFeed = TestCluster::kFeed;
constexpr Duration kTick = 20ms;
constexpr uint64_t kTicksPerSecond = 1s / kTick;
constexpr uint64_t kMaxLagTicks = 30 * kTicksPerSecond;
constexpr Duration kMaxClockError = 4s;

using Indexes = std::vector<uint64_t>;

Indexes list_indexes(const PayloadRecord& record) {
  Indexes indexes;
  for (const PayloadId& id : record.payloads) indexes.push_back(id.second);
  return indexes;
}

class SelectionModel {
 public:
  explicit SelectionModel(uint64_t seed) : cluster_(2, seed), random_(seed) {
    const std::array<uint64_t, 4> lags{0, random_.draw_index(3 * kTicksPerSecond), random_.draw_index(kMaxLagTicks),
                                       kMaxLagTicks};
    const size_t later_index = random_.draw_index(2);
    for (size_t index = 0; index < 2; ++index) {
      Host& host = hosts_.emplace_back(cluster_, 110 + index, draw_clock_error());
      host.lag_ticks = host.input_lag_ticks = index == later_index ? lags.at(random_.draw_index(lags.size())) : 0;
      host.publisher.start();
      set_on_air(host, index == 0);
      history_ += fmt::format("host {}: lag {}, clock {}\n", index, host.lag_ticks, host.publisher.clock_error / kTick);
    }
    cluster_.run_for(1s);
    start_time_ = get_active().publisher.get_time() - get_active().publisher.clock_error;
    start_recording(get_active());
    link_epoch(get_active(), {}, EpochJoin::kNewStream);
  }

  void run_scenario() {
    run_ticks(kMaxLagTicks + draw_ticks());
    for (int count = 0; count < 4; ++count) {
      const uint64_t action = random_.draw_index(6);
      if (action == 0) step_clock();
      if (action == 1) restart_after_power_loss();
      if (action == 2) run_dropout();
      if (action >= 3) run_takeover();
      run_ticks(draw_ticks());
    }
    for (Host& host : hosts_) host.publisher.stop();
    cluster_.run_for(kMaxClockError + 1s);
  }

  void check_whole_replay() {
    const PayloadRecord replay = replay_payloads(cluster_);
    SCOPED_TRACE(history_ + "replayed " + replay.format_runs());
    for (const auto& [index, times] : all_times_) stream_.push_back(index);
    ASSERT_TRUE(list_indexes(replay) == stream_);
    EXPECT_TRUE(replay.is_complete()) << testing::PrintToString(replay.result->problems);
  }

  // Its times are near a fault, or anywhere.
  Selection draw_selection() {
    const auto draw_time = [&] {
      const Duration spread = draw_flag() ? 2s : 35s;
      return fault_times_.at(random_.draw_index(fault_times_.size())) + random_.draw_duration(-spread, spread);
    };
    const WallTime time = draw_time();
    const WallTime other = draw_flag() ? draw_time() : time + random_.draw_duration(-3s, 3s);
    Selection selection{kFeed, std::min(time, other), std::max(time, other) + kTick};
    if (random_.draw_index(6) == 0) (draw_flag() ? selection.from : selection.to).reset();
    return selection;
  }

  void check_clip(Selection selection) {
    // A range that ends in the future is incomplete.
    const WallTime now = kTestStartWallTime + cluster_.network.get_time().time_since_epoch();
    if (selection.to > now) cluster_.run_for(*selection.to - now);
    const PayloadRecord clip = replay_payloads(cluster_, selection);
    const Indexes indexes = list_indexes(clip);
    SCOPED_TRACE(describe_selection(selection) + "the clip has " + clip.format_runs());
    check_slice(clip, stream_, list_required_indexes(selection));
    if (indexes.empty()) return;
    const Indexes stamped = select_indexes(all_times_, selection, kMaxClockError * 2);
    ASSERT_FALSE(stamped.empty());
    EXPECT_GE(indexes.front(), stamped.front());
    EXPECT_LE(indexes.back(), stamped.back());
    check_listing(selection, clip);
    if (!selection.from) return;
    selection.starts_at_keyframe = true;
    const PayloadRecord extended = replay_payloads(cluster_, selection);
    SCOPED_TRACE("from a keyframe it has " + extended.format_runs());
    check_slice(extended, stream_, indexes);
    ASSERT_FALSE(extended.payloads.empty());
    // A restart interrupts the stream, so the packets after it need no earlier keyframe.
    const uint64_t first = extended.payloads.front().second;
    const auto run_start = std::prev(run_starts_.upper_bound(indexes.front()));
    EXPECT_TRUE(first % kTestKeyframeInterval == 0 ||
                (first == indexes.front() && first - *run_start < kTestKeyframeInterval));
    EXPECT_LE(indexes.front() - first, kTestKeyframeInterval + (first < *run_start ? kMaxRestartTicks : 0));
    EXPECT_EQ(extended.payloads.back().second, indexes.back());
    check_listing(selection, extended);
  }

  // A time shift has only the chain, so it lacks the fills.
  void check_time_shift(Selection selection) {
    if (!selection.to) return;
    selection.starts_at_keyframe = selection.from && draw_flag();
    PayloadRecord record;
    const auto follower = cluster_.start_follower(record, selection, 0s);
    ASSERT_TRUE(cluster_.run_until([&] { return record.result.has_value(); }, 10min));
    SCOPED_TRACE(describe_selection(selection) + "the time shift has " + record.format_runs());
    const auto is_fill = [&](uint64_t index) { return fills_.contains(index); };
    Indexes chain = stream_;
    std::erase_if(chain, is_fill);
    Indexes expected = list_required_indexes(selection);
    std::erase_if(expected, is_fill);
    if (selection.starts_at_keyframe) {
      const auto is_keyframe = [](uint64_t index) { return index % kTestKeyframeInterval == 0; };
      expected.erase(expected.begin(), std::ranges::find_if(expected, is_keyframe));
      EXPECT_TRUE(record.payloads.empty() || is_keyframe(record.payloads.front().second));
    }
    check_slice(record, chain, expected);
  }

  void check_deletion(const Selection& selection) {
    const DeletionResult deletion = cluster_.delete_packets(selection);
    ASSERT_FALSE(deletion.error) << deletion.error->message;
    EXPECT_TRUE(deletion.open_problems.empty());
    const PayloadRecord after = replay_payloads(cluster_);
    SCOPED_TRACE(describe_selection(selection) + "the deletion leaves " + after.format_runs());
    const Indexes erased = select_indexes(feed_times_, selection);
    const auto expect_erased = [&](const PayloadRecord& record) {
      for (const uint64_t index : list_indexes(record))
        ASSERT_FALSE(std::ranges::binary_search(erased, index)) << "not erased: " << index;
    };
    expect_erased(after);
    for (const Host& host : hosts_) {
      for (const auto& [epoch, payloads] : host.publisher.published)
        expect_erased(replay_payloads(cluster_, {.feed = kFeed, .epoch = epoch}));
    }
    Indexes returned = list_indexes(after);
    // A fill next to erased packets of its recording may have lost the proof of its position.
    for (const Alternate& alternate : after.alternates) {
      for (Sequence sequence = alternate.range.begin; sequence < alternate.range.end; ++sequence) {
        if (const uint64_t index = find_index(alternate.epoch, sequence); fills_.contains(index))
          returned.push_back(index);
      }
    }
    const Indexes stamped = select_indexes(all_times_, selection);
    const Indexes uncertain = select_indexes(uncertain_times_, selection);
    for (const uint64_t index : stream_) {
      const bool may_be_erased = std::ranges::binary_search(fills_.contains(index) ? stamped : erased, index) ||
                                 std::ranges::binary_search(uncertain, index);
      ASSERT_TRUE(may_be_erased || std::ranges::count(returned, index) == 1) << "lost or repeated: " << index;
    }
  }

 private:
  static constexpr uint64_t kMaxRestartTicks = 3 * kTicksPerSecond;

  struct Host {
    Host(TestCluster& cluster, size_t number, Duration clock_error) : publisher(cluster, number, clock_error) {}

    TestPublisher publisher;
    uint64_t input_lag_ticks = 0;
    uint64_t lag_ticks = 0;  // Of its timestamps.
    uint64_t next_index = 0;
    bool is_recording = false;
    SequenceRange dropout;  // The indexes that its input lacks.
  };
  using Times = std::map<uint64_t, std::vector<WallTime>>;  // By payload index.

  Host& get_active() { return hosts_[active_index_]; }
  Host& get_standby() { return hosts_[1 - active_index_]; }
  bool draw_flag() { return random_.draw_index(2) == 0; }
  uint64_t draw_ticks() { return 3 * kTicksPerSecond + random_.draw_index(5 * kTicksPerSecond); }
  Duration draw_clock_error() {
    return draw_flag() ? 0s : random_.draw_duration(-kMaxClockError, kMaxClockError) / kTick * kTick;
  }
  int64_t to_tick(WallTime time) const { return (time - start_time_) / kTick; }

  uint64_t find_index(EpochId epoch, Sequence sequence) const {
    return hosts_[hosts_[0].publisher.published.contains(epoch) ? 0 : 1]
        .publisher.published.at(epoch)
        .at(sequence)
        .second;
  }

  void add_fault(std::string_view text) {
    history_ += fmt::format("tick {}: host {} at payload {} {}\n", tick_, active_index_, get_active().next_index, text);
    fault_times_.push_back(get_active().publisher.get_time());
  }

  std::string describe_selection(const Selection& selection) const {
    return fmt::format("{}from {} to {}, keyframe {}: ", history_, selection.from ? to_tick(*selection.from) : -1,
                       selection.to ? to_tick(*selection.to) : -1, selection.starts_at_keyframe);
  }

  static Indexes select_indexes(const Times& times, const Selection& selection, Duration margin = {}) {
    Indexes indexes;
    for (const auto& [index, payload_times] : times) {
      if (std::ranges::any_of(payload_times, [&](WallTime time) {
            return (!selection.from || time + margin >= *selection.from) &&
                   (!selection.to || time - margin < *selection.to);
          }))
        indexes.push_back(index);
    }
    return indexes;
  }

  // A single time divides the stream, so a payload with a timestamp on each side of it is on only one of them.
  Indexes list_required_indexes(const Selection& selection) const {
    Indexes indexes = select_indexes(feed_times_, selection);
    if (selection.from && selection.to) return indexes;
    for (const Times* times : {&feed_times_, &uncertain_times_}) {
      const Indexes others = select_indexes(*times, {kFeed, selection.to, selection.from});
      std::erase_if(indexes, [&](uint64_t index) { return std::ranges::binary_search(others, index); });
    }
    return indexes;
  }

  // `record` is a part of `stream` that includes `expected`. It is contiguous, unless an event says otherwise.
  static void check_slice(const PayloadRecord& record, const Indexes& stream, const Indexes& expected) {
    const Indexes indexes = list_indexes(record);
    for (size_t position = 1; position < indexes.size(); ++position) {
      const auto next = std::ranges::upper_bound(stream, indexes[position - 1]);
      ASSERT_TRUE(next != stream.end() && *next <= indexes[position]) << "out of order: " << indexes[position];
      ASSERT_TRUE(*next == indexes[position] || std::ranges::count(record.discontinuities, position) > 0)
          << "omitted: " << *next;
    }
    for (const uint64_t index : expected) ASSERT_TRUE(std::ranges::binary_search(indexes, index)) << "lacks " << index;
    EXPECT_EQ(record.is_complete(), !indexes.empty()) << testing::PrintToString(record.result->problems);
    EXPECT_LE(record.result->duplicate_count, 2 * record.result->packet_count);
  }

  void check_listing(const Selection& selection, const PayloadRecord& clip) {
    PayloadRecord record;
    cluster_.run_replay(record, [&] { return record.result.has_value(); },
                        {.selection = selection, .is_listing_only = true}, {{}, {}, {"*"}});
    std::set<uint64_t> listed;
    for (const RecordedEpoch& epoch : record.listing.epochs) {
      for (Sequence sequence = epoch.range.begin; sequence < epoch.range.end; ++sequence)
        listed.insert(find_index(epoch.epoch, sequence));
    }
    for (const uint64_t index : list_indexes(clip))
      ASSERT_TRUE(listed.contains(index) || fills_.contains(index)) << "not listed: " << index;
  }

  static void set_on_air(Host& host, bool is_on_air) {
    host.publisher.is_accepted = host.publisher.has_live_path = is_on_air;
  }

  void start_recording(Host& host) const {
    host.next_index = tick_ - std::min(tick_, host.lag_ticks);
    host.is_recording = true;
  }

  static void stand_by(Host& host) {
    host.is_recording = false;
    host.publisher.stand_by();
  }

  void run_ticks(uint64_t count) {
    for (const uint64_t end = tick_ + count; tick_ < end; ++tick_) {
      for (Host& host : hosts_) {
        for (; host.is_recording && host.next_index + host.lag_ticks <= tick_; ++host.next_index) {
          const uint64_t index = host.next_index;
          const Duration age = static_cast<int64_t>(tick_ - index - host.lag_ticks) * kTick;
          all_times_[index].push_back(host.publisher.get_time() - age);
          if (&host == &get_active()) feed_times_[index].push_back(host.publisher.get_time() - age);
          if (!host.dropout.contains(index)) host.publisher.publish({0, index}, age);
        }
      }
      cluster_.run_for(kTick);
    }
  }

  static StreamPosition get_end(Host& host) {
    return {host.publisher.epoch, host.publisher.published[host.publisher.epoch].size()};
  }

  void link_epoch(Host& host, std::optional<StreamPosition> parent, EpochJoin join, Duration clock_offset = {}) {
    EpochRecord& record = host.publisher.get_record();
    record.role = EpochRole::kActive;
    record.link = {.epoch = host.publisher.epoch,
                   .term = {++term_number_},
                   .parent = parent,
                   .clock_offset = clock_offset,
                   .join = join};
    if (join != EpochJoin::kExact) run_starts_.insert(host.next_index);
  }

  void step_clock() {
    Host& host = get_active();
    const StreamPosition end = get_end(host);
    const Duration previous_error = std::exchange(host.publisher.clock_error, draw_clock_error());
    add_fault(fmt::format("steps its clock to {}", host.publisher.clock_error / kTick));
    host.publisher.start_epoch();
    link_epoch(host, end, EpochJoin::kExact, host.publisher.clock_error - previous_error);
  }

  // Release 0.3.0 then links to the position that its spool had stored last. Later releases may name no parent.
  void restart_after_power_loss() {
    Host& host = get_active();
    StreamPosition end = get_end(host);
    end.end = draw_flag() ? 1 : 1 + random_.draw_index(end.end);
    add_fault(fmt::format("loses power, and has stored position {}", end.end));
    host.is_recording = false;
    run_ticks(kTicksPerSecond);
    host.publisher.kill();
    run_ticks(random_.draw_index(kMaxRestartTicks - kTicksPerSecond));
    host.publisher.start();
    start_recording(host);
    link_epoch(host, end.end % 3 == 0 ? std::nullopt : std::optional(end),
               draw_flag() ? EpochJoin::kNewStream : EpochJoin::kEstimated);
  }

  // The standby records from 2 s before a dropout of the active input to 2 s after it, by the payloads.
  void run_dropout() {
    Host& active = get_active();
    Host& standby = get_standby();
    const uint64_t begin = tick_ - std::min(active.lag_ticks, standby.lag_ticks) + 2 * kTicksPerSecond;
    active.dropout = {begin, begin + 1 + random_.draw_index(draw_flag() ? 20 : 4 * kTicksPerSecond)};
    fills_.add(active.dropout);
    add_fault(fmt::format("will lack payloads {} to {}", begin, active.dropout.end - 1));
    fault_times_.back() += static_cast<int64_t>(begin - active.next_index) * kTick;
    run_ticks(standby.lag_ticks - std::min(active.lag_ticks, standby.lag_ticks));
    start_recording(standby);
    standby.publisher.get_record().role = EpochRole::kStandby;
    run_ticks(active.dropout.get_size() + 4 * kTicksPerSecond);
    const uint64_t end = standby.next_index;
    stand_by(standby);
    run_ticks(end - std::min(end, active.next_index));
  }

  // The successor continues at the cut as soon as its copy is there. The replaced publisher fails or is cut off.
  void run_takeover() {
    Host& replaced = get_active();
    Host& successor = get_standby();
    const uint64_t tail_count = random_.draw_index(60);
    const bool has_cut = tail_count > 0 || draw_flag();
    const bool is_cut_off = has_cut && draw_flag();
    add_fault(fmt::format("is replaced: tail {}, cut {}, cut off {}", tail_count, has_cut, is_cut_off));
    // A successor delays an earlier copy, so that its packets have their slots after the cut.
    successor.lag_ticks = std::max(successor.input_lag_ticks, replaced.lag_ticks);
    const Duration lag = static_cast<int64_t>(successor.lag_ticks - replaced.lag_ticks) * kTick;
    EpochCut cut = replaced.publisher.make_cut(successor.publisher, true, tail_count, lag);
    const uint64_t cut_index = replaced.next_index - tail_count;
    set_on_air(replaced, false);
    replaced.is_recording = is_cut_off;
    run_ticks(std::max(cut_index + successor.lag_ticks, tick_) - tick_);
    cut.takeover_time = successor.publisher.get_time() - kTick / 2;
    const WallTime last_time = feed_times_.at(replaced.next_index - 1).back();
    for (uint64_t index = replaced.next_index - 2; index < replaced.next_index + 2; ++index) {
      if (index < cut_index) continue;
      const auto distance = static_cast<int64_t>(index - replaced.next_index + 1);
      uncertain_times_[index].push_back(last_time + distance * kTick);
      if (index < replaced.next_index) feed_times_[index].pop_back();
    }
    active_index_ = 1 - active_index_;
    set_on_air(successor, true);
    successor.publisher.start_epoch(has_cut ? std::optional(cut) : std::nullopt);
    successor.is_recording = true;
    successor.next_index = cut_index;
    link_epoch(successor, StreamPosition{cut.epoch, cut.end}, EpochJoin::kExact,
               successor.publisher.clock_error - replaced.publisher.clock_error + lag);
    run_ticks(draw_ticks());
    const uint64_t end = replaced.next_index;
    stand_by(replaced);
    replaced.lag_ticks = replaced.input_lag_ticks;
    run_ticks(end - std::min(end, successor.next_index));
  }

  TestCluster cluster_;
  Random random_;
  std::deque<Host> hosts_;
  size_t active_index_ = 0;
  WallTime start_time_;  // Of tick 0.
  uint64_t tick_ = 0;
  uint64_t term_number_ = 0;
  Times feed_times_;       // When the active publisher got each payload, or would have, by its clock.
  Times uncertain_times_;  // A replaced publisher's, so near the takeover that the comparison of the clocks decides.
  Times all_times_;        // The same for both publishers.
  RangeSet fills_;         // The indexes that only a standby has recorded.
  std::set<uint64_t> run_starts_;  // The indexes that continue no earlier one.
  Indexes stream_;                 // All that are recorded.
  std::vector<WallTime> fault_times_;
  std::string history_;
};

class SelectionModelTest : public testing::TestWithParam<uint64_t> {};

TEST_P(SelectionModelTest, EachSelectionIsAContiguousPartOfTheEncodersStream) {
  SelectionModel model(GetParam());
  model.run_scenario();
  ASSERT_NO_FATAL_FAILURE(model.check_whole_replay());
  for (int count = 0; count < 8 && !HasFailure(); ++count) model.check_clip(model.draw_selection());
  for (int count = 0; count < 2 && !HasFailure(); ++count) model.check_time_shift(model.draw_selection());
  if (!HasFailure()) model.check_deletion(model.draw_selection());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SelectionModelTest, list_model_seeds(30));
// A time shift's last selected epoch is due after its end time, or follows packets after it. A successor starts over 20
// s after its parent's end, with another clock.
INSTANTIATE_TEST_SUITE_P(Regressions, SelectionModelTest, testing::Values(40063, 41683, 41450));

}  // namespace
}  // namespace feedrelay
