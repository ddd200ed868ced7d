// Stops a subscriber's search for edges while the region has no CPU time for it.
#pragma once

#include <string>

#include "core/base/random.h"
#include "core/base/units.h"

namespace feedrelay {

// When all edges are late, all subscribers search, and their probes, handshakes and queries keep the edges late. The
// pauses double, so that load decays. A pause needs the word of two edges, and ends when that is outdated: silence may
// mean failed edges, which only a search replaces, and a single slow edge has siblings with room. A subscription that
// its late edge keeps serving pauses at once, for as long as it has half of the delay left. So does a shed one, for as
// long as its edge knows of no room. A subscription that an edge without overload serves on time again ends its pause,
// so that it can answer the next failure.
//
// No edge delivers more than its gateways do, so the search also pauses while the edges say that those lack CPU time.
class SearchPause {
 public:
  struct Status {
    Duration delay;
    Duration margin;         // Until the slot of the oldest missing packet.
    bool has_edge = true;    // Some connected edge is up.
    bool is_kept = false;    // The primary edge is short of CPU time, and goes on serving the subscription.
    bool is_served = false;  // The primary edge is up, reports no overload, and asks for no move.
    // The primary edge is up, has shed the subscription for lack of CPU time, and knows no edge with room.
    bool lacks_room = false;
    // Of the edges that are up and have not denied the subscription: some edge reports a shortage of its gateways, and
    // some edge does not.
    bool has_starved_edge = false;
    bool has_supplied_edge = false;
  };

  // `edge` has said at `report_time` that it is short of CPU time. The calls may be in any order of that time.
  void record_overload(Instant report_time, const std::string& edge);
  // True if the region has recently had no CPU time to spare. Silent edges may then only be late.
  bool is_region_busy(Instant now) const;
  // Returns true during a pause.
  bool update(Instant now, const Status& status, Random& random);

 private:
  bool awaits_gateways(Instant now, const Status& status, Random& random);

  std::string last_edge_;
  Instant overload_time_ = kLongAgo;        // Of `last_edge_`.
  Instant other_overload_time_ = kLongAgo;  // Of any other edge.
  Instant gateway_shortage_time_ = kLongAgo;
  Instant disagreement_start_ = kNever;  // Of the edges, about that shortage.
  Duration resume_delay_{};              // After it.
  Instant retry_time_ = kNever;          // Of a search during it.
  Instant kept_time_ = kLongAgo;
  Instant late_time_ = kLongAgo;
  Instant end_time_ = kLongAgo;
  uint32_t pause_count_ = 0;
};

}  // namespace feedrelay
