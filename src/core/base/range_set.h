// A set of sequence numbers, stored as sorted, disjoint and non-adjacent ranges.
#pragma once

#include <initializer_list>
#include <optional>
#include <vector>

#include "core/base/ids.h"

namespace feedrelay {

// Above every valid sequence number, with room to add to it.
inline constexpr Sequence kEndOfSequences = Sequence{3} << 62;
inline constexpr SequenceRange kAllSequences{0, kEndOfSequences};

SequenceRange intersect_ranges(SequenceRange left, SequenceRange right);

class RangeSet {
 public:
  RangeSet() = default;
  RangeSet(std::initializer_list<SequenceRange> ranges);

  void add(SequenceRange range);
  void add(const RangeSet& other);
  void remove(SequenceRange range);
  void remove(const RangeSet& other);
  void clear() { ranges_.clear(); }
  RangeSet get_intersection(const RangeSet& other) const;
  RangeSet get_difference(const RangeSet& other) const;

  bool is_empty() const { return ranges_.empty(); }
  bool contains(Sequence sequence) const;
  // The number of sequence numbers in the set.
  uint64_t count_members() const;
  // From the first member to the last. Empty if the set is.
  SequenceRange get_bounds() const;
  // The first range of members that are not below `sequence`.
  std::optional<SequenceRange> find_next(Sequence sequence) const;
  const std::vector<SequenceRange>& get_ranges() const { return ranges_; }

  bool operator==(const RangeSet&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(ranges_);
    if constexpr (requires { visit.reject(); }) {
      if (is_normalized()) return;
      ranges_.clear();
      visit.reject();
    }
  }

 private:
  // The first range that ends after `sequence`.
  std::vector<SequenceRange>::const_iterator find_range(Sequence sequence) const;
  bool is_normalized() const;

  std::vector<SequenceRange> ranges_;
};

}  // namespace feedrelay
