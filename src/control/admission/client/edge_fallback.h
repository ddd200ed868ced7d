// Brings a subscriber back to the edge on which it was placed, since each edge that it moves to fetches its feed.
#pragma once

#include "control/admission/client/edge_pool.h"
#include "control/admission/client/wakeup.h"

namespace feedrelay {

// A policer or a slow receiver passes the short train that tests a spare edge, so only a move shows that the move does
// not help. By then it has opened the feed on another edge, at the cost of a copy from a gateway. A subscriber that has
// missed slots for a whole delay on edges that are up therefore returns to the edge that last served it well, and uses
// no other during a backoff that doubles each time.
//
// A move that has helped is undone too, once the fault has passed. Otherwise each brief fault would add copies for
// good, and their load would cause further faults.
class EdgeFallback {
 public:
  EdgeFallback(EdgePool& pool, const SubscriberHost& host, Wakeup& wakeup, Random& random)
      : pool_(pool), host_(host), wakeup_(wakeup), random_(random) {}

  // Sets EdgeSession::is_fallback. Returns true during a backoff; the fallback is then the pool's first session.
  bool update(Instant now);
  // The fallback, if the subscriber is served well by another edge and should move back as soon as that tests well.
  const EdgeSession* find_return_target(Instant now) const;

 private:
  bool can_serve(Instant now, const EdgeSession& session) const;
  void set_fallback(const EdgeSession& fallback);
  void review_fallback(Instant now, const EdgeSession& primary);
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
  Duration return_wait_{};  // For how long `primary_` must have been healthy before a return.
  uint32_t return_count_ = 0;
};

}  // namespace feedrelay
