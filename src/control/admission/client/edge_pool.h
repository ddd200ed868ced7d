// A subscriber's connections to edges, the claim on each, and the edges that it may dial next.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "control/admission/protocol/admission_messages.h"
#include "control/admission/protocol/admission_service.h"
#include "transport/connection/retry_budget.h"

namespace feedrelay {

enum class DialStage : uint8_t { kProbing, kReachable, kHandshake };

struct EdgeSession {
  NodeContact contact;
  PeerId peer{};
  Instant dial_time;  // When `stage` began.
  DialStage stage = DialStage::kHandshake;
  bool is_connected = false;
  bool is_healthy = false;   // As the host said at the last review.
  bool is_pulled = false;    // It has an assignment.
  bool is_fallback = false;  // It has last served the subscription well, and stays connected.
  bool is_silent = false;    // Its claims time out. The edge may have restarted, so it may be dialled again.
  bool has_moved = false;    // `contact` has newer addresses than those that were dialled.

  ClaimKind kind = ClaimKind::kStandby;
  uint32_t sequence = 0;       // Changes with the contents of the claim.
  uint32_t sent_sequence = 0;  // Of the last claim that was sent.
  uint32_t generation = 0;     // 0 until a claim of this kind is sent.
  bool is_confirmed = false;
  bool has_seen_ticket = false;
  Instant send_time = kNever;
  Instant last_send_time = kLongAgo;
  Instant unanswered_since = kNever;
  uint32_t unanswered_count = 0;

  // From the last reply.
  Denial denial = Denial::kNone;
  bool prefers_move = false;
  bool is_saturated = false;
  bool has_gateway = false;
  bool has_alternatives = false;  // It has named other edges.

  bool is_reachable() const { return stage == DialStage::kReachable; }
  bool is_usable() const { return is_connected && is_healthy && !is_silent && denial == Denial::kNone; }
  bool is_preferred() const { return is_usable() && !prefers_move && unanswered_count <= 3; }
  // Makes the claim due at `now` if `new_kind` differs.
  void set_kind(Instant now, ClaimKind new_kind);
};

class EdgePool {
 public:
  EdgePool(std::string feed, uint64_t subscription_id, SubscriberHost& host);

  const std::string& get_feed() const { return feed_; }
  uint64_t get_subscription_id() const { return subscription_id_; }
  // True once an edge has accepted the subscription.
  // While it is throttled, a claim that has not changed is repeated rarely.
  void set_throttled(bool is_throttled) { is_throttled_ = is_throttled; }
  bool is_throttled() const { return is_throttled_; }
  bool is_accepted() const { return is_accepted_; }
  void mark_accepted() { is_accepted_ = true; }
  // Why the edge that last answered the primary claim does not serve it.
  Denial get_suspension() const { return suspension_; }
  // Since when every answer to the primary claim has been a denial, or kNever.
  Instant get_denial_time() const { return denial_time_; }
  // True while the region treats the subscription as a new one, because its ticket is revoked or has expired.
  bool needs_admission() const { return needs_admission_; }
  // Covers the claims and dials to `edge`, across its sessions. Valid until the next call.
  RetryBudget& get_retry_budget(Instant now, const std::string& edge);
  // The first one has the primary claim.
  std::vector<EdgeSession>& get_sessions() { return sessions_; }
  EdgeSession* find_session(PeerId peer);
  // Returns the first session from `first_index` on that satisfies `predicate`, or null.
  template <class Predicate>
  EdgeSession* find_session(size_t first_index, Predicate predicate) {
    for (size_t index = first_index; index < sessions_.size(); ++index) {
      if (std::invoke(predicate, sessions_[index])) return &sessions_[index];
    }
    return nullptr;
  }
  void move_to_front(EdgeSession& session);

