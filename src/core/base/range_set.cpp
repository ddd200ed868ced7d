#include "core/base/range_set.h"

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

SequenceRange intersect_ranges(SequenceRange left, SequenceRange right) {
  const Sequence begin = std::max(left.begin, right.begin);
  return {begin, std::max(begin, std::min(left.end, right.end))};
}

RangeSet::RangeSet(std::initializer_list<SequenceRange> ranges) {
  for (const SequenceRange& range : ranges) add(range);
}

std::vector<SequenceRange>::const_iterator RangeSet::find_range(Sequence sequence) const {
  return std::ranges::upper_bound(ranges_, sequence, {}, &SequenceRange::end);
}

void RangeSet::add(const RangeSet& other) {
  for (const SequenceRange& range : other.ranges_) add(range);
}

void RangeSet::remove(const RangeSet& other) {
  if (!other.is_empty()) *this = get_difference(other);
}

RangeSet RangeSet::get_intersection(const RangeSet& other) const {
  RangeSet intersection;
  for (const SequenceRange& range : ranges_) {
    for (auto match = other.find_range(range.begin); match != other.ranges_.end() && match->begin < range.end;
         ++match) {
      intersection.ranges_.push_back(intersect_ranges(range, *match));
    }
  }
  return intersection;
}

RangeSet RangeSet::get_difference(const RangeSet& other) const {
  RangeSet difference;
  for (SequenceRange range : ranges_) {
    for (auto match = other.find_range(range.begin); match != other.ranges_.end() && match->begin < range.end;
         ++match) {
      difference.add(SequenceRange{range.begin, match->begin});
      range.begin = match->end;
    }
    difference.add(range);
  }
  return difference;
}

bool RangeSet::contains(Sequence sequence) const {
  const auto range = find_range(sequence);
  return range != ranges_.end() && range->contains(sequence);
}

SequenceRange RangeSet::get_bounds() const {
  return is_empty() ? SequenceRange{} : SequenceRange{ranges_.front().begin, ranges_.back().end};
}

std::optional<SequenceRange> RangeSet::find_next(Sequence sequence) const {
  const auto range = find_range(sequence);
  if (range == ranges_.end()) return std::nullopt;
  return SequenceRange{std::max(sequence, range->begin), range->end};
}

bool RangeSet::is_normalized() const {
  for (size_t index = 0; index < ranges_.size(); ++index) {
    if (ranges_[index].is_empty() || ranges_[index].end > kEndOfSequences) return false;
    if (index > 0 && ranges_[index].begin <= ranges_[index - 1].end) return false;
  }
  return true;
}

}  // namespace feedrelay
