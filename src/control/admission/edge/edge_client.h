// What an edge knows about one subscriber's connection.
#pragma once

#include <optional>

#include "control/admission/edge/load_shedder.h"
#include "control/admission/protocol/admission_messages.h"

namespace feedrelay {

struct EdgeClient {
  PeerId peer{};
  Identity identity;
  bool is_connected = true;  // Otherwise the edge has closed the connection, and keeps the claim for one lease.
  Claim claim;
  Instant claim_time;
  ClaimKind held_kind = ClaimKind::kStandby;    // Never kMove.
  uint32_t generation = 0;                      // Of what it holds.
  WallTime start_time;                          // When held_kind last ceased to be kStandby, on the region's clock.
  bool is_silent = false;                       // It has missed a renewal of what it holds.
  bool is_overflow = false;                     // It took the edge above kTargetFill.
  uint64_t request_id = 0;                      // Nonzero while a gateway decides.
  WallTime admitted_until;                      // The expiry of the newest ticket that was verified or issued.
  std::optional<WallTime> admission_time;       // From its first ticket.
  std::optional<LoadShedder::Key> service_key;  // While it holds a primary claim.
  Instant move_denial_time = kLongAgo;
  Instant next_verification_time = kLongAgo;
  Buffer verified_ticket;  // Until this edge issues one.
  Buffer issued_ticket;    // Until the subscriber has it.

  SubscriptionKey get_subscription_key() const {
    return {get_holder_key(identity), get_feed_key(claim.feed), claim.subscription_id};
  }
  // A client that has not been admitted is the newest of its priority.
  ServiceRank get_rank() const { return {-int64_t{identity.grant.priority}, admission_time.value_or(WallTime::max())}; }
};

}  // namespace feedrelay
