// Ends a subscriber's search for a better edge when the fault is its own line or machine.
#pragma once

#include "admission/edge_pool.h"
#include "admission/wakeup.h"

namespace feedrelay {

// A policer or a slow receiver passes the short train that tests a spare edge, so only a move shows that the move does
// not help. By then it has opened the feed on another edge, at the cost of a copy from a gateway. A subscriber that has
// missed slots for a whole delay on edges that are up therefore returns to the edge that last served it well, and uses
// no other during a backoff that doubles each time.
class EdgeFallback {
 public:
  EdgeFallback(EdgePool& pool, const SubscriberHost& host, Wakeup& wakeup, Random& random)
      : pool_(pool), host_(host), wakeup_(wakeup), random_(random) {}

  // Sets EdgeSession::is_fallback. Returns true during a backoff; the fallback is then the pool's first session.
  bool update(Instant now);

 private:
  bool can_serve(Instant now, const EdgeSession& session) const;
  void set_fallback(const EdgeSession& fallback);
  void start_backoff(Instant now);
  void end_backoff();

  EdgePool& pool_;
  const SubscriberHost& host_;
  Wakeup& wakeup_;
  Random& random_;
  PeerId primary_{};
  Instant healthy_since_ = kNever;  // Of `primary_`.
  Instant first_miss_time_ = kNever;
  Instant last_miss_time_ = kLongAgo;
  Instant backoff_end_ = kLongAgo;
  uint32_t backoff_count_ = 0;
};

}  // namespace feedrelay
