// The timestamps at which one epoch was its feed's source on the live path, and where it took over.
#pragma once

#include <optional>

#include "core/base/epoch_cut.h"
#include "core/base/range_set.h"
#include "core/base/units.h"

namespace feedrelay {

// Only grows, so that copies can be merged in any order. Its ranges count nanoseconds since 1970.
class AirTime {
 public:
  static constexpr size_t kMaxRangeCount = 256;

  static Sequence to_position(WallTime time) {
    return static_cast<Sequence>(std::max(time.time_since_epoch(), Duration{}).count());
  }
  static WallTime to_time(Sequence position) {
    return WallTime{Duration{std::min(position, static_cast<Sequence>(kNever.time_since_epoch().count()))}};
  }
  // Both ends are inclusive.
  static SequenceRange make_range(WallTime first, WallTime last) { return {to_position(first), to_position(last) + 1}; }

  void add(WallTime first, WallTime last) {
    if (first <= last) add_ranges({make_range(first, last)});
  }
  void set_cut(const std::optional<EpochCut>& cut) {
    if (!cut_) cut_ = cut;
  }
  void merge(const AirTime& other) {
    add_ranges(other.ranges_);
    set_cut(other.cut_);
  }
  const std::optional<EpochCut>& get_cut() const { return cut_; }
  const RangeSet& get_ranges() const { return ranges_; }

  bool operator==(const AirTime&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(ranges_, cut_);
  }

 private:
  // Beyond kMaxRangeCount, the oldest interruptions count as air time.
  void add_ranges(const RangeSet& other) {
    ranges_.add(other);
    const std::vector<SequenceRange>& ranges = ranges_.get_ranges();
    if (ranges.size() > kMaxRangeCount)
      ranges_.add(SequenceRange{ranges.front().begin, ranges[ranges.size() - kMaxRangeCount].end});
  }

  RangeSet ranges_;
  std::optional<EpochCut> cut_;
};

}  // namespace feedrelay
