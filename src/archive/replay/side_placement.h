// Inserts the packets of one side range into a window of the chain. It never removes or reorders a packet of the chain.
//
// A packet is inserted where the alignment proves its position, or into a break. Every other one is a duplicate or an
// alternate.
#pragma once

#include "archive/replay/alternate.h"
#include "archive/replay/epoch_chain.h"
#include "archive/replay/packet_alignment.h"

namespace feedrelay {

// What the earlier windows have shown about a side range.
struct SideState {
  WallTime previous_time{kLongAgo.time_since_epoch()};  // As in AlignmentInput.
  Duration offset{};                                    // Likewise.
  bool has_started = false;                             // A packet of the range has left the window.
  bool is_aligned = false;                              // Both windows start at the same position of the stream.
  bool is_anchored = false;                             // No break separates the chain's window from an anchor.
  bool has_anchor = false;                              // In any window.
  bool is_offset_proven = false;                        // By an exact link, or by an anchor outside a loop.
  bool follows_encoder_switch = false;                  // Of either input, since the last aligned packet.
  bool has_many_conflicts = false;                      // Its anchors may be payloads that two encoders share.

  bool has_offset() const { return has_anchor || is_offset_proven; }
};

struct PlacementInput {
  ReplayPackets chain;
  ReplayPackets side;
  const SideRange& range;
  SideState state;
  bool has_chain_ended = false;  // No packet follows the window.
  bool has_side_ended = false;
  // By recorded links: the side range starts before this index of `chain`, or ends before it.
  std::optional<size_t> start_index;
  std::optional<size_t> end_index;
  std::optional<size_t> predecessor_index;  // Of the packet before SideRange::predecessor_end.
};

struct SideDecision {
  enum class Kind : uint8_t { kAlternate, kDuplicate, kInserted };

  Kind kind = Kind::kAlternate;
  AlternateReason reason = AlternateReason::kOtherStream;
  bool is_in_order = true;  // Of a duplicate.
  size_t output_index = 0;  // Of the inserted packet, or of a duplicate's original.
};

struct Placement {
  std::vector<ReplayPacket> output;     // The chain with the insertions. Its times never decrease.
  std::vector<SideDecision> decisions;  // By side index.
  std::vector<bool> is_anchored;        // By output index, as in SideState.
  SideState state;                      // Has what the whole window has shown. advance_state completes it.
  bool is_estimated = false;            // The position of an insertion in a loop is that of the nearest pass.

  // The state after the first `count` packets of `output` have left the window. `input` is that of this placement.
  SideState advance_state(const PlacementInput& input, size_t count) const;
};

Placement place_side_range(const PlacementInput& input);

}  // namespace feedrelay
