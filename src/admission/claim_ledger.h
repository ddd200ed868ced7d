// The coordinator's record of the edges at which each subscription holds a claim. An edge honours a ticket without
// asking; this record finds afterwards the tickets that no failover or outage explains.
#pragma once

#include <list>
#include <map>
#include <vector>

#include "admission/admission_messages.h"
#include "base/ids.h"

namespace feedrelay {

// The record is incomplete after a change of coordinator, so a ticket is revoked only on evidence, and never for a
// notice that merely renews a claim.
class ClaimLedger {
 public:
  struct Revocation {
    PeerId edge{};
    SubscriptionKey subscription;
  };

  // `reported_count` is the number of the holder's primary and repair claims in the edges' HolderReports.
  std::vector<Revocation> apply_notice(Instant now, PeerId edge, const ClaimNotice& notice, uint64_t reported_count);
  // The subscriptions of `holder` that hold a claim of any kind, each counted once.
  size_t count_subscriptions(HolderKey holder) const;
  void expire_subscriptions(Instant now);

 private:
  struct HeldClaim {
    PeerId edge{};
    ClaimKind kind = ClaimKind::kPrimary;
    Instant notice_time;
  };
  enum class State : uint8_t {
    kActive,
    kLapsed,  // It holds no claim, and may return from an outage.
    kVoid,    // It needs a new admission.
  };
  struct Subscription {
    State state = State::kVoid;
    Instant notice_time;
    std::vector<HeldClaim> claims;                       // Oldest first.
    std::list<Subscription*>::iterator lapsed_position;  // In Holder::lapsed, if the state is kLapsed.
  };
  struct Holder {
    std::map<SubscriptionKey, Subscription> subscriptions;
    std::list<Subscription*> lapsed;  // Oldest first.
    size_t active_count = 0;
    size_t peak_count = 0;  // The most subscriptions that the budget has granted it at one time.

    void set_state(Subscription& subscription, State state);
  };

  static void update_claims(Instant now, PeerId edge, const ClaimNotice& notice, std::vector<HeldClaim>& claims,
                            std::vector<Revocation>& revocations);

  std::map<HolderKey, Holder> holders_;
  Instant scan_time_ = kLongAgo;
};

}  // namespace feedrelay
