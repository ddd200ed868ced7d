// Combines the archives' replies into one listing, and decides whether they vouch for it.
#pragma once

#include <map>
#include <string>

#include "archive/archive_messages.h"
#include "archive/selection.h"

namespace feedrelay {

// By archive name.
using ListReplies = std::map<std::string, ListReply>;

// One epoch, as all archives that replied see it.
struct MergedEpoch {
  StreamKnowledge knowledge;
  RangeSet held;  // By any of them, and not deleted.
  std::optional<Duration> save_lag;
  bool starts_before_grant = false;
  TimeBoundary from;
  TimeBoundary to;
  std::optional<Sequence> keyframe;
  std::map<Sequence, WallTime> timestamps;  // Of each archive's first and last packet.
};

std::map<StreamKey, MergedEpoch> merge_replies(const ListReplies& replies);

// A saved packet is on two archives, so one that is absent, or has not compared with its peers, hides none. Returns
// a description of each such archive if there are more, or if none has replied.
std::vector<std::string> find_quorum_problems(const ListReplies& replies);

// The epochs that have selected packets. `wall_time` is now, and `not_before` is from the client's grant.
Listing compute_listing(const Selection& selection, const ListReplies& replies, WallTime wall_time,
                        WallTime not_before = {});

}  // namespace feedrelay
