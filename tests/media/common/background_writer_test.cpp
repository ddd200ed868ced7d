#include "media/common/background_writer.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <array>
#include <csignal>
#include <fstream>

#include "tests/media/scratch_file.h"

namespace feedrelay {
namespace {

int64_t count_page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

// Of the calling thread, including those that failed. Negative if the kernel does not count them.
int64_t count_write_calls() {
  std::ifstream file("/proc/thread-self/io");
  std::string name;
  for (int64_t count = 0; file >> name >> count;) {
    if (name == "syscw:") return count;
  }
  return -1;
}

// No flag keeps a write from blocking while its file system is frozen.
TEST(BackgroundWriter, TheCallerNeverWritesToARegularFile) {
  const ScratchFile file;
  BackgroundWriter writer("file", open_for_writing(file.path, 0).value(), BackgroundWriter::Mode::kRetry);
  if (count_write_calls() < 0) GTEST_SKIP() << "the kernel has no I/O accounting";
  // UBSan writes to a pipe when it first checks a dynamic type, so the second append is measured.
  ASSERT_TRUE(writer.append_immediately(Buffer(100, 1)).value());
  ASSERT_TRUE(writer.flush());
  const int64_t previous_count = count_write_calls();
  ASSERT_TRUE(writer.append_immediately(Buffer(100, 1)).value());
  EXPECT_EQ(count_write_calls(), previous_count);
  EXPECT_TRUE(writer.flush());
}

// A copy of the queue shows as page faults in its new memory.
TEST(BackgroundWriter, AnAppendNeverCopiesTheWholeQueue) {
  ASSERT_NE(std::signal(SIGPIPE, SIG_IGN), SIG_ERR);
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const FileDescriptor unread_end(ends[0]);
  BackgroundWriter writer("pipe", FileDescriptor(ends[1]), BackgroundWriter::Mode::kAppend);
  const Buffer payload(16384, 1);
  const Bytes part = payload;
  int64_t max_fault_count = 0;
  for (bool is_queued = true; is_queued;) {
    const int64_t previous_count = count_page_faults();
    is_queued = writer.append({&part, 1}).value();
    max_fault_count = std::max(max_fault_count, count_page_faults() - previous_count);
  }
  EXPECT_LT(max_fault_count, 2048);
}

}  // namespace
}  // namespace feedrelay
