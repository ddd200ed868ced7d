// Seeded sequences of crashes, partitions, disk faults, deletions and replays, checked against a model. At most one
// disk has lost data at any time.
#include "tests/archive/test_cluster.h"

namespace feedrelay {
namespace {

uint64_t count_difference(const EpochRanges& ranges, EpochRanges others) {
  uint64_t count = 0;
  for (const auto& [epoch, set] : ranges) count += set.get_difference(others[epoch]).count_members();
  return count;
}

// The model: the packets of `packets` that `selection` covers, by their true timestamps and keyframe flags.
EpochRanges select_packets(const EpochRanges& packets, const Selection& selection) {
  EpochRanges selected;
  for (const auto& [epoch, ranges] : packets) {
    if (ranges.is_empty() || selection.epoch.value_or(epoch) != epoch) continue;
    if (selection.from && get_recorded_timestamp(ranges.get_bounds().end - 1) < *selection.from) continue;
    RangeSet& result = selected[epoch];
    bool has_keyframe = false;
    for (const SequenceRange& range : ranges.get_ranges()) {
      for (Sequence sequence = range.begin; sequence < range.end; ++sequence) {
        if (sequence < selection.first_sequence.value_or(0) || sequence > selection.last_sequence.value_or(sequence))
          continue;
        const WallTime timestamp = get_recorded_timestamp(sequence);
        if (selection.to && timestamp >= *selection.to) break;
        if (selection.starts_at_keyframe && timestamp <= *selection.from &&
            sequence % kRecordingKeyframeInterval == 0) {
          has_keyframe = true;
          result.clear();
        }
        if (has_keyframe || timestamp >= selection.from.value_or(timestamp))
          result.add(SequenceRange{sequence, sequence + 1});
      }
    }
  }
  return selected;
}

// The packets from the last keyframe up to `selection.from`, unless one of them is lacking. That keyframe may lie in an
// earlier epoch, because each publisher continues the stream without a pause.
EpochRanges select_keyframe_prefix(const EpochRanges& packets, const Selection& selection) {
  if (!selection.starts_at_keyframe || selection.epoch) return {};
  Sequence first = 0;
  while (get_recorded_timestamp(first) < *selection.from) ++first;
  const Sequence last_due = get_recorded_timestamp(first) == *selection.from ? first : first - 1;
  const RangeSet prefix{SequenceRange{last_due - last_due % kRecordingKeyframeInterval, first + 1}};
  RangeSet lacking = prefix;
  EpochRanges selected;
  for (const auto& [epoch, ranges] : packets) {
    selected[epoch] = ranges.get_intersection(prefix);
    lacking.remove(ranges);
  }
  if (selection.to && get_recorded_timestamp(first) >= *selection.to) return {};
  return lacking.is_empty() ? selected : EpochRanges{};
}

void add_packets(EpochRanges& ranges, const EpochRanges& others) {
  for (const auto& [epoch, set] : others) ranges[epoch].add(set);
}

EpochRanges subtract_packets(EpochRanges ranges, const EpochRanges& others) {
  for (const auto& [epoch, set] : others) ranges[epoch].remove(set);
  return ranges;
}

struct RunCounts {
  uint64_t deletions = 0;
  uint64_t complete_replays = 0;
};

class FaultRun {
 public:
  FaultRun(uint64_t seed, bool ignores_syncs, bool has_deletions = false)
      : cluster_(2 + seed % 4, seed),
        random_(cluster_.random),
        ignores_syncs_(ignores_syncs),
        has_deletions_(has_deletions) {
    cluster_.network.one_way_delay = random_.draw_duration(1ms, 100ms);
    cluster_.loss_fraction = random_.draw_fraction() * 0.05;
    cluster_.live_loss_fraction = random_.draw_fraction() * 0.01;
    cluster_.start_publisher();
  }

  // Returns the number of saved packets that the final replay lacks.
  uint64_t run() {
    heal();
    for (int step = 0; step < 24; ++step) {
      inject_fault(random_.draw_index(cluster_.archives.size()));
      if (has_deletions_ && random_.draw_index(2) == 0) use_recording();
      cluster_.publish_for(random_.draw_duration(0s, 2s));
      if (random_.draw_index(4) == 0) heal();
    }
    heal();
    const bool is_drained = cluster_.wait_until_saved(20s);
    ReplayRecord replay;
    replay.has_ordered_gaps = !ignores_syncs_;
    cluster_.replay(replay, {.selection = {TestCluster::kFeed}});
    if (!ignores_syncs_) {
      EXPECT_TRUE(is_drained);
      EXPECT_EQ(count_difference(subtract_packets(cluster_.published, possibly_deleted_), cluster_.saved), 0U);
      EXPECT_EQ(count_difference(replay.gaps, possibly_deleted_), 0U);
      EXPECT_TRUE(replay.listing.problems.empty());
      EXPECT_TRUE(replay.is_complete() || !replay.gaps.empty() || replay.packets.empty());
      expect_no_deleted_packets(replay);
      for (int count = 0; count < 3 && has_deletions_; ++count) check_exact_replay(replay.packets);
    }
    return count_difference(subtract_packets(cluster_.saved, possibly_deleted_), replay.packets);
  }

