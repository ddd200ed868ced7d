#include "core/base/range_set.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

namespace feedrelay {
namespace {

RC_GTEST_PROP(RangeSet, MatchesASetOfNumbersAndStaysCanonical,
              (const std::vector<std::tuple<bool, uint8_t, uint8_t>>& operations)) {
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
    if (expected_ranges.empty() || expected_ranges.back().end != sequence)
      expected_ranges.push_back({sequence, sequence});
    ++expected_ranges.back().end;
  }
  RC_ASSERT(ranges.get_ranges() == expected_ranges);
  RC_ASSERT(ranges.count_members() == expected.size());
}

RangeSet make_set(uint64_t bits) {
  RangeSet set;
  for (Sequence sequence = 0; sequence < 64; ++sequence)
    set.add(SequenceRange{sequence, sequence + (bits >> sequence & 1)});
  return set;
}

RC_GTEST_PROP(RangeSet, CombinesSetsAsBitMasksDo, (uint64_t left, uint64_t right)) {
  RC_ASSERT(make_set(left).get_intersection(make_set(right)) == make_set(left & right));
  RC_ASSERT(make_set(left).get_difference(make_set(right)) == make_set(left & ~right));
  RangeSet both = make_set(left);
  both.add(make_set(right));
  RC_ASSERT(both == make_set(left | right));
  RC_ASSERT(make_set(left).contains(right % 64) == ((left >> right % 64 & 1) != 0));
}

}  // namespace
}  // namespace feedrelay
