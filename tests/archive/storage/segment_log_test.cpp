#include "tests/archive/storage/test_log.h"

namespace feedrelay {
namespace {

const StreamKey kStream{"feed", EpochId{1}};
const StreamKey kOtherStream{"other", EpochId{2}};

TEST(SegmentLog, ReturnsExactlyTheRequestedPacketsAcrossSegmentsAndRestarts) {
  TestLog test;
  for (Sequence first = 0; first < 6000; first += 1000) {
    test.append(kOtherStream, {first, first + 10});
    test.commit(kStream, {first, first + 1000});
  }
  EXPECT_GE(test.list_files(".index").size(), 2U);
  EXPECT_EQ(test.read(kStream, {777, 4321}), (RangeSet{{777, 4321}}));
  test.restart();
  EXPECT_EQ(test.read(kStream), (RangeSet{{0, 6000}}));
  EXPECT_EQ(test.read(kOtherStream, {5, 1005}), (RangeSet{{5, 10}, {1000, 1005}}));
  EXPECT_EQ(test.log->get_index().get_stream(kStream).get_epoch_start(), 0U);
}

TEST(SegmentLog, CommitsAllQueuedStreamsWithOneWriteAndStoresNoDuplicate) {
  TestLog test;
  test.append(kStream, {0, 100});
  test.append(kOtherStream, {0, 100});
  test.append(kStream, {50, 150});
  EXPECT_TRUE(test.get_held(kStream).is_empty());
  test.run_for(30ms);
  test.commit(kStream, {0, 150});
  EXPECT_EQ(test.log->get_counters().commits, 1U);
  EXPECT_EQ(test.read(kStream), (RangeSet{{0, 150}}));
}

TEST(SegmentLog, CutsOffATornTail) {
  TestLog test;
  test.commit(kStream, {0, 100});
  const uint64_t intact_size = test.list_files(".log").at(0).size;
  test.commit(kStream, {100, 200});
  test.kill();
  test.edit_file(test.list_files(".log").at(0), [&](Buffer& bytes) { bytes.resize(intact_size + 20'000); });
  test.start();
  EXPECT_EQ(test.read(kStream), (RangeSet{{0, 100}}));
  EXPECT_EQ(test.list_files(".log").at(0).size, intact_size);
  EXPECT_EQ(test.log->get_counters().damaged_blocks, 0U);
}

// The parameter tells whether the segment has an index file when it is damaged.
class DamagedSegment : public testing::TestWithParam<bool> {};

TEST_P(DamagedSegment, KeepsTheBlocksBehindTheDamageAndPrefersTheRepairedCopy) {
  TestLog test;
  for (Sequence first = 0; first < 300; first += 100) test.commit(kStream, {first, first + 100});
  const uint32_t offset = test.log->get_index().get_stream(kStream).find_entry(100)->offset;
  if (GetParam()) test.restart();
  test.kill();
  test.edit_file(test.list_files(".log").at(0), [&](Buffer& bytes) { std::fill_n(&bytes[offset], 5000, 0x5a); });
  test.start();
  EXPECT_EQ(test.read(kStream), (RangeSet{{0, 100}, {200, 300}}));
  EXPECT_EQ(test.get_held(kStream), (RangeSet{{0, 100}, {200, 300}}));
  EXPECT_EQ(test.log->get_counters().damaged_blocks, 1U);

  test.commit(kStream, {100, 200});
  test.restart();
  EXPECT_EQ(test.read(kStream), (RangeSet{{0, 300}}));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutIndex, DamagedSegment, testing::Bool());

TEST(SegmentLog, PrefersTheRepairedCopyInTheSameIndexedSegment) {
  TestLog test;
  test.commit(kStream, {0, 100});
  test.edit_file(test.list_files(".log").at(0), [](Buffer& bytes) { bytes[1000] ^= 1; });
  ASSERT_TRUE(test.read(kStream).is_empty());
  // The later commits close the segment, whose index then lists both copies.
  for (Sequence first = 0; first < 2000; first += 100) test.commit(kStream, {first, first + 100});
  ASSERT_FALSE(test.list_files(".index").empty());
  test.restart();
  EXPECT_EQ(test.read(kStream), (RangeSet{{0, 2000}}));
}

TEST(SegmentLog, ScansASegmentWhoseIndexIsDamaged) {
  TestLog test;
  test.commit(kStream, {0, 1000});
  test.restart();
  test.edit_file(test.list_files(".index").at(0), [](Buffer& bytes) { bytes.back() ^= 1; });
  test.restart();
  EXPECT_EQ(test.read(kStream), (RangeSet{{0, 1000}}));
}

TEST(SegmentLog, DoesNotTakeAPayloadForABlock) {
  TestLog inner;
  inner.commit(kOtherStream, {0, 1});
  const Buffer frame = inner.file_system->read(inner.list_files(".log").at(0).name, {0, kMaxPayloadBytes}).value();
  ASSERT_LE(inner.log->get_index().get_stream(kOtherStream).find_entry(0)->size, frame.size());

  TestLog test;  // The same seed, and so the same salt.
  PacketRun run;
  run.append({0, {}, false, frame});
  test.log->append(kStream, 0, run);
  test.run_for(30ms);
  test.kill();
  test.edit_file(test.list_files(".log").at(0), [](Buffer& bytes) { bytes[0] ^= 1; });
  test.start();
  EXPECT_TRUE(test.log->get_index().get_streams().empty());
}

TEST(SegmentLog, NeverHoldsWhatAFailedSyncCovered) {
  TestLog test;
  test.commit(kStream, {0, 100});
  test.file_system->conditions.sync_failure_fraction = 1;
  test.commit(kStream, {100, 200});
  EXPECT_TRUE(test.log->get_write_error());
  EXPECT_FALSE(test.append(kStream, {200, 300}));
  test.file_system->conditions.sync_failure_fraction = 0;
  test.run_for(1100ms);
  test.commit(kStream, {200, 300});
  EXPECT_FALSE(test.log->get_write_error());
  test.restart();
  EXPECT_EQ(test.get_held(kStream), (RangeSet{{0, 100}, {200, 300}}));
}

TEST(SegmentLog, LeavesNoFilesBehindOnAFullDisk) {
  TestLog test;
  test.file_system->conditions.capacity_bytes = 100'000;
  test.commit(kStream, {0, 100});
  for (int attempt = 0; attempt < 5; ++attempt) {
    test.commit(kStream, {100, 200});
    test.run_for(1100ms);
  }
  EXPECT_NE(test.log->get_write_error()->message.find("No space left"), std::string::npos);
  EXPECT_EQ(test.list_files(".log").size(), 1U);
  EXPECT_EQ(test.read(kStream), (RangeSet{{0, 100}}));
}

TEST(SegmentLog, FreesRemovedBlocksAndKeepsTheirNeighbours) {
  TestLog test;
  test.append(kOtherStream, {0, 100});
  test.append(kStream, {0, 1000});
  test.commit(kOtherStream, {100, 200});
  const uint64_t used_bytes = test.file_system->get_used_bytes();
  test.log->remove(kStream, {{0, 1000}});
  test.log->remove(kOtherStream, {{10, 20}, {0, 10}, {150, 160}});
  test.run_for(30ms);
  EXPECT_LT(test.file_system->get_used_bytes(), used_bytes / 4);
  EXPECT_EQ(test.read(kOtherStream), (RangeSet{{20, 150}, {160, 200}}));

  test.log->remove(kOtherStream, {{20, 150}});
  test.run_for(30ms);
  EXPECT_EQ(test.read(kOtherStream), (RangeSet{{160, 200}}));
  test.log->remove(kOtherStream, {kAllSequences});
  test.run_for(30ms);
  EXPECT_TRUE(test.list_files("").empty());
}

TEST(SegmentLog, RefusesAnotherFormatVersionAndChangesNothing) {
  TestLog test;
  ASSERT_TRUE(test.file_system->write("000000000001-0123456789abcdef.v2.log", 0, Buffer(100, 1), Durability::kSynced));
  test.restart();
  EXPECT_NE(test.log->get_open_error()->message.find("format version"), std::string::npos);
  EXPECT_FALSE(test.append(kStream, {0, 1}));
  EXPECT_EQ(test.file_system->get_used_bytes(), 100U);
}

TEST(SegmentLog, BufferedWritesSurvivePowerLossOnceSynced) {
  TestLog test(1, Durability::kBuffered, 100'000);
  for (Sequence first = 0; first < 1000; first += 100) test.commit(kStream, {first, first + 100});
  test.log->start_sync();
  test.run_for(30ms);
  test.restart_after_power_loss();
  EXPECT_EQ(test.read(kStream), (RangeSet{{0, 1000}}));
}

// Returns the number of packets that the index held at some time, and that cannot be read at the end.
uint64_t count_losses_under_crashes(uint64_t seed, bool ignores_syncs) {
  TestLog test(seed, Durability::kSynced, 200'000);
  test.file_system->conditions.ignores_syncs = ignores_syncs;
  Random random(seed);
  RangeSet acknowledged;
  for (int step = 0; step < 80; ++step) {
    const Sequence first = random.draw_index(3000);
    test.append(kStream, {first, first + 1 + random.draw_index(60)});
    test.run_for(random.draw_duration(0ms, 25ms));
    acknowledged.add(test.get_held(kStream));
    DiskConditions& conditions = test.file_system->conditions;
    switch (random.draw_index(16)) {
      case 0:
      case 1:
        test.restart();
        break;
      case 2:
      case 3:
        test.restart_after_power_loss();
        break;
      case 4:
        conditions.sync_failure_fraction = 1;
        test.run_for(30ms);
        conditions.sync_failure_fraction = 0;
        test.run_for(1s);
        break;
      case 5:
        conditions.capacity_bytes = test.file_system->get_used_bytes() + random.draw_index(50'000);
        break;
      default:
        conditions.capacity_bytes = DiskConditions{}.capacity_bytes;
    }
  }
  test.restart_after_power_loss();
  return acknowledged.get_difference(test.read(kStream)).count_members();
}

TEST(SegmentLog, LosesNothingThatItHeldUnderRandomCrashesAndDiskFaults) {
  for (uint64_t seed = 0; seed < 200; ++seed) EXPECT_EQ(count_losses_under_crashes(seed, false), 0U) << "seed " << seed;
}

TEST(SegmentLog, TheCrashTestFailsWithoutSyncs) {
  for (uint64_t seed = 0; seed < 5; ++seed) EXPECT_GT(count_losses_under_crashes(seed, true), 0U) << "seed " << seed;
}

TEST(SegmentLog, RandomCorruptionCostsAtMostTheBlocksThatItTouches) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    TestLog test(seed, Durability::kSynced, 100'000);
    for (Sequence first = 0; first < 400; first += 20) test.commit(kStream, {first, first + 20});
    test.kill();
    ASSERT_TRUE(test.file_system->corrupt_bytes(1 + seed * 20));
    test.start();
    EXPECT_GE(test.read(kStream).count_members(), 360U) << "seed " << seed;
  }
}

}  // namespace
}  // namespace feedrelay
