// Places the epochs of one feed on a common time axis, and tells when each of them was on air.
//
// Publishers' clocks differ and step, so the timestamps of two epochs prove nothing by themselves. Each epoch gets a
// shift, from the nodes that saw both clocks, and then from its recorded succession.
#pragma once

#include <set>

#include "archive/merged_epoch.h"

namespace feedrelay {

// A successor that has no packet for longer, after its seamless cut or later, has lacked input.
inline constexpr Duration kMaxSeamlessPause = 500ms;

class EpochTimeline {
 public:
  // `epochs` outlives the timeline.
  EpochTimeline(const MergedEpochs& epochs, const std::string& feed);

  // Add it to the epoch's timestamps.
  Duration get_shift(EpochId epoch) const { return entries_.at(epoch).shift; }
  // Both are shifted.
  WallTime get_start_time(EpochId epoch) const { return entries_.at(epoch).get_start_time(); }
  WallTime get_end_time(EpochId epoch) const { return entries_.at(epoch).get_end_time(); }
  // Its index in the order in which the epochs started.
  size_t get_rank(EpochId epoch) const { return entries_.at(epoch).rank; }
  // True if another epoch has stored packets after the last one of `epoch`.
  bool has_later_epoch(EpochId epoch) const;

  // The rest takes and returns the epoch's own timestamps, and ranges as in AirTime.

  // When subscribers got it.
  RangeSet get_air_time(EpochId epoch) const;
  // When they got another epoch, during this one.
  RangeSet get_rival_air_time(EpochId epoch) const;
  // The part of the missing `packets` that has aired, or that no other epoch has aired in place of.
  SequenceRange find_owed_packets(EpochId epoch, SequenceRange packets) const;
  // The first time from `time` on at which another epoch is on air or starts.
  std::optional<WallTime> find_next_start(EpochId epoch, WallTime time) const;
  // The end of the last other epoch that starts before this one.
  std::optional<WallTime> find_previous_end(EpochId epoch) const;

 private:
  struct Entry {
    const MergedEpoch* epoch = nullptr;
    Duration shift{};
    size_t rank = 0;
    std::vector<EpochId> successors;  // By a cut, or as their predecessor.
    std::optional<EpochCut> cut;      // The earliest one that a successor has made in this epoch.
    // All four are shifted.
    RangeSet air_time;
    RangeSet replaced_time;  // From the cut on, while its successors were on air.
    RangeSet interruptions;  // The parts of that in which they had no input, or waited for a keyframe.
    std::optional<WallTime> previous_end;

    WallTime get_start_time() const { return epoch->first_time + shift; }
    WallTime get_end_time() const { return epoch->last_time + shift; }
  };

  void sort_by_start(std::vector<EpochId>& ids) const;
  void compare_clocks();
  void link_successors();
  std::vector<EpochId> sort_successors_first() const;
  void apply_succession(EpochId id);
  void add_cut(Entry& replaced, Entry& successor, const EpochCut& cut);

  std::map<EpochId, Entry> entries_;
  // Shifted.
  RangeSet air_time_;
  std::set<std::pair<WallTime, EpochId>> starts_;
  WallTime stored_end_;
};

}  // namespace feedrelay
