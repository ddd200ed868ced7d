#include "lab/load/descriptor_table.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <latch>
#include <thread>

#include "platform/file_descriptor.h"

namespace feedrelay::lab {
namespace {

TEST(DescriptorTableTest, LetsThreadsTogetherHoldMoreDescriptorsThanTheLimit) {
  constexpr size_t kLimit = 200;
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original), 0);
  const rlimit reduced{kLimit, original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &reduced), 0);
  std::array<size_t, 3> open_counts{};
  {
    std::latch are_all_open(open_counts.size());
    std::vector<std::jthread> threads;
    threads.reserve(open_counts.size());
    for (size_t& open_count : open_counts) {
      threads.emplace_back([&] {
        unshare_descriptor_table();
        std::vector<FileDescriptor> descriptors;
        while (descriptors.emplace_back(dup(STDERR_FILENO)).is_open()) ++open_count;
        are_all_open.arrive_and_wait();
      });
    }
  }
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original), 0);
  for (const size_t open_count : open_counts) EXPECT_GT(open_count, kLimit / 2);
}

}  // namespace
}  // namespace feedrelay::lab
