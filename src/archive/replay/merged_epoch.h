// Combines what the archives' listings say about each epoch.
#pragma once

#include <map>
#include <string>

#include "archive/protocol/archive_messages.h"

namespace feedrelay {

// By archive name.
using ListReplies = std::map<std::string, ListReply>;

// One epoch, as all archives that replied see it.
struct MergedEpoch {
  StreamKnowledge knowledge;
  RangeSet held;      // By any of them, and neither deleted nor withheld.
  RangeSet withheld;  // By a deletion's hold at any of them, and not deleted.
  std::optional<Duration> save_lag;
  bool starts_before_grant = false;
  bool has_recent_offer = false;
  TimeBoundary from;
  TimeBoundary to;
  std::optional<Sequence> keyframe;
  std::map<Sequence, WallTime> timestamps;     // Of each archive's first and last packet.
  std::map<Sequence, WallTime> range_borders;  // As in ListedStream.

  // These also cover the packets that only the epoch's marks or a successor's cut prove to exist.
  SequenceRange published;
  WallTime first_time;
  WallTime last_time;

  RangeSet get_undeleted() const { return knowledge.known.get_difference(knowledge.deleted); }
  bool is_deleted() const { return RangeSet{published}.get_difference(knowledge.deleted).is_empty(); }
  // The published packets after the last one that an archive has ever held. They may be in a spool.
  RangeSet get_unstored_tail() const;
  // Of the first and the last packet that is not deleted.
  std::pair<WallTime, WallTime> get_undeleted_times() const;
  // Bounds of the timestamps of `packets`.
  std::pair<WallTime, WallTime> find_time_bounds(SequenceRange packets) const;
};

using MergedEpochs = std::map<StreamKey, MergedEpoch>;

MergedEpochs merge_replies(const ListReplies& replies);
// Moves the epochs of `feed` out of `epochs`.
MergedEpochs extract_feed(MergedEpochs& epochs, const std::string& feed);
// Those that no archive knows to have ended.
std::vector<StandbyRun> list_open_standby_runs(const ListReplies& replies);

}  // namespace feedrelay
