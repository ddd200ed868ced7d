#include "core/wire/replay_window.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

namespace feedrelay {
namespace {

TEST(ReplayWindowTest, AcceptsReorderingUpToItsLimitAtEveryAlignment) {
  for (uint64_t highest = 10'000; highest < 10'128; ++highest) {
    ReplayWindow window;
    window.insert(highest);
    EXPECT_FALSE(window.is_fresh(highest - ReplayWindow::kMaxReordering - 1));
    for (uint64_t counter = highest - ReplayWindow::kMaxReordering; counter < highest; ++counter) {
      ASSERT_TRUE(window.is_fresh(counter));
      window.insert(counter);
      ASSERT_FALSE(window.is_fresh(counter));
    }
  }
}

RC_GTEST_PROP(ReplayWindowTest, AgreesWithASetOfAllCounters, (const std::vector<int16_t>& steps)) {
  ReplayWindow window;
  std::set<uint64_t> seen;
  int64_t highest = 0;
  for (const int16_t step : steps) {
    const int64_t counter = std::max<int64_t>(0, highest + step % 2200);
    if (window.is_fresh(counter)) window.insert(counter);
    seen.insert(counter);
    highest = std::max(highest, counter);
    for (int64_t probe = std::max<int64_t>(0, highest - 2100); probe <= highest + 1; ++probe) {
      const bool is_expected = highest - probe <= int64_t{ReplayWindow::kMaxReordering} && !seen.contains(probe);
      if (window.is_fresh(probe) != is_expected) RC_FAIL("wrong answer for counter " + std::to_string(probe));
    }
  }
}

}  // namespace
}  // namespace feedrelay