  // Puts `edges` before the remembered candidates.
  void add_candidates(std::vector<NodeContact> edges) { insert_candidates(std::move(edges), Origin::kRecommended); }
  // The same for the edges of a placement. They are chosen for the feed, and come with tickets that spare both ends a
  // certificate handshake, so an edge's routine alternatives do not displace them.
  void add_placed_candidates(std::vector<NodeContact> edges) { insert_candidates(std::move(edges), Origin::kPlaced); }
  // With `includes_failed`, an edge whose last session failed counts too.
  bool has_candidate(Instant now, bool includes_failed) const;
  // Dials the best candidate, if there is one.
  void dial_candidate(Instant now, bool includes_failed, DialStage stage = DialStage::kHandshake);
  // Dials one of the edges that the last denial of the primary claim has named, if one has no session. Each denial
  // permits one dial. Invalidates references to sessions.
  void dial_vacancy(Instant now);
  // `session` is kReachable.
  void start_handshake(Instant now, EdgeSession& session);
  // The sessions that are not connected yet.
  size_t count_dials() const;
  // Ends them. Their edges count as failed, unless they are known to be up.
  void cancel_dials(Instant now);
  // Disconnects the session, unless the host has done so, and remembers its edge as a failed candidate.
  void close_session(Instant now, EdgeSession& session, bool is_disconnected = false);
  // Marks the sessions whose claims have timed out. They stay open, since their edges may only be slow, until a newer
  // connection to the same edge answers. Ends the dials of edges that have moved.
  void review_silence(Instant now);
  // Disconnects everything and forgets the candidates.
  void clear();
  // The edges that have a session or have just failed, as many as fit in a request.
  std::vector<std::string> list_tried_edges(Instant now) const;

  void add_peer(Instant now, EdgeSession& session);
  // Returns false if `reply` answers an outdated claim.
  bool apply_reply(Instant now, EdgeSession& session, ClaimReply reply, Random& random);
  // Sends the claims that are due, and returns when the next one is.
  Instant send_claims(Instant now, bool needs_alternatives);

  // What timeouts are based on. With time to spare it is not short, so that a stall causes few retransmissions.
  Duration get_round_trip() const;
  // Of the access link itself: a slow edge does not raise it.
  Duration get_min_round_trip() const { return std::min(min_round_trip_, round_trip_); }
  void set_round_trip(Duration round_trip) { round_trip_ = round_trip; }
  // After which an unanswered claim counts against its edge.
  Duration get_response_timeout() const;
  // True if a failover may spend delay to save the edges' CPU time.
  bool has_spare_time() const;
  // Reviews is_on_shared_host.
  void review_hosts(Instant now);
  // True if an edge has recently competed for the cores of its host. Its siblings probably share them. Each answer then
  // waits for a wake-up, and a handshake takes as much CPU time as seconds of a subscription.
  bool is_on_shared_host() const { return is_on_shared_host_; }

 private:
  enum class Origin : uint8_t { kPlaced, kRecommended, kRoutine };

  struct Candidate {
    NodeContact contact;
    Instant failure_time = kLongAgo;
    bool is_placed = false;
  };

  bool has_session(const std::string& name) const;
  void insert_candidates(std::vector<NodeContact> edges, Origin origin);
  void add_failed_candidate(Instant now, NodeContact contact);
  std::vector<Candidate>::const_iterator find_candidate(Instant now, bool includes_failed) const;
  void update_suspension(Instant now, const EdgeSession& session, const ClaimReply& reply);
  void send_claim(Instant now, EdgeSession& session, bool needs_alternatives);

  SubscriberHost& host_;
  const std::string feed_;
  const uint64_t subscription_id_;
  bool is_accepted_ = false;
  Denial suspension_ = Denial::kNone;
  Instant denial_time_ = kNever;
  bool is_throttled_ = false;
  bool is_on_shared_host_ = false;
  Instant shared_host_time_ = kLongAgo;
  bool needs_admission_ = false;
  std::map<std::string, RetryBudget> retry_budgets_;  // By edge. A missing one is full.
  Buffer ticket_;
  WallTime ticket_expiry_;
  Duration round_trip_{};
  Duration min_round_trip_ = Duration::max();
  std::vector<EdgeSession> sessions_;
  std::vector<Candidate> candidates_;  // Best first.
  std::vector<NodeContact> vacancies_;
  uint32_t last_generation_ = 0;
};

}  // namespace feedrelay
