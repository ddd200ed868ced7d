// Decides which packets a replay reads from each epoch, and which missing ones are gaps.
#pragma once

#include "archive/epoch_timeline.h"
#include "archive/listing.h"
#include "archive/stream_merger.h"

namespace feedrelay {

struct ReplayPart {
  StreamKey stream;
  RangeSet packets;  // Each is returned, left out by the merger, or reported as a gap.
  // From its timestamps to the common time axis. Not set if the epoch never aired.
  std::optional<Duration> aired_shift{};
};

// Both have one element per epoch, in the order in which the epochs started.
struct ReplayPlan {
  std::vector<ReplayPart> parts;
  std::vector<MergeInput> inputs;
  // The selected times, as in AirTime and on the common axis, at which a replaced epoch may have unsaved packets.
  RangeSet replaced_spool_times{};
};

// Reads `packets` of each epoch. `timeline` is that of `epochs` and `feed`.
ReplayPlan plan_merge(const std::string& feed, const MergedEpochs& epochs, const EpochTimeline& timeline,
                      const std::map<EpochId, RangeSet>& packets);

// A selection that names an epoch gets all of it.
ReplayPlan plan_replay(const Selection& selection, const Listing& listing, const ListReplies& replies);

}  // namespace feedrelay
