#include "archive/storage/posix_file_system.h"

#include <gtest/gtest.h>

#include <thread>

#include "archive/storage/threaded_disk.h"
#include "core/base/random.h"
#include "tests/support/temporary_directory.h"

namespace feedrelay {
namespace {

class PosixFileSystemTest : public testing::TestWithParam<PageCache> {
 protected:
  TemporaryDirectory directory_;
  std::unique_ptr<FileSystem> file_system_ = open_posix_file_system(directory_.get_path() / "a/b", GetParam()).value();
};

TEST_P(PosixFileSystemTest, ReadsAnyExtentOfAlignedAndUnalignedWrites) {
  Random random(1);
  Buffer bytes((size_t{9} << 20) + 123);
  for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random.draw_bits());
  ASSERT_TRUE(file_system_->write("file", 0, Bytes(bytes).first(9 << 20), Durability::kSynced));
  ASSERT_TRUE(file_system_->write("file", 9 << 20, Bytes(bytes).last(123), Durability::kSynced));
  EXPECT_EQ(file_system_->read("file", {0, bytes.size() + 10'000}).value(), bytes);
  EXPECT_EQ(file_system_->read("file", {4097, 5'000'000}).value(), Buffer(&bytes[4097], &bytes[5'004'097]));
  EXPECT_TRUE(file_system_->read("file", {bytes.size() + 1, 10}).value().empty());
}

TEST_P(PosixFileSystemTest, WritesThousandsOfPartsAsTheirConcatenation) {
  Random random(2);
  Buffer bytes(size_t{9} << 20);
  for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random.draw_bits());
  std::vector<Bytes> parts(1);
  for (Bytes rest = bytes; !rest.empty(); rest = rest.subspan(parts.back().size()))
    parts.push_back(rest.first(std::min<size_t>(rest.size(), random.draw_index(6000))));
  ASSERT_TRUE(file_system_->write_parts("file", 0, parts, Durability::kSynced));
  ASSERT_TRUE(file_system_->write_parts("file", bytes.size(), parts, Durability::kBuffered));
  EXPECT_EQ(file_system_->read("file", {0, bytes.size()}).value(), bytes);
  EXPECT_EQ(file_system_->read("file", {bytes.size(), 2 * bytes.size()}).value(), bytes);
}

TEST_P(PosixFileSystemTest, TruncatesPunchesRenamesAndRemoves) {
  ASSERT_TRUE(file_system_->write("old", 0, Buffer(4 * kSectorBytes, 7), Durability::kBuffered));
  ASSERT_TRUE(file_system_->truncate("old", 3 * kSectorBytes));
  ASSERT_TRUE(file_system_->punch_hole("old", {kSectorBytes, kSectorBytes}));
  ASSERT_TRUE(file_system_->rename("old", "new") && file_system_->sync("new") && file_system_->sync_directory());
  EXPECT_EQ(file_system_->read("new", {kSectorBytes - 1, 2}).value(), (Buffer{7, 0}));
  EXPECT_EQ(file_system_->list_files()->at(0).size, 3 * kSectorBytes);
  EXPECT_NE(file_system_->read("old", {0, 1}).error().message.find("a/b/old"), std::string::npos);
  EXPECT_TRUE(file_system_->remove("new") && file_system_->remove("new") && file_system_->list_files()->empty());
}

TEST_P(PosixFileSystemTest, IgnoresDanglingAndCyclicSymbolicLinks) {
  std::filesystem::create_symlink("missing", directory_.get_path() / "a/b/dangling");
  std::filesystem::create_symlink("cyclic", directory_.get_path() / "a/b/cyclic");
  ASSERT_TRUE(file_system_->write("file", 0, Buffer{1}, Durability::kBuffered));
  EXPECT_EQ(file_system_->list_files().value().size(), 1U);
}

TEST_P(PosixFileSystemTest, LocksItsDirectory) {
  EXPECT_EQ(open_posix_file_system(directory_.get_path() / "a/b", GetParam()).value(), nullptr);
  file_system_.reset();
  EXPECT_NE(open_posix_file_system(directory_.get_path() / "a/b", GetParam()).value(), nullptr);
}

TEST_P(PosixFileSystemTest, ThreadedDiskCompletesWritesInOrderOnTheCallersThread) {
  const std::unique_ptr<Disk> disk = make_threaded_disk(std::move(file_system_), 2);
  std::vector<uint64_t> sizes;
  for (uint64_t offset = 0; offset < 3; ++offset) {
    disk->submit(DiskQueue::kWrite, [&sizes, offset](FileSystem& file_system) {
      EXPECT_TRUE(file_system.write("file", offset, Buffer{1}, Durability::kSynced));
      return [&sizes, size = file_system.list_files()->at(0).size](Instant) { sizes.push_back(size); };
    });
  }
  while (disk->get_deadline({}) != kNever) {
    std::this_thread::sleep_for(1ms);
    disk->run_completions({});
  }
  EXPECT_EQ(sizes, (std::vector<uint64_t>{1, 2, 3}));
}

INSTANTIATE_TEST_SUITE_P(BothCacheModes, PosixFileSystemTest, testing::Values(PageCache::kUse, PageCache::kBypass));

}  // namespace
}  // namespace feedrelay
