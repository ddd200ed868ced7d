// Selects from the archives' replies, and decides whether they vouch for the result.
#pragma once

#include "archive/replay/merged_epoch.h"
#include "archive/replay/selection.h"

namespace feedrelay {

// A deletion cannot be undone, so its survey hears every reachable archive. It also lists the earlier deletions, and
// the packets that are only in a spool.
enum class SurveyPurpose : uint8_t { kReplay, kDeletion };

// A saved packet is on two archives, so one that is absent, or has not compared with its peers, hides none. Returns
// a description of each such archive if there are more, or if none has replied.
std::vector<std::string> find_quorum_problems(const ListReplies& replies);

// The epochs that have packets with selected timestamps, which ChainSelection extends. `not_before` is from the
// client's grant.
Listing compute_listing(const Selection& selection, const ListReplies& replies,
                        SurveyPurpose purpose = SurveyPurpose::kReplay, WallTime not_before = {});

// The arguments are as in RecordedEpoch.
RecordedEpoch describe_epoch(const StreamKey& stream, const MergedEpoch& epoch, SequenceRange range,
                             SequenceRange certain_range);

}  // namespace feedrelay
