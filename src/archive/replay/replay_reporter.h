// Tells the listener what became of each selected packet of a replay, and checks that none is unaccounted for.
#pragma once

#include "archive/replay/output_slice.h"
#include "archive/replay/replay_fetcher.h"
#include "archive/replay/replay_listener.h"

namespace feedrelay {

class ReplayReporter {
 public:
  // All arguments outlive the reporter. `current_time` is that of the listing, by the archives' clocks.
  ReplayReporter(const ChainSelection& selection, const Listing& listing, WallTime current_time,
                 const ReplayParts& parts, const ReplayFetcher& fetcher, ReplayListener& listener,
                 ReplayResult& result);

  // What the fetcher has returned for a part.
  void add_run(size_t part_index, SequenceRange range);
  void add_hole(size_t part_index, SequenceRange range);
  // For kPacket, kDuplicate and kAlternate. Returns when to pass the step again, or `now` if it is done.
  Instant report_step(Instant now, const ReplayAssembler::Step& step);
  // Reports the rest, and adds the problems to the result.
  void finish(Instant now);

 private:
  struct PartState {
    RangeSet missing;                    // Selected, and neither read nor reported.
    std::optional<Alternate> alternate;  // It may still grow.
  };
  struct LastPacket {
    size_t part_index = 0;
    WallTime time;
  };

  // The side ranges' packets that have continued the chain's stream since its last packet.
  struct Fill {
    uint64_t packet_count = 0;
    uint64_t rtp_count = 0;  // So many of the first ones have consecutive RTP sequence numbers.
  };

  bool select_step(const ReplayAssembler::Step& step);
  bool follows_omission(const ReplayAssembler::Step& step) const;
  bool has_unavailable_start(const ReplayPart& part) const;
  Instant deliver_packet(Instant now, const ReplayAssembler::Step& step);
  void report_earlier_gaps(Instant now, const ReplayAssembler::Step& step);
  void extend_fill(const ReplayAssembler::Step& step);
  // Reports the chain's missing packets before `sequence` of the segment with `part_index`, which follows the fill
  // without a cut if `is_joined`.
  void report_chain_gaps(Instant now, size_t part_index, Sequence sequence, bool is_joined);
  // The time from the last packet on, as in AirTime.
  SequenceRange get_times_until(WallTime time) const;
  void report_break(Instant now, SequenceRange times);
  void add_alternate(const ReplayAssembler::Step& step);
  void report_missing(Instant now, size_t part_index, const RangeSet& packets, bool is_filled = false);
  void add_open_epochs();
  // `id` may have unsaved packets from `unknown_start` on, and those from `pause_start` on may fill a pause.
  void add_open_epoch(EpochId id, Sequence end, WallTime unknown_start, WallTime pause_start, bool is_connected);
  void add_problems();

  const ChainSelection& chain_selection_;
  const Selection& selection_;
  const Listing& listing_;
  const MergedEpochs& epochs_;
  const EpochTimeline& timeline_;
  const ReplayParts& parts_;
  const ReplayFetcher& fetcher_;
  ReplayListener& listener_;
  ReplayResult& result_;
  const WallTime current_time_;
  OutputSlice slice_;
  std::optional<bool> is_step_selected_;   // While a step waits for the listener.
  std::optional<size_t> delivered_index_;  // The part of the chain's last delivered packet.
  bool has_skipped_packet_ = true;         // Since the last delivered one.
  bool lacks_keyframe_ = false;            // The output should start at one, which is not available.
  bool has_keyframes_ = false;
  std::vector<PartState> states_;             // By part index.
  std::map<EpochId, RangeSet> unread_;        // What the listing has selected and an archive holds.
  size_t segment_index_ = 0;                  // The earlier segments' gaps are reported.
  std::set<size_t> incomplete_side_indexes_;  // Of the side ranges that have had missing packets.
  // The times are on the common axis, and as in AirTime.
  SequenceRange selected_times_;
  RangeSet pauses_;                                                // Of the output, longer than kMaxSeamlessPause.
  std::optional<LastPacket> last_packet_;                          // Of the output, or of its context.
  std::optional<std::pair<EpochId, std::optional<bool>>> source_;  // Of the last delivered packet.
  std::optional<Fill> fill_;     // Empty before the chain's first packet, and after a cut.
  bool has_input_loss_ = false;  // A side range has had packets that the chain's input lacked.
  uint64_t withheld_count_ = 0;
  uint64_t missing_content_count_ = 0;  // Among the alternates.
  bool has_estimated_packet_ = false;
};

}  // namespace feedrelay
