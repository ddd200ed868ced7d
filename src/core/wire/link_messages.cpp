#include "core/wire/link_messages.h"

#include <algorithm>

namespace feedrelay {

std::vector<RangeStep> encode_ranges(const std::vector<SequenceRange>& ranges) {
  std::vector<RangeStep> steps;
  steps.reserve(ranges.size());
  Sequence previous_end = 0;
  for (const SequenceRange range : ranges) {
    // Of an oversized range, the newest part is the one that can still meet its slots.
    const auto size = static_cast<uint32_t>(std::min<uint64_t>(range.get_size(), UINT32_MAX));
    steps.push_back({range.end - size - previous_end, size});
    previous_end = range.end;
  }
  return steps;
}

std::optional<std::vector<SequenceRange>> decode_ranges(const std::vector<RangeStep>& steps) {
  std::vector<SequenceRange> ranges;
  ranges.reserve(steps.size());
  Sequence previous_end = 0;
  for (const RangeStep step : steps) {
    const SequenceRange range{previous_end + step.skip, previous_end + step.skip + step.size};
    if (range.begin < previous_end || range.end < range.begin) return std::nullopt;
    ranges.push_back(range);
    previous_end = range.end;
  }
  return ranges;
}

}  // namespace feedrelay
