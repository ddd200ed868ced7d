// Judges a subscriber's connected edges, and chooses the primary one and the claim on each.
#pragma once

#include "admission/edge_pool.h"
#include "admission/wakeup.h"

namespace feedrelay {

// A method whose result changes with time schedules `wakeup` for that time.
class EdgeFailover {
 public:
  EdgeFailover(EdgePool& pool, const SubscriberHost& host, Wakeup& wakeup)
      : pool_(pool), host_(host), wakeup_(wakeup) {}

  // Updates the health of each session, and makes the claims due whose answers a failover needs.
  void review_sessions(Instant now);
  // A replaced primary does not get its position back by recovering, so the subscription does not oscillate.
  void choose_primary(Instant now);
  void assign_claims(Instant now);
  // Keeps the primary, `standby`, and the sessions that are pulled from or moved to.
  void close_surplus_sessions(Instant now, PeerId standby);

  bool has_primary(Instant now);
  // If two edges answer, reach their gateways and still do not deliver, a third would not deliver either.
  bool is_blackout_possible(Instant now);

 private:
  bool is_about_to_fail(Instant now, const EdgeSession& session);
  Duration get_response_timeout(Instant now, const EdgeSession& session) const;
  bool is_claim_overdue(Instant now, const EdgeSession& session);

  EdgePool& pool_;
  const SubscriberHost& host_;
  Wakeup& wakeup_;
  Instant probe_time_ = kLongAgo;   // When the standby was last probed.
  Instant overdue_since_ = kNever;  // Since when the primary edge has been about to fail.
};

}  // namespace feedrelay
