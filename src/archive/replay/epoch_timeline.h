// Places the epochs of one feed on a common time axis.
//
// Publishers' clocks differ and step, so the timestamps of two epochs prove nothing by themselves. Each epoch gets a
// shift, from the nodes that saw both clocks, and then from its recorded succession.
#pragma once

#include <set>

#include "archive/replay/merged_epoch.h"
#include "core/feed/reference_clock.h"

namespace feedrelay {

// An input that has no packet for longer may have had a dropout.
inline constexpr Duration kMaxSeamlessPause = 500ms;
// Two publishers whose clocks the nodes accept differ by no more.
inline constexpr Duration kMaxClockDifference = 2 * ReferenceClock::kTolerance;

class EpochTimeline {
 public:
  // `epochs` outlives the timeline.
  EpochTimeline(const MergedEpochs& epochs, const std::string& feed);

  // The recorded link. For a recording without one it is derived: from its cut, or as a root from its air time.
  const std::optional<EpochLink>& get_link(EpochId epoch) const { return entries_.at(epoch).link; }
  // Add it to the epoch's timestamps.
  Duration get_shift(EpochId epoch) const { return entries_.at(epoch).shift; }
  // The part of the shift that the comparison of the clocks has found.
  Duration get_clock_shift(EpochId epoch) const { return entries_.at(epoch).clock_shift; }
  // All four are shifted.
  WallTime get_start_time(EpochId epoch) const { return entries_.at(epoch).get_start_time(); }
  WallTime get_end_time(EpochId epoch) const { return entries_.at(epoch).get_end_time(); }
  // Of the packet at which its link starts, or else of its first one.
  WallTime get_link_time(EpochId epoch) const { return entries_.at(epoch).get_link_time(); }
  // Bounds the time of its parent's last packet before the link. The parent is one of the epochs.
  WallTime get_parent_end_time(EpochId epoch) const;
  // Its index in the order of the link times. A parent precedes its children.
  size_t get_rank(EpochId epoch) const { return entries_.at(epoch).rank; }
  // True if another epoch has stored packets after the last one of `epoch`.
  bool has_later_epoch(EpochId epoch) const;

  // The rest takes and returns the epoch's own timestamps.

  // When an ingest accepted it, as in AirTime.
  RangeSet get_air_time(EpochId epoch) const;
  // The first time from `time` on at which another epoch has packets, or continues this one without a pause.
  std::optional<WallTime> find_next_start(EpochId epoch, WallTime time) const;
  // The end of the last other epoch that starts before this one.
  std::optional<WallTime> find_previous_end(EpochId epoch) const;

 private:
  struct Entry {
    const MergedEpoch* epoch = nullptr;
    std::optional<EpochLink> link;
    Duration shift{};
    Duration clock_shift{};
    size_t rank = 0;
    std::vector<EpochId> successors;       // Its children, and those that name it as their predecessor.
    std::optional<WallTime> previous_end;  // Shifted.

    WallTime get_start_time() const { return epoch->first_time + shift; }
    WallTime get_end_time() const { return epoch->last_time + shift; }
    WallTime get_link_time() const;
    bool is_child_of(EpochId id) const { return link && link->parent && link->parent->epoch == id; }
  };

  std::optional<EpochLink> derive_link(EpochId id) const;
  bool is_position_a_lower_bound(const MergedEpoch& child, const EpochLink& link) const;
  void compare_clocks();
  void link_successors();
  std::vector<EpochId> sort_successors_first() const;
  void apply_succession(EpochId id);

  std::map<EpochId, Entry> entries_;
  WallTime stored_end_;  // Shifted.
};

}  // namespace feedrelay
