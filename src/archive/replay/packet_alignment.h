// Finds the packets of a side range that the chain has too. It only compares: see side_placement.h for the rest.
//
// An anchor is a payload that occurs once in each window. The anchors that are in the same order in both divide the
// windows into intervals, in which recurring payloads are matched by their position.
#pragma once

#include <vector>

#include "archive/replay/replay_packet.h"

namespace feedrelay {

// A network moves a datagram by fewer positions.
inline constexpr size_t kMaxReorderDistance = 64;

// Consecutive indexes of both windows.
struct AlignedInterval {
  size_t chain_begin = 0;
  size_t chain_end = 0;
  size_t side_begin = 0;
  size_t side_end = 0;
  // The two parts follow, or precede, the same position of the stream.
  bool is_start_aligned = false;
  bool is_end_aligned = false;
};

// All packets are classified. The chain's times never decrease.
struct AlignmentInput {
  ReplayPackets chain;
  ReplayPackets side;
  AlignedInterval bounds;          // All of `side`, and the part of `chain` that may have its payloads.
  WallTime previous_time;          // Of the chain's packet before its window.
  Duration offset{};               // An estimate of the chain's time of a payload minus the side range's.
  bool is_same_stream = false;     // By a recorded fact.
  bool is_start_anchored = false;  // An anchor has aligned the start of `bounds`.

  // True if the chain may lack a part of the stream before `index`, which is at most its size.
  bool has_break(size_t index) const;
  WallTime get_previous_time(size_t index) const { return index > 0 ? chain[index - 1].time : previous_time; }
};

struct SideMatch {
  enum class Kind : uint8_t {
    kNone,
    kAligned,    // The chain has it, at `chain_index`, or as a part of the bytes from there on.
    kReordered,  // The same, out of order or a second time.
    kLost,       // RTP sequence numbers prove that the chain lacks it, before `chain_index`.
    kPartial,    // The chain has some of its bytes.
  };

  Kind kind = Kind::kNone;
  size_t chain_index = 0;

  bool is_duplicate() const { return kind == Kind::kAligned || kind == Kind::kReordered; }
};

struct Anchor {
  size_t chain_index = 0;
  size_t side_index = 0;
};

struct Alignment {
  std::vector<SideMatch> matches;  // By side index.
  // By chain index: its order relative to the side range is known.
  std::vector<bool> is_chain_ordered;
  // By chain index: no break separates it from an anchor.
  std::vector<bool> is_chain_anchored;
  std::vector<Anchor> anchors;
  // The parts between the aligned packets, in order, unless both are empty.
  std::vector<AlignedInterval> intervals;
  // Payloads recur for longer than kMaxPause, so an anchor is only the nearest one by AlignmentInput::offset.
  bool is_loop = false;
};

Alignment align_packets(const AlignmentInput& input);

}  // namespace feedrelay
