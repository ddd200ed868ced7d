#include "archive/server/catch_up_tracker.h"

namespace feedrelay {
namespace {

constexpr Duration kUpdateInterval = 250ms;
// Enough to wait for the live path, and then to fetch a packet from a peer across an ocean.
constexpr Duration kMaxMissingTime = 5s;

}  // namespace

void CatchUpTracker::reset() {
  missing_.clear();
  update_time_ = kLongAgo;
  is_caught_up_ = false;
}

void CatchUpTracker::update(Instant now, const FeedPredicate& is_replica) {
  if (now < update_time_) return;
  update_time_ = now + kUpdateInterval;
  if (!missing_.empty()) {
    for (auto next = missing_.begin(); next != missing_.end();) {
      next->second = next->second.get_intersection(store_.get_missing(next->first));
      next = next->second.is_empty() ? missing_.erase(next) : std::next(next);
    }
    if (now - missing_time_ > kMaxMissingTime) {
      is_caught_up_ = false;
    } else if (missing_.empty()) {
      is_caught_up_ = true;
    }
    if (!missing_.empty()) return;
  }
  find_missing_packets(now, is_replica);
  is_caught_up_ |= missing_.empty();
}

void CatchUpTracker::find_missing_packets(Instant now, const FeedPredicate& is_replica) {
  missing_time_ = now;
  for (const StreamKey& stream : store_.list_streams({})) {
    RangeSet packets = store_.get_missing(stream);
    if (!packets.is_empty() && is_replica(stream.feed)) missing_[stream] = std::move(packets);
  }
}

}  // namespace feedrelay
