#include "base/range_set.h"

#include <algorithm>

namespace feedrelay {

void RangeSet::add(SequenceRange range) {
  if (range.is_empty()) return;
  const auto first =
      std::partition_point(ranges_.begin(), ranges_.end(), [&](SequenceRange held) { return held.end < range.begin; });
  const auto last =
      std::partition_point(first, ranges_.end(), [&](SequenceRange held) { return held.begin <= range.end; });
  if (first == last) {
    ranges_.insert(first, range);
    return;
  }
  *first = {std::min(first->begin, range.begin), std::max((last - 1)->end, range.end)};
  ranges_.erase(first + 1, last);
}

void RangeSet::remove(SequenceRange range) {
  if (range.is_empty()) return;
  const auto first =
      std::partition_point(ranges_.begin(), ranges_.end(), [&](SequenceRange held) { return held.end <= range.begin; });
  const auto last =
      std::partition_point(first, ranges_.end(), [&](SequenceRange held) { return held.begin < range.end; });
  if (first == last) return;
  const SequenceRange before{first->begin, range.begin};
  const SequenceRange after{range.end, (last - 1)->end};
  auto position = ranges_.erase(first, last);
  if (!after.is_empty()) position = ranges_.insert(position, after);
  if (!before.is_empty()) ranges_.insert(position, before);
}

uint64_t RangeSet::count_members() const {
  uint64_t count = 0;
  for (const SequenceRange range : ranges_) count += range.get_size();
  return count;
}

}  // namespace feedrelay
