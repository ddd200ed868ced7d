// A packet is superseded if it did not air, and another epoch of its feed was on air at its timestamp: the backlog of a
// publisher that was replaced, or the input of one that was refused. So is a packet after the cut at which a
// standby took over. It stays saved, and only replay leaves it out.
#pragma once

#include <functional>

#include "archive/archive_store.h"
#include "archive/listing.h"
#include "archive/splice_filter.h"

namespace feedrelay {

// The archive's side.
class SupersededSearch {
 public:
  SupersededSearch(ArchiveStore& store, const std::vector<StreamKey>& streams);

  // Sets `stream.superseded`, and then calls `on_done`, at once or from a completion of the log.
  void search_stream(ListedStream stream, const std::function<void(ListedStream)>& on_done) const;

 private:
  ArchiveStore& store_;
  std::map<std::string, RangeSet> air_times_;  // Of all epochs, by feed.
};

// Consecutive packets of one epoch that a replay delivers.
struct ReplayPart {
  StreamKey stream;
  SequenceRange range;
  WallTime start_time;
  RangeSet superseded_times;   // Of the whole epoch. A hole at an end of `range` may be filled with such packets.
  bool starts_at_cut = false;  // The part before it ends exactly where this one takes over.
  // Set if the epoch was replaced before `range`, and its successor has some of the same payloads.
  std::optional<Splice> splice;
};

// The client's side: the listed epochs without their superseded packets, in the order in which they aired. A selection
// that names an epoch gets all of it.
std::vector<ReplayPart> select_replay_parts(const Selection& selection, const Listing& listing,
                                            const ListReplies& replies);

}  // namespace feedrelay
