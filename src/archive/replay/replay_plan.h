// Decides which packets a replay reads from each segment of the chain and from each side range.
#pragma once

#include "archive/replay/epoch_chain.h"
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
  Sequence first_sequence = 0;
  EpochJoin join = EpochJoin::kNewStream;
  bool is_join_unrecorded = false;
  Duration lag{};
  std::optional<SideRange> side;
};

// The chain's segments in order, and then the side ranges by precedence.
using ReplayParts = std::vector<ReplayPart>;

// Selects `ranges`, and reads the held packets of `context` too, to find the duplicates at the selection's ends.
// `timeline` is that of `epochs`, which has only one feed.
ReplayParts plan_parts(const MergedEpochs& epochs, const EpochTimeline& timeline,
                       const std::map<EpochId, SequenceRange>& ranges, const std::map<EpochId, SequenceRange>& context);

// True if the selection names an epoch or a sequence range. It then gets those packets, whatever the chain.
inline bool names_packets(const Selection& selection) {
  return selection.epoch || selection.first_sequence || selection.last_sequence;
}

// `listing` has an epoch.
ReplayParts plan_replay(const Selection& selection, const Listing& listing, const MergedEpochs& epochs,
                        const EpochTimeline& timeline);

// The packets of `epoch` around `time` among which another epoch's packets of that time may have duplicates.
// `boundary` is that of `time`.
SequenceRange find_near_packets(const MergedEpoch& epoch, WallTime time, TimeBoundary boundary);

}  // namespace feedrelay
