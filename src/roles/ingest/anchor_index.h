// The anchors that one publisher has listed at an ingest, in which the ingest looks for a successor's probes.
#pragma once

#include <deque>

#include "roles/protocol/anchor_messages.h"

namespace feedrelay {

// Keeps the last kMaxInputLag of the list. All times are local.
class AnchorIndex {
 public:
  // `list` has arrived at `now`. It may repeat entries.
  void add_list(Instant now, const DigestList& list);
  // The next entry that it needs.
  uint64_t get_end_index() const { return end_index_; }
  // `probes` have arrived at `now`. Without `may_match`, the input cannot be told from a repetition of the stream.
  ProbeResult search_probes(Instant now, const DigestList& probes, bool may_match) const;

 private:
  struct Anchor {
    uint64_t hash = 0;
    Instant time;
  };

  std::deque<Anchor> anchors_;
  uint64_t end_index_ = 0;
};

}  // namespace feedrelay
