// Decides which packets a replay reads from each epoch, and which missing ones are gaps.
#pragma once

#include "archive/listing.h"
#include "archive/stream_merger.h"

namespace feedrelay {

struct ReplayPart {
  StreamKey stream;
  RangeSet packets;  // Each is returned, left out by the merger, or reported as a gap.
};

// Both have one element per epoch, in the order in which the epochs started.
struct ReplayPlan {
  std::vector<ReplayPart> parts;
  std::vector<MergeInput> inputs;
};

// A selection that names an epoch gets all of it.
ReplayPlan plan_replay(const Selection& selection, const Listing& listing, const ListReplies& replies);

}  // namespace feedrelay
