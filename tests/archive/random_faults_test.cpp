// Seeded sequences of crashes, partitions and disk faults. At most one disk has lost data at any time.
#include "tests/archive/test_cluster.h"

namespace feedrelay {
namespace {

uint64_t count_difference(const EpochRanges& ranges, EpochRanges others) {
  uint64_t count = 0;
  for (const auto& [epoch, set] : ranges) count += set.get_difference(others[epoch]).count_members();
  return count;
}

class FaultRun {
 public:
  FaultRun(uint64_t seed, bool ignores_syncs)
      : cluster_(2 + seed % 4, seed), random_(cluster_.random), ignores_syncs_(ignores_syncs) {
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
      cluster_.publish_for(random_.draw_duration(0s, 2s));
      if (random_.draw_index(4) == 0) heal();
    }
    heal();
    const bool is_drained = cluster_.wait_until_saved(20s);
    const ReplayRecord replay = cluster_.replay();
    if (!ignores_syncs_) {
      EXPECT_TRUE(is_drained);
      EXPECT_EQ(count_difference(cluster_.published, cluster_.saved), 0U);
      EXPECT_TRUE(replay.is_complete());
    }
    return count_difference(cluster_.saved, replay.packets);
  }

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
        return check_replay();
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

  // Whatever is broken, a replay that claims to be complete has everything that was saved when it began.
  void check_replay() {
    const EpochRanges saved = cluster_.saved;
    ReplayRecord record;
    cluster_.replay(record, {.selection = {TestCluster::kFeed}, .timeout = 3s});
    if (record.is_complete() && !ignores_syncs_) {
      EXPECT_EQ(count_difference(saved, record.packets), 0U);
    }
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
  std::map<size_t, std::shared_ptr<SimulatedFileSystem>> old_disks_;
  bool has_lost_disk_ = false;
};

// To run other seeds: --gtest_repeat=N --gtest_shuffle. Each repetition then prints its --gtest_random_seed.
TEST(RandomFaults, EveryPacketIsSavedAndNoSavedPacketIsLost) {
  const uint64_t first_seed = testing::GTEST_FLAG(shuffle) ? 100 * testing::UnitTest::GetInstance()->random_seed() : 0;
  for (uint64_t seed = first_seed; seed < first_seed + 12; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    EXPECT_EQ(FaultRun(seed, false).run(), 0U);
  }
}

TEST(RandomFaults, SavedPacketsAreLostWithoutSyncs) {
  uint64_t lost_count = 0;
  for (uint64_t seed = 0; seed < 4; ++seed) lost_count += FaultRun(seed, true).run();
  EXPECT_GT(lost_count, 0U);
}

}  // namespace
}  // namespace feedrelay
