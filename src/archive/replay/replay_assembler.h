// Reads the parts of a replay through a sliding window, and decides on each packet exactly once.
#pragma once

#include <deque>
#include <list>

#include "archive/replay/replay_plan.h"
#include "archive/replay/side_placement.h"
#include "archive/replay/unrecorded_join.h"

namespace feedrelay {

class ReplayAssembler {
 public:
  struct Step {
    enum class Kind : uint8_t { kPacket, kDuplicate, kAlternate, kInputNeeded, kDone };

    Kind kind = Kind::kDone;
    size_t part_index = 0;
    PacketRecord record;  // Its payload is valid until the next take_step.
    WallTime time;        // Of kPacket, as in ReplayPacket. Of kAlternate, an estimate of it.
    bool follows_cut = false;
    bool is_estimated = false;  // As in Placement.
    bool is_anchored = false;   // A link or a common payload has related its side range's time to the chain's.
    AlternateReason reason = AlternateReason::kOtherStream;
    // Of kDuplicate: the packet that a kPacket returns in its place.
    size_t original_part_index = 0;
    Sequence original_sequence = 0;
  };

  // Of all windows together: 173 MB, and the 40 s of a window of two inputs of 17 Mbit/s.
  static constexpr size_t kMaxPacketCount = size_t{1} << 17;

  // `parts` outlives the assembler. Windows that would exceed `max_packet_count` are shorter.
  explicit ReplayAssembler(const ReplayParts& parts, size_t max_packet_count = kMaxPacketCount);

  // After kInputNeeded, call add_run or end_part before it can go on.
  Step take_step();
  void add_run(size_t part_index, PacketRun run);
  void end_part(size_t part_index);

 private:
  // The packets of the chain, or of one side range, that have been read and not decided on.
  struct Window {
    size_t part_index = 0;  // That is being read.
    bool has_ended = false;
    std::vector<ReplayPacket> packets;
    std::deque<PacketRun> runs;
    uint64_t dropped_run_count = 0;
    std::optional<ReplayPacket> last_read;  // Without a valid payload.
    SideState state;

    WallTime get_first_time() const { return packets.front().time + state.offset; }
    WallTime get_last_time() const { return packets.back().time + state.offset; }
  };
  // One side range's placement, whose output is the next one's chain.
  struct Layer {
    Window* window;
    PlacementInput input;
    Placement placement;
  };

  Window& get_window(size_t part_index);
  // `originals` are the previous segment's packets that `run` begins with.
  void append_run(size_t part_index, PacketRun run, SequenceRange originals = {});
  void resolve_join(size_t part_index);
  void release_packets();
  std::optional<size_t> prepare_steps();
  bool open_side_range(WallTime horizon);
  bool pass_chain_packets();
  void decide_window(WallTime limit, bool is_complete);
  PlacementInput make_input(ReplayPackets chain, const Window& window) const;
  // Returns how many of the first `count` packets of the layer's output are its chain's.
  size_t commit_layer(const Layer& layer, size_t count, WallTime limit);
  // `placement` is that of the packet's side range, if it has one.
  void add_packet_step(const ReplayPacket& packet, const Placement* placement = nullptr);

  const ReplayParts& parts_;
  const size_t max_packet_count_;
  size_t segment_count_ = 0;
  Window chain_;
  std::optional<UnrecordedJoin> join_;  // Before the segment that is being read, or before the next one.
  std::optional<PacketRun> join_run_;   // The start of the segment after `join_`, while that is unresolved.
  std::list<Window> sides_;             // By part index.
  std::deque<size_t> waiting_indexes_;  // Of the side ranges that are not open yet, by start time.
  std::vector<bool> has_part_ended_;
  std::vector<std::optional<size_t>> previous_indexes_;  // Of the part that has the epoch's preceding packets.
  WallTime decided_time_{kLongAgo.time_since_epoch()};
  std::optional<ReplayPacket> last_packet_;  // That has left the window.
  std::optional<ReplayPacket> next_packet_;  // The first one that the last window has not returned.
  std::vector<Step> steps_;
  size_t taken_step_count_ = 0;
};

}  // namespace feedrelay
