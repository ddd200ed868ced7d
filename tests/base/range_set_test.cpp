#include "base/range_set.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

namespace feedrelay {
namespace {

RC_GTEST_PROP(RangeSet, MatchesASetOfNumbersAndStaysCanonical, (const std::vector<std::tuple<bool, uint8_t, uint8_t>>& operations)) {
  RangeSet ranges;
  std::set<Sequence> expected;
  for (const auto& [is_addition, begin, size] : operations) {
    const SequenceRange range{begin, Sequence{begin} + size % 16};
    is_addition ? ranges.add(range) : ranges.remove(range);
    for (Sequence sequence = range.begin; sequence < range.end; ++sequence) {
      if (is_addition) {
        expected.insert(sequence);
      } else {
        expected.erase(sequence);
      }
    }
  }
  std::vector<SequenceRange> expected_ranges;
  for (const Sequence sequence : expected) {
    if (expected_ranges.empty() || expected_ranges.back().end != sequence) expected_ranges.push_back({sequence, sequence});
    ++expected_ranges.back().end;
  }
  RC_ASSERT(ranges.get_ranges() == expected_ranges);
  RC_ASSERT(ranges.count_members() == expected.size());
}

}  // namespace
}  // namespace feedrelay
