// A gateway's record of the edges at which each subscription holds a claim. An edge honours a ticket without asking;
// this record finds afterwards the tickets that no failover or outage explains, and the holders above their limits.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "control/admission/protocol/admission_messages.h"
#include "core/base/ids.h"

namespace feedrelay {

// The subscribers of a failed edge appear in other edges' reports within this time.
inline constexpr Duration kFailoverTime = 3s;
// An edge repeats a request for at most one second.
inline constexpr Duration kGrantLifetime = 1200ms;

// An edge sends all of its claims on each new connection, and then every change. The record may lack claims, so a
// ticket is revoked only on evidence. It counts no claim at an edge that is down.
class ClaimLedger {
 public:
  struct Revocation {
    PeerId edge{};
    SubscriptionKey subscription;
    // If set, the ticket stays valid, and the claim may hold no more than this.
    std::optional<ClaimKind> max_kind;
    uint32_t generation = 0;  // Of that claim.
    bool exceeds_limit = false;
  };

  std::vector<Revocation> apply_notice(Instant now, PeerId edge, const ClaimNotice& notice);
  // The tickets that apply_notice has made void since the last call. Each notice adds at most one.
  std::vector<VoidTicket> take_void_tickets() { return std::exchange(void_tickets_, {}); }
  // `request` counts towards its holder's limit until the notice of its claim arrives.
  void add_grant(Instant now, PeerId edge, const BudgetRequest& request);
  // Keeps the first `failure_time` until mark_edge_up.
  void mark_edge_down(PeerId edge, Instant failure_time) { failure_times_.try_emplace(edge, failure_time); }
  void mark_edge_up(PeerId edge) { failure_times_.erase(edge); }

  // Whether `holder` may have another subscription. kCapacityUnconfirmed if that depends on joins in progress, or on an
  // edge that has just failed.
  Denial check_limit(Instant now, HolderKey holder, uint32_t max_subscriptions) const;
  // Set if `key` is running, or may return from an outage within `max_subscriptions`. It then needs no ticket.
  std::optional<WallTime> find_admission_time(Instant now, const SubscriptionKey& key,
                                              uint32_t max_subscriptions) const;
  // If `key` is unknown, it takes over the admission of an earlier connection of its receiver that holds no claim.
  void transfer_admission(Instant now, const SubscriptionKey& key);
  bool is_ticket_void(const SubscriptionKey& key) const;
  // One entry for each subscription that has lowered its primary claim within kFailoverTime, and has no other yet.
  std::vector<FeedKey> list_moving_feeds(Instant now) const;
  // Calls `visit` for each primary or waiting claim, at the edges that are up or have failed within kFailoverTime.
  void visit_shares(Instant now, const std::function<void(FeedKey feed, PeerId edge)>& visit) const;
  // The subscriptions of `holder` that hold a claim of any kind, each counted once.
  size_t count_subscriptions(HolderKey holder) const;

  // Revokes the subscriptions above the limit of `holder`: silent ones, then those that were replaced while they had
  // no edge, and then those whose claims are newest. It changes no state, so it repeats a revocation until the edge has
  // reported the end of the claim.
  std::vector<Revocation> audit_limit(Instant now, HolderKey holder) const;
  // Audits every limit, and repeats the demotions of primary claims. Constant time unless an audit is due.
  std::vector<Revocation> audit_subscriptions(Instant now);
  void expire_subscriptions(Instant now);

 private:
  struct HeldClaim {
    PeerId edge{};
    ClaimKind kind = ClaimKind::kPrimary;
    Instant notice_time;
    WallTime start_time;
    bool is_silent = false;
    uint32_t generation = 0;
  };
  enum class State : uint8_t {
    kActive,
    kEnded,        // It has given up its claims, and may be moving to another edge.
    kInterrupted,  // Its lease has expired, and it may return from an outage.
    kVoid,         // It needs a new admission.
  };
  struct Subscription {
    SubscriptionKey key;
    State state = State::kVoid;
    Instant notice_time;
    WallTime admission_time;
    std::optional<WallTime> void_admission_time;  // Of a VoidTicket that an edge has repeated.
    WallTime replacement_time;  // Of the holder's last admission at which this one did not count towards the limit.
    uint32_t max_subscriptions = 0;
    std::vector<HeldClaim> claims;                       // Oldest first.
    std::list<Subscription*>::iterator lapsed_position;  // In Holder::find_lapsed(state), if that is not null.

    bool is_void() const { return state == State::kVoid || admission_time <= void_admission_time; }
  };
  struct PendingGrant {
    PeerId edge{};
    uint64_t request_id = 0;
    Instant expiry;
  };
  struct Holder {
    std::map<SubscriptionKey, Subscription> subscriptions;
    std::list<Subscription*> ended;  // Oldest first.
    std::list<Subscription*> interrupted;
    std::vector<PendingGrant> grants;
    size_t active_count = 0;
    size_t peak_count = 0;  // The most subscriptions that it has had at one time.

    std::list<Subscription*>* find_lapsed(State state);
    // Returns another subscription that has become void, or null.
    const Subscription* set_state(Subscription& subscription, State state);
  };

  const Subscription* find_subscription(const SubscriptionKey& key) const;
  void update_claims(Instant now, PeerId edge, const ClaimNotice& notice, std::vector<HeldClaim>& claims,
                     std::vector<Revocation>& revocations) const;
  // The one with the highest generation, or null.
  const HeldClaim* find_current_primary(Instant now, const std::vector<HeldClaim>& claims) const;
  void demote_replaced_claims(Instant now, const Subscription& subscription,
                              std::vector<Revocation>& revocations) const;
  // True if the subscription is part of the load that an edge reports.
  bool has_share(Instant now, const Subscription& subscription) const;
  void mark_replaced_subscriptions(Instant now, Holder& holder, WallTime admission_time) const;
  // True if the edge of `claim` is up, or has failed less than `failure_grace` ago.
  bool is_held(Instant now, const HeldClaim& claim, Duration failure_grace = {}) const;
  bool counts_towards_limit(Instant now, const Subscription& subscription, Duration failure_grace = {}) const;
  size_t count_limited_subscriptions(Instant now, const Holder& holder, Duration failure_grace = {}) const;

  std::map<HolderKey, Holder> holders_;
  std::map<PeerId, Instant> failure_times_;
  std::map<SubscriptionKey, Instant> move_times_;
  std::vector<VoidTicket> void_tickets_;
  Instant scan_time_ = kLongAgo;
  Instant audit_time_ = kLongAgo;
};

}  // namespace feedrelay
