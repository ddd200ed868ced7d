// Decides which packets a replay reads from each segment of the chain and from each side range.
#pragma once

#include "archive/replay/chain_selection.h"
#include "archive/replay/listing.h"

namespace feedrelay {

struct ReplayPart {
  StreamKey stream;
  // Each of these is returned, a duplicate, an alternate, or missing. The times of the selection apply too.
  SequenceRange selected;
  RangeSet packets;     // To read: the selected ones that are worth waiting for, and their context.
  Duration shift{};     // From its timestamps to the common time axis.
  WallTime start_time;  // A lower bound, on the common axis.
  RangeSet encoder_switches;
  // Of a segment.
  size_t segment_index = 0;
  Sequence first_sequence = 0;
  EpochJoin join = EpochJoin::kNewStream;
  bool is_join_unrecorded = false;
  Duration lag{};
  std::optional<SideRange> side;
};

// The chain's segments in order, and then the side ranges by precedence.
using ReplayParts = std::vector<ReplayPart>;

// Selects `ranges`, and reads the held packets of `context` too, to find the duplicates at the selection's ends.
// `timeline` and `chain` are those of `epochs`, which has only one feed.
ReplayParts plan_parts(const MergedEpochs& epochs, const EpochTimeline& timeline, const EpochChain& chain,
                       const std::map<EpochId, SequenceRange>& ranges, const std::map<EpochId, SequenceRange>& context);

ReplayParts plan_replay(const ChainSelection& selection);

// Both by the epoch's mean rate.
uint64_t estimate_packet_count(const MergedEpoch& epoch, Duration duration);
Duration estimate_duration(const MergedEpoch& epoch, SequenceRange packets);

// The distance from `time` within which an epoch may have copies of the packets at that end of the selection.
Duration get_context_span(const ChainSelection& selection, WallTime time);
// The packets of `epoch` within about `span` of `time`, and at most `max_count` on each side. `boundary` is that of
// `time`.
SequenceRange find_near_packets(const MergedEpoch& epoch, WallTime time, TimeBoundary boundary, Duration span,
                                uint64_t max_count);
// If a side range has packets near `time`, adds those of all epochs. `margin` widens that span.
void add_context(const ChainSelection& selection, WallTime time, TimeBoundary MergedEpoch::*boundary, Duration margin,
                 std::map<EpochId, SequenceRange>& context);

}  // namespace feedrelay
