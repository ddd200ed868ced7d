// Turns a selection into positions on a feed's chain. Replay, listing, following and deletion all use the result.
//
// Archives locate a time in each epoch by that epoch's own timestamps. The selection is the contiguous part of the
// chain that contains those packets. journal/chain-selection.md has the reasons.
#pragma once

#include "archive/replay/epoch_chain.h"
#include "archive/replay/listing.h"

namespace feedrelay {

// Before one packet of a segment.
struct ChainPosition {
  size_t segment_index = 0;
  Sequence sequence = 0;

  auto operator<=>(const ChainPosition&) const = default;
};

// True if the selection names an epoch or a sequence range. Its chain then consists of that epoch alone.
inline bool names_packets(const Selection& selection) {
  return selection.epoch || selection.first_sequence || selection.last_sequence;
}

// The least range that contains both. Either may be empty.
SequenceRange unite_ranges(SequenceRange left, SequenceRange right);

class ChainSelection {
 public:
  // `epochs` has only the feed of `selection`. The epochs of other feeds in `listing` are ignored.
  ChainSelection(Selection selection, const Listing& listing, MergedEpochs epochs,
                 SurveyPurpose purpose = SurveyPurpose::kReplay);
  ChainSelection(const ChainSelection&) = delete;
  ChainSelection& operator=(const ChainSelection&) = delete;

  const Selection& get_selection() const { return selection_; }
  const MergedEpochs& get_epochs() const { return epochs_; }
  const MergedEpoch& get_epoch(EpochId id) const { return epochs_.at({selection_.feed, id}); }
  const EpochTimeline& get_timeline() const { return timeline_; }
  const EpochChain& get_chain() const { return chain_; }
  // The published packets of a segment.
  SequenceRange get_segment_packets(size_t segment_index) const;

  // The packets of each epoch that may be selected, and the deleted ones between them.
  std::map<EpochId, SequenceRange> list_ranges() const;
  // Those that are selected whatever their timestamps. It may be empty.
  SequenceRange get_certain_range(EpochId id) const;
  // False for a deletion, which does not include the packets between two clocks' selections.
  bool is_contiguous() const { return purpose_ == SurveyPurpose::kReplay; }
  bool contains_time(WallTime timestamp) const;
  // No packet of the chain before it is selected. If none is, the selected times lie here.
  ChainPosition find_begin() const;
  // After the last packet of the chain that is certainly selected.
  std::optional<ChainPosition> find_certain_end() const;
  // Bounds how far the timestamp of a selected packet of the chain lies outside the selected times.
  Duration get_margin() const { return margin_; }
  // True after extend_start. No fill precedes the packet that it has named.
  bool has_start_packet() const { return has_start_packet_; }
  // True if `sequence` of a side range is the keyframe at which the selection starts.
  bool is_first_fill(EpochId id, Sequence sequence) const { return first_fill_ == std::pair(id, sequence); }

  // Selects the chain from `begin` to `end`, and before it the fill from `first_fill` on. The first of these packets is
  // at most `margin` before Selection::from.
  void extend_start(ChainPosition begin, ChainPosition end, std::optional<std::pair<EpochId, Sequence>> first_fill,
                    Duration margin);
  // Adds the packets that are selected although their timestamps are not.
  void extend_listing(Listing& listing) const;

 private:
  struct SelectedRange {
    SequenceRange possible;
    SequenceRange certain;
    bool is_extended = false;
  };

  SequenceRange get_selected_packets(size_t segment_index) const;
  void add_packets(EpochId id, SequenceRange packets);
  void skip_earlier_copies(const ChainSegment& parent, const ChainSegment& child);
  void add_copies_of_tails();
  void connect_segments();
  void add_deleted_packets(std::map<EpochId, SequenceRange>& ranges) const;
  std::optional<Duration> measure_distance(size_t first_index, size_t last_index) const;

  const Selection selection_;
  const SurveyPurpose purpose_;
  const MergedEpochs epochs_;
  const EpochTimeline timeline_;
  EpochChain chain_;
  std::map<EpochId, SelectedRange> ranges_;
  std::optional<std::pair<EpochId, Sequence>> first_fill_;
  Duration margin_{};
  bool has_start_packet_ = false;
  bool ends_with_rights_ = false;  // No archive returns a packet from Selection::to on.
};

}  // namespace feedrelay
