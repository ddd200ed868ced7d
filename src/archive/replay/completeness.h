// Finds the parts of a time range in which packets may exist that no archive knows of.
#pragma once

#include "archive/replay/epoch_timeline.h"
#include "archive/replay/listing.h"
#include "archive/replay/selection.h"

namespace feedrelay {

// A standby whose StandbyRun::monitored_end is older is not connected.
inline constexpr Duration kMaxStandbyReportAge = 5s;

// True if its publisher may have further packets than it has reported. Release 0.2.0 has recorded no ends.
bool is_open(const MergedEpoch& epoch);
// The earliest timestamp of such a packet of an open epoch.
WallTime get_unknown_start(const MergedEpoch& epoch);

// Adds the doubts that `stream` raises about `selection`, whose `from` is not before the client's grant. An epoch
// without marks, which version 0.2.0 or earlier has recorded, raises none.
void add_doubts(const Selection& selection, SurveyPurpose purpose, const MergedEpochs& epochs,
                const EpochTimeline& timeline, const StreamKey& stream, Listing& listing);

}  // namespace feedrelay
