// Moves the start of a selection back to the last keyframe that the replay of the whole feed has before it.
#pragma once

#include "archive/replay/assembly_scan.h"
#include "archive/replay/output_slice.h"

namespace feedrelay {

// Archives name only the last keyframe that they hold of each epoch. That may be outside the chain, or precede a hole
// with a later one, so it is only where the search starts to read.
class KeyframeSearch {
 public:
  // `selection` has a `from`, and outlives the search. Without `uses_side_ranges`, the keyframe is one of the chain.
  KeyframeSearch(ChainSelection& selection, bool uses_side_ranges);
  KeyframeSearch(const KeyframeSearch&) = delete;
  KeyframeSearch& operator=(const KeyframeSearch&) = delete;

  // Returns when to call it again. Nothing else may read from `fetcher` until is_finished.
  Instant poll(Instant now, ReplayFetcher& fetcher);
  bool is_finished() const { return !scan_; }

 private:
  struct Keyframe {
    std::optional<ChainPosition> position;  // Of the keyframe, or of the chain's packets that follow it.
    std::optional<std::pair<EpochId, Sequence>> fill;
    WallTime time;  // On the common axis.
  };

  std::map<EpochId, SequenceRange> list_searched_ranges() const;
  void process_packet(const ReplayAssembler::Step& step);

  ChainSelection& selection_;
  const ChainPosition begin_;
  ReplayParts parts_;
  std::optional<OutputSlice> slice_;
  std::optional<AssemblyScan> scan_;
  std::optional<ChainPosition> position_;  // After the chain's last packet.
  std::optional<Keyframe> keyframe_;
  WallTime previous_time_;
  std::optional<WallTime> start_time_;  // Of the first selected packet, on the common axis.
};

}  // namespace feedrelay
