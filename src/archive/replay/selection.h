// The part of a feed's recording that a client asks for, and what the archives hold of it.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/base/ids.h"
#include "core/base/range_set.h"
#include "core/base/units.h"
#include "core/feed/standby_run.h"

namespace feedrelay {

// A packet is selected if it meets all conditions that are set.
struct Selection {
  std::string feed;              // For a listing it may be empty: all feeds that the grant allows.
  std::optional<WallTime> from;  // Inclusive.
  std::optional<WallTime> to;    // Exclusive.
  std::optional<EpochId> epoch;
  // Both inclusive. They need `epoch` if the feed has several.
  std::optional<Sequence> first_sequence;
  std::optional<Sequence> last_sequence;
  bool starts_at_keyframe = false;  // Moves `from` back to the last keyframe at or before it.
};

struct RecordedEpoch {
  std::string feed;
  EpochId epoch{};
  // Of the whole epoch without its deleted ends, not of the selection.
  WallTime first_timestamp;
  WallTime last_timestamp;
  bool is_recording = false;
  SequenceRange range;  // Contains all selected packets. A hole at either end of a time range may lie outside it.
  std::vector<SequenceRange> missing;  // The parts of `range` that no reachable archive holds.
  SequenceRange certain_range;         // The part of `range` that is proven to be selected.
  bool is_time_unconfirmed = false;
  RangeSet withheld;  // The parts of `range` that a deletion withholds. They are not among `missing`.
};

// No node could confirm its timestamps, so it may be later than they say.
struct UnconfirmedEpoch {
  std::string feed;
  EpochId epoch{};
  WallTime latest_end_time;
};

struct Listing {
  std::vector<RecordedEpoch> epochs;  // By feed, and then in the order in which they started.
  // Why the listing may lack saved packets. Empty if the archives vouch for it.
  std::vector<std::string> problems;
  // Only for a deletion of all feeds: those that would add to `problems` if they were selected alone.
  std::set<std::string> unresolved_feeds;
  // Why the selection may have packets that no archive knows of. They are not saved, and may be in a spool.
  std::vector<std::string> doubts;
  std::vector<StandbyRun> open_standby_runs;  // Of the selection's feed.
  bool is_still_growing = false;              // The epoch of a doubt is being recorded.
  WallTime last_doubt_time;                   // The last timestamp of such an epoch.
  // Names unsaved packets among which a time of the selection may lie. Empty if there are none.
  std::string unsaved_boundary;
  bool starts_before_grant = false;  // The selection explicitly includes packets before Grant::not_before.
  // Set if the listing is confined to a period of the client's rights that has ended.
  std::optional<WallTime> rights_end;
  std::optional<WallTime> next_rights_start;  // Of a later period that has selected recordings too.
  bool lacks_known_packets = false;  // Some selected packets exist, or did, and no archive that replied holds them.
  std::vector<UnconfirmedEpoch> unconfirmed_epochs;  // Those whose stamped or true time may be selected.
};

}  // namespace feedrelay
