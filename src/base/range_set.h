// A set of sequence numbers, stored as sorted, disjoint and non-adjacent ranges.
#pragma once

#include <vector>

#include "base/ids.h"

namespace feedrelay {

class RangeSet {
 public:
  void add(SequenceRange range);
  void remove(SequenceRange range);
  void clear() { ranges_.clear(); }

  bool is_empty() const { return ranges_.empty(); }
  const std::vector<SequenceRange>& get_ranges() const { return ranges_; }
  // The number of sequence numbers in the set.
  uint64_t count_members() const;

 private:
  std::vector<SequenceRange> ranges_;
};

}  // namespace feedrelay