  const RunCounts& get_counts() const { return counts_; }

 private:
  void inject_fault(size_t index) {
    TestCluster::ArchiveHost& host = cluster_.archives[index];
    switch (random_.draw_index(11)) {
      case 0:
        return cluster_.kill_archive(index, random_.draw_index(2) == 0);
      case 1:
        for (size_t each = 0; each < cluster_.archives.size(); ++each) cluster_.kill_archive(each, true);
        return;
      case 2:
        host.is_cut_off = true;
        return;
      case 3:
        host.has_live_path = false;
        return;
      case 4:
        cluster_.is_publisher_cut_off = true;
        return;
      case 5:
        cluster_.run_for(50ms);  // The spool has then written the last packet.
        cluster_.kill_publisher();
        return cluster_.start_publisher();
      case 6:
        host.file_system->conditions.capacity_bytes = host.file_system->get_used_bytes() + random_.draw_index(100'000);
        return;
      case 7:
        host.file_system->conditions.maximum_latency = 700ms;
        return;
      case 8:
        return lose_disk(index);
      case 9:
        old_disks_[index] = std::make_shared<SimulatedFileSystem>(*host.file_system);
        return;
      default:
        return check_replay({TestCluster::kFeed});
    }
  }

  // First lets the archives make up for the last lost disk.
  void lose_disk(size_t index) {
    if (std::exchange(has_lost_disk_, true)) {
      heal();
      cluster_.publish_for(2s);
      cluster_.run_for(50s);
    }
    TestCluster::ArchiveHost& host = cluster_.archives[index];
    const uint64_t kind = random_.draw_index(3);
    if (kind == 0) {
      for (int count = 0; count < 10; ++count) host.file_system->corrupt_bytes(1 + random_.draw_index(10'000));
      return;
    }
    cluster_.wipe_archive(index);
    if (kind == 1 && old_disks_.contains(index)) {
      host.file_system = std::move(old_disks_.extract(index).mapped());
      host.file_system->lose_power();
    }
    host.file_system->conditions.ignores_syncs = ignores_syncs_;
    cluster_.start_archive(index);
  }

  // Times are on a packet's timestamp or between two. Most ranges are short, and many follow the previous one
  // closely, so that they end in blocks that a deletion has split.
  Selection draw_selection(bool allows_keyframe) {
    const Sequence end = cluster_.published[cluster_.epoch].get_bounds().end;
    const auto draw_time = [&](Sequence sequence) {
      return get_recorded_timestamp(sequence) + static_cast<int64_t>(random_.draw_index(2)) * 1ms;
    };
    const Sequence first =
        std::min(end, random_.draw_index(2) == 0 ? previous_end_ + random_.draw_index(6) : random_.draw_index(end + 1));
    const uint64_t kind = random_.draw_index(8);
    previous_end_ = first + 1 + random_.draw_index(kind < 6 ? 8 : 600);
    Selection selection{TestCluster::kFeed, draw_time(first), draw_time(previous_end_)};
    if (kind == 0) selection = {TestCluster::kFeed, std::nullopt, draw_time(first / 8)};
    if (kind == 1) selection = {TestCluster::kFeed, draw_time(end - first / 8)};
    if (kind == 2) selection.epoch = cluster_.epoch;
    for (const auto& [epoch, ranges] : cluster_.published) {
      if ((kind == 3 || kind == 4) && ranges.contains(first))
        selection = {
            .feed = TestCluster::kFeed, .epoch = epoch, .first_sequence = first, .last_sequence = previous_end_ - 1};
    }
    selection.starts_at_keyframe = allows_keyframe && selection.from && random_.draw_index(2) == 0;
    return selection;
  }

  // The client may reach only some of the archives, and one of them may be rebuilding without progress.
  void use_recording() {
    const size_t index = random_.draw_index(cluster_.archives.size());
    const uint64_t kind = random_.draw_index(4);
    if (kind < 2) heal();
    if (kind == 0) {
      lose_disk(index);
      cluster_.archives[index].file_system->conditions.capacity_bytes = 0;
    }
    if (kind == 0 || random_.draw_index(2) == 0)
      cluster_.archives_hidden_from_client = {(index + 1) % cluster_.archives.size()};
    for (int count = 0; count < (kind < 2 ? 4 : 1); ++count)
      random_.draw_index(2) == 0 ? check_deletion(draw_selection(false)) : check_replay(draw_selection(true));
    cluster_.archives_hidden_from_client.clear();
  }

  // The timestamps follow the sequence numbers, so they stand still between the calls of publish_for. The archives'
  // clocks do too, and the operator's is behind them, so that the hold ends exactly before the next packet.
  DeletionResult delete_packets(const Selection& selection) {
    const WallTime time = cluster_.get_next_timestamp();
    cluster_.archive_time = time;
    cluster_.operator_clock_error = time - (kTestStartWallTime + cluster_.network.get_time().time_since_epoch()) - 20s;
    DeletionResult result = cluster_.delete_packets(selection);
    cluster_.archive_time.reset();
    return result;
  }

  // A deletion that fails may still take effect.
  void check_deletion(const Selection& selection) {
    const EpochRanges saved = cluster_.saved;
    add_packets(possibly_deleted_, select_packets(cluster_.published, selection));
    if (delete_packets(selection).error) return;
    add_packets(deleted_, select_packets(saved, selection));
    ++counts_.deletions;
  }

  void expect_no_deleted_packets(const ReplayRecord& record) const {
    EXPECT_EQ(count_difference(deleted_, record.packets), count_difference(deleted_, {}));
  }

  // Whatever is broken, a replay that claims to be complete has every selected packet that was saved when it began.
  void check_replay(const Selection& selection) {
    const EpochRanges saved = subtract_packets(cluster_.saved, possibly_deleted_);
    ReplayRecord record;
    record.has_ordered_gaps = !ignores_syncs_;
    cluster_.replay(record, {.selection = selection, .timeout = 3s});
    if (!record.is_complete() || ignores_syncs_) return;
    ++counts_.complete_replays;
    expect_no_deleted_packets(record);
    // The keyframe depends on which unsaved packets have arrived, so the replay's own packets count as recorded.
    EpochRanges recorded = saved;
    add_packets(recorded, record.packets);
    EXPECT_EQ(count_difference(select_packets(recorded, selection), record.packets), 0U);
    if (selection.starts_at_keyframe) return;
    EXPECT_EQ(count_difference(record.packets, select_packets(recorded, selection)), 0U);
  }

  // Without faults, a replay returns exactly what the model selects of `recorded`.
  void check_exact_replay(const EpochRanges& recorded) {
    const Selection selection = draw_selection(true);
    const ReplayRecord record = cluster_.replay(selection);
    EpochRanges expected = select_packets(recorded, selection);
    add_packets(expected, select_keyframe_prefix(recorded, selection));
    EXPECT_EQ(count_difference(expected, record.packets), 0U);
    EXPECT_EQ(count_difference(record.packets, expected), 0U);
  }

  void heal() {
    cluster_.is_publisher_cut_off = false;
    for (size_t index = 0; index < cluster_.archives.size(); ++index) {
      TestCluster::ArchiveHost& host = cluster_.archives[index];
      host.is_cut_off = false;
      host.has_live_path = true;
      host.file_system->conditions = {.ignores_syncs = ignores_syncs_};
      if (host.archive == nullptr) cluster_.start_archive(index);
    }
  }

  TestCluster cluster_;
  Random& random_;
  const bool ignores_syncs_;
  const bool has_deletions_;
  EpochRanges possibly_deleted_;  // Selected by any deletion.
  EpochRanges deleted_;           // Saved, and then selected by a deletion that succeeded.
  Sequence previous_end_ = 0;     // Of the last selection.
  RunCounts counts_;
  std::map<size_t, std::shared_ptr<SimulatedFileSystem>> old_disks_;
  bool has_lost_disk_ = false;
};

// To run other seeds: --gtest_repeat=N --gtest_shuffle. Each repetition then prints its --gtest_random_seed.
uint64_t get_first_seed() {
  return testing::GTEST_FLAG(shuffle) ? 100 * testing::UnitTest::GetInstance()->random_seed() : 0;
}

TEST(RandomFaults, EveryPacketIsSavedAndNoSavedPacketIsLost) {
  const uint64_t first_seed = get_first_seed();
  for (uint64_t seed = first_seed; seed < first_seed + 12; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    EXPECT_EQ(FaultRun(seed, false).run(), 0U);
  }
}

TEST(RandomFaults, DeletionsAndReplaysByTimeMatchTheModel) {
  RunCounts totals;
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + 8; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    FaultRun run(seed, false, true);
    EXPECT_EQ(run.run(), 0U);
    totals.deletions += run.get_counts().deletions;
    totals.complete_replays += run.get_counts().complete_replays;
  }
  EXPECT_GT(totals.deletions, 0U);
  EXPECT_GT(totals.complete_replays, 0U);
}

TEST(RandomFaults, SavedPacketsAreLostWithoutSyncs) {
  uint64_t lost_count = 0;
  for (uint64_t seed = 0; seed < 4; ++seed) lost_count += FaultRun(seed, true).run();
  EXPECT_GT(lost_count, 0U);
}

}  // namespace
}  // namespace feedrelay
