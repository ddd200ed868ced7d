// The lag of a successor's copy separates two segments in time, although the stream is continuous.
#include <gtest/gtest.h>

#include <numeric>

#include "tests/archive/test_assembly.h"

namespace feedrelay {
namespace {

constexpr Duration kInterval = 100ms;
constexpr Duration kLag = 6s;

TestRecording record_numbers(uint64_t begin, uint64_t end, Duration lag) {
  TestRecording recording;
  for (uint64_t number = begin; number < end; ++number)
    recording.add_packet(kAssemblyStartTime + number * kInterval + lag, make_number_payload(number));
  return recording;
}

// A standby has recorded the numbers 25 to 39 between the two segments' times.
std::vector<uint64_t> assemble_join(uint64_t first_child_number) {
  std::vector recordings{record_numbers(0, 10, 0s), record_numbers(first_child_number, first_child_number + 10, kLag),
                         record_numbers(25, 40, 0s)};
  recordings[0].link_as_root();
  recordings[1].link_to_parent(0, 10, EpochJoin::kExact, kLag);
  recordings[2].marks.role = EpochRole::kStandby;
  return assemble_recordings(recordings).list_numbers();
}

TEST(ExactJoin, TheLagOfTheSuccessorIsNoBreakToFill) {
  const std::vector<uint64_t> numbers = assemble_join(10);
  std::vector<uint64_t> expected(35);
  std::iota(expected.begin(), expected.begin() + 20, 0);
  std::iota(expected.begin() + 20, expected.end(), 25);
  EXPECT_EQ(numbers, expected);
}

TEST(ExactJoin, APauseBeyondThatLagIsFilled) {
  const std::vector<uint64_t> numbers = assemble_join(50);
  EXPECT_TRUE(std::ranges::is_sorted(numbers));
  EXPECT_EQ(numbers.size(), 35U);
}

}  // namespace
}  // namespace feedrelay
