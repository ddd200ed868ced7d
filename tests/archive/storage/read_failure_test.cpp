// What a log does with I/O errors, missing files and files that others have written.
#include "tests/archive/storage/test_log.h"

namespace feedrelay {
namespace {

void copy_segments(TestLog& source, TestLog& target) {
  for (const FileInfo& file : source.list_files("")) {
    const Buffer bytes = source.file_system->read(file.name, {0, file.size}).value();
    ASSERT_TRUE(target.file_system->write(file.name, 0, bytes, Durability::kBuffered));
  }
}

const StreamKey kStream{"feed", EpochId{1}};
const StreamKey kOtherStream{"other", EpochId{2}};

class ReadFailure : public testing::TestWithParam<Durability> {
 protected:
  void set_reads_failing(bool are_failing) {
    test_.file_system->conditions.read_failure_fraction = are_failing ? 1 : 0;
  }

  TestLog test_{1, GetParam()};
};

TEST_P(ReadFailure, HidesBlocksOnlyWhileItLastsAndKeepsTheirFile) {
  test_.commit(kOtherStream, {0, 10});
  for (Sequence first = 0; first < 500; first += 5) test_.commit(kStream, {first, first + 5});
  set_reads_failing(true);
  EXPECT_TRUE(test_.read(kStream).is_empty());
  EXPECT_TRUE(test_.get_held(kStream).is_empty());
  test_.log->remove(kOtherStream, {kAllSequences});
  test_.run_for(10s);
  EXPECT_NE(test_.log->find_read_error().value().message.find("Input/output error"), std::string::npos);
  set_reads_failing(false);
  test_.run_for(1200ms);
  EXPECT_EQ(test_.read(kStream), (RangeSet{{0, 500}}));
  EXPECT_FALSE(test_.log->find_read_error());
  EXPECT_EQ(test_.log->get_counters().damaged_blocks, 0U);
}

TEST_P(ReadFailure, DoesNotUndoARemovalOrFreeTheRestOfASplitBlock) {
  test_.commit(kStream, {0, 300});
  test_.log->remove(kStream, {{100, 200}});
  set_reads_failing(true);
  EXPECT_TRUE(test_.read(kStream, {0, 100}).is_empty());
  test_.log->remove(kStream, {{0, 50}, {200, 300}});
  test_.run_for(2s);
  set_reads_failing(false);
  test_.run_for(1200ms);
  EXPECT_EQ(test_.read(kStream), (RangeSet{{50, 100}}));
  test_.log->remove(kStream, {{50, 100}});
  test_.run_for(30ms);
  EXPECT_TRUE(test_.list_files("").empty());
}

TEST_P(ReadFailure, AtStartUpKeepsTheSegmentAndLoadsItLater) {
  test_.commit(kStream, {0, 100});
  set_reads_failing(true);
  test_.restart();
  test_.commit(kOtherStream, {0, 10});
  test_.run_for(3s);
  EXPECT_TRUE(test_.log->find_read_error());
  set_reads_failing(false);
  test_.run_for(3s);
  EXPECT_EQ(test_.read(kStream), (RangeSet{{0, 100}}));
  EXPECT_FALSE(test_.log->find_read_error());
}

TEST_P(ReadFailure, ADamagedBlockKeepsItsFileAndReturnsIfItIsIntactLater) {
  test_.commit(kStream, {0, 100});
  test_.commit(kOtherStream, {0, 10});
  const auto invert_bit = [](Buffer& bytes) { bytes[1000] ^= 1; };
  test_.edit_file(test_.list_files(".log").at(0), invert_bit);
  EXPECT_TRUE(test_.read(kStream).is_empty());
  test_.log->remove(kOtherStream, {kAllSequences});
  test_.run_for(2s);
  test_.edit_file(test_.list_files(".log").at(0), invert_bit);
  test_.run_for(1200ms);
  EXPECT_EQ(test_.read(kStream), (RangeSet{{0, 100}}));
}

INSTANTIATE_TEST_SUITE_P(ArchiveAndSpool, ReadFailure, testing::Values(Durability::kSynced, Durability::kBuffered));

TEST(SegmentLog, FindsARemovedOrTruncatedSegmentWithoutReadingIt) {
  TestLog test;
  test.commit(kOtherStream, {0, 100});
  test.restart();
  test.commit(kStream, {0, 100});
  const std::vector<FileInfo> files = test.list_files(".log");
  test.commit(kStream, {100, 200});
  ASSERT_TRUE(test.file_system->remove(files.at(0).name) &&
              test.file_system->truncate(files.at(1).name, files[1].size));
  test.run_for(6s);
  EXPECT_TRUE(test.get_held(kOtherStream).is_empty());
  EXPECT_EQ(test.get_held(kStream), (RangeSet{{0, 100}}));
  EXPECT_EQ(test.log->get_counters().damaged_blocks, 2U);
}

TEST(SegmentLog, SyncsTheIndexedSegmentsThatWereCopiedIntoItsDirectory) {
  TestLog source;
  source.commit(kStream, {0, 1000});
  source.restart();
  TestLog test(2);
  copy_segments(source, test);
  test.restart();
  ASSERT_EQ(test.get_held(kStream), (RangeSet{{0, 1000}}));
  test.restart_after_power_loss();
  EXPECT_EQ(test.read(kStream), (RangeSet{{0, 1000}}));
}

TEST(SegmentLog, OpensADirectoryWithTheSegmentsOfTwoLogs) {
  TestLog source;
  TestLog test(2);
  for (Sequence first = 0; first < 3000; first += 1000) {
    source.commit(kStream, {first, first + 1000});
    test.commit(kOtherStream, {first, first + 1000});
  }
  copy_segments(source, test);
  for (int count = 0; count < 2; ++count) {
    test.restart();
    EXPECT_EQ(test.read(kStream), (RangeSet{{0, 3000}}));
    EXPECT_EQ(test.read(kOtherStream), (RangeSet{{0, 3000}}));
  }
}

TEST(SegmentLog, FreesBlocksThatTwoLogsBothHad) {
  TestLog source;
  TestLog test(2);
  source.commit(kStream, {0, 1000});
  test.commit(kStream, {0, 1000});
  copy_segments(source, test);
  test.restart();
  test.run_for(1s);
  test.log->remove(kStream, {kAllSequences});
  test.run_for(1s);
  EXPECT_EQ(test.file_system->get_used_bytes(), 0U);
}

TEST(SegmentLog, CommitsWhileItFreesThousandsOfBlocks) {
  TestLog test(1, Durability::kSynced, 64 << 20);
  for (Sequence index = 0; index < 2000; ++index) {
    test.append(kStream, {20 * index, 20 * index + 20});
    test.append(kOtherStream, {index, index + 1});
  }
  test.run_for(1s);
  const uint64_t used_bytes = test.file_system->get_used_bytes();
  test.file_system->conditions = {.sync_latency = 1ms, .syncs_hole_punches = true};
  test.log->remove(kStream, {kAllSequences});
  test.append(kOtherStream, {2000, 2001});
  test.run_for(300ms);
  EXPECT_TRUE(test.get_held(kOtherStream).contains(2000));
  test.run_for(3s);
  EXPECT_LT(test.file_system->get_used_bytes(), used_bytes / 2);
  EXPECT_EQ(test.read(kOtherStream), (RangeSet{{0, 2001}}));
}

TEST(SegmentLog, TellsFreedBlocksFromZeroedSectorsAfterARestart) {
  TestLog test;
  for (Sequence first = 0; first < 600; first += 100) {
    test.append(kStream, {first, first + 100});
    test.append(kOtherStream, {first, first + 20});
    test.run_for(30ms);
  }
  const uint32_t offset = test.log->get_index().get_stream(kStream).find_entry(400)->offset;
  for (const auto& [stream, range] : {std::pair{kStream, SequenceRange{100, 300}}, {kOtherStream, {100, 120}}}) {
    test.log->remove(stream, {range});
    test.run_for(30ms);
  }
  test.kill();
  test.edit_file(test.list_files(".log").at(0),
                 [&](Buffer& bytes) { std::fill_n(&bytes[offset + kSectorBytes], 2 * kSectorBytes, 0); });
  test.start();
  EXPECT_EQ(test.get_held(kStream), (RangeSet{{0, 100}, {300, 400}, {500, 600}}));
  EXPECT_EQ(test.log->get_counters().damaged_blocks, 1U);
}

TEST(SegmentLog, ClearsAWriteErrorWithoutFurtherPacketsOnceTheDiskHasRoom) {
  TestLog test;
  test.file_system->conditions.capacity_bytes = 20'000;
  test.commit(kStream, {0, 100});
  test.run_for(10s);
  EXPECT_TRUE(test.log->get_write_error());
  test.file_system->conditions = {};
  test.run_for(1100ms);
  EXPECT_FALSE(test.log->get_write_error());
  EXPECT_TRUE(test.list_files("").empty());
}

}  // namespace
}  // namespace feedrelay
