// The anchors that one publisher has listed at an ingest, in which the ingest looks for a successor's probes.
#pragma once

#include <deque>

#include "roles/protocol/anchor_messages.h"

namespace feedrelay {

// Keeps the last kInputComparisonWindow of the list. All times are local.
class AnchorIndex {
 public:
  // `list` has arrived at `now`. It may repeat entries.
  void add_list(Instant now, const DigestList& list);
  // The next entry that it needs.
  uint64_t get_end_index() const { return end_index_; }
  // `probes` have arrived at `now`. Without `may_match`, the input cannot be told from a repetition of the stream.
  ProbeResult search_probes(Instant now, const DigestList& probes, bool may_match) const;
  // The newest probe that is any anchor, also one whose retraction may be missing. A standby confirms each match.
  std::optional<ProbeMatch> find_standby_match(Instant now, const DigestList& probes) const;
  // True if the anchors after `time` have no interval that a dropout of the publisher's input would leave.
  bool is_continuous_since(Instant time) const;
  std::optional<Instant> get_newest_time() const {
    return anchors_.empty() ? std::nullopt : std::optional(anchors_.back().time);
  }

 private:
  struct Anchor {
    uint64_t hash = 0;
    Instant time;
    uint64_t index = 0;  // In the list.
  };

  // Among the anchors from `begin` on, with a lag of less than `max_lag` in either direction.
  std::optional<ProbeMatch> find_match(Instant now, const DigestList& probes,
                                       const std::deque<Anchor>::const_iterator& begin, Duration max_lag) const;

  std::deque<Anchor> anchors_;
  uint64_t contiguous_index_ = 0;  // No entry of the list is missing from here on.
  uint64_t end_index_ = 0;
};

}  // namespace feedrelay
