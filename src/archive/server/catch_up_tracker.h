// Decides whether an archive holds, at present, all packets that it should.
#pragma once

#include <functional>
#include <map>

#include "archive/server/archive_store.h"

namespace feedrelay {

// A live feed always has packets that only a peer has synced yet. So this notes what is missing at one instant, and
// is caught up while each such set is complete within a few seconds.
class CatchUpTracker {
 public:
  using FeedPredicate = std::function<bool(const std::string& feed)>;

  explicit CatchUpTracker(const ArchiveStore& store) : store_(store) {}

  // Call it when the archive may suddenly lack old packets. It is not caught up until it holds what it now lacks.
  void reset();
  // `is_replica` selects the feeds that count.
  void update(Instant now, const FeedPredicate& is_replica);
  bool is_caught_up() const { return is_caught_up_; }

 private:
  void find_missing_packets(Instant now, const FeedPredicate& is_replica);

  const ArchiveStore& store_;
  std::map<StreamKey, RangeSet> missing_;  // What is left of the set.
  Instant missing_time_;                   // When it was noted.
  Instant update_time_ = kLongAgo;
  bool is_caught_up_ = false;
};

}  // namespace feedrelay
