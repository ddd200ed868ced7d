// Decides which of the packets that the assembler outputs belong to a selection. The others are context.
#pragma once

#include "archive/replay/replay_assembler.h"

namespace feedrelay {

// A packet of the chain is selected by its position. So is a fill between two of those. A fill at either end is
// selected by the chain's time of its position, or by its own timestamp.
class OutputSlice {
 public:
  // Both arguments outlive the slice.
  OutputSlice(const ChainSelection& selection, const ReplayParts& parts);

  // Takes each kPacket in order, once. Returns true if it is selected.
  bool select_packet(const ReplayAssembler::Step& step);
  // True if the original of a kDuplicate is selected.
  bool contains_original(const ReplayAssembler::Step& step) const;
  // True if a kAlternate lies between selected packets.
  bool surrounds_alternate(const ReplayAssembler::Step& step) const;

 private:
  bool select_chain_packet(const ReplayAssembler::Step& step);
  bool is_fill_selected(const ReplayAssembler::Step& step) const;

  const ChainSelection& selection_;
  const ReplayParts& parts_;
  const std::map<EpochId, SequenceRange> ranges_;
  const ChainPosition begin_;
  const std::optional<ChainPosition> certain_end_;
  ChainPosition context_end_;            // After the last packet of the chain that is read before `begin_`.
  ChainPosition position_;               // After the chain's last packet.
  std::optional<Duration> chain_shift_;  // Of that packet, or else of the first one.
  std::map<size_t, RangeSet> fills_;     // The selected ones, by part index.
  std::optional<std::pair<WallTime, WallTime>> times_;  // Of the selected packets, on the common axis.
  bool is_inside_ = false;                              // The last packet is selected.
  bool is_after_end_ = false;                           // The chain's last packet follows the selection.
};

}  // namespace feedrelay
