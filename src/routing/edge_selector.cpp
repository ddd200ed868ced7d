// The edge selector of a subscriber. Every event updates the state and then runs reconcile(), which compares the state
// with the goal: before acceptance one claim at a time, afterwards a usable primary edge and a standby with room.
#include <algorithm>

#include "routing/directory_client.h"
#include "routing/edge_pool.h"
#include "routing/search_pace.h"

namespace feedrelay {
namespace {

// The subscriber reports a verdict of its own rather than break these limits (2 s and 30 s) when nodes are silent.
constexpr Duration kAnswerTimeout = 1500ms;
constexpr Duration kQueueTimeout = 25s;
constexpr size_t kMaxSessions = 4;
constexpr Duration kMaxHedgeDelay = 1s;
constexpr Duration kStandbyDelay = 400ms;
// With kAmpleDelay, the subscribers of a failed edge can take seconds to find new standbys. Only the first dial waits
// that long.
constexpr Duration kLongStandbyDelay = 1500ms;
constexpr int kAmpleRoundTripCount = 16;
constexpr Duration kSecondFailoverTime = 900ms;
constexpr Duration kMoveDelay = 50ms;
constexpr Duration kBlackoutSearchDelay = 5s;
constexpr int kMaxBackoffFactor = 10;

std::string get_rejection_reason(CloseReason reason) {
  if (reason == CloseReason::kExpired) return "certificate_expired";
  return reason == CloseReason::kRevoked ? "certificate_revoked" : "untrusted";
}

class Selector final : public EdgeSelector {
 public:
  Selector(const Environment& environment, std::vector<NodeContact> gateways, std::string feed, SubscriberHost& host)
      : host_(host),
        feed_(std::move(feed)),
        random_(environment.seed ^ hash_text("edge selector")),
        directory_(std::move(gateways), random_.draw_bits(), host),
        pool_(feed_, random_.draw_bits(), host) {}

  void add_peer(Instant now, PeerId peer, const Identity& /*identity*/) override {
    if (EdgeSession* session = pool_.find_session(peer)) pool_.add_peer(now, *session);
    directory_.add_peer(now, peer);
    reconcile(now);
  }

  void remove_peer(Instant now, PeerId peer, CloseReason reason) override {
    if (EdgeSession* session = pool_.find_session(peer)) pool_.close_session(now, *session, true);
    directory_.remove_peer(now, peer, reason);
    if (const std::optional<CloseReason> rejection = directory_.find_rejection(); rejection && !is_finished_) {
      report_verdict(now, {Decision::kRefused, get_rejection_reason(*rejection)});
    }
    reconcile(now);
  }

  void receive_message(Instant now, PeerId peer, Bytes message) override {
    if (EdgeSession* session = pool_.find_session(peer)) {
      std::optional<ClaimReply> reply = decode_message<ClaimReply>(message);
      if (!reply || !pool_.apply_reply(now, *session, std::move(*reply), random_)) return;
      handle_claim_reply(now, *session);
    } else if (std::optional<PlacementReply> reply = directory_.receive_reply(now, peer, message)) {
      handle_placement(now, std::move(*reply));
    }
    reconcile(now);
  }

  Instant poll(Instant now) override {
    if (now >= deadline_) reconcile(now);
    return deadline_;
  }

  std::span<const PeerId> get_edges() const override { return edges_; }

  void set_pulling(Instant now, PeerId edge, bool is_pulling) override {
    EdgeSession* session = pool_.find_session(edge);
    if (session == nullptr || session->is_pulled == is_pulling) return;
    session->is_pulled = is_pulling;
    // The claim must precede the pull. The rest waits for poll, since the caller may be iterating over get_edges().
    assign_claims(now);
    // The reason may be that the primary edge drains, and that its notice was lost.
    EdgeSession& primary = pool_.get_sessions()[0];
    if (is_pulling && session != &primary && primary.unanswered_count == 0) primary.send_time = now;
    pool_.send_claims(now, needs_alternatives_);
    deadline_ = now;
  }

  void review_edges(Instant now) override { reconcile(now); }

 private:
  bool is_accepted() const { return verdict_ && verdict_->decision == Decision::kAccepted; }
  bool has_spare_time() const {
    return host_.get_delay() >= std::max<Duration>(kAmpleDelay, kAmpleRoundTripCount * pool_.get_min_round_trip());
  }
  void schedule_wakeup(Instant time) { deadline_ = std::min(deadline_, time); }
  Duration get_response_timeout() const { return 2 * get_retransmit_delay(pool_.get_round_trip(), 1); }

  template <class Predicate>
  EdgeSession* find_session(size_t first_index, Predicate predicate) {
    std::vector<EdgeSession>& sessions = pool_.get_sessions();
    for (size_t index = first_index; index < sessions.size(); ++index) {
      if (std::invoke(predicate, sessions[index])) return &sessions[index];
    }
    return nullptr;
  }

  void report_verdict(Instant now, const Verdict& verdict) {
    if (verdict_ && verdict_->decision == verdict.decision && verdict_->reason == verdict.reason) return;
    const bool was_queued = verdict_ && verdict_->decision == Decision::kQueued;
    if (!was_queued || verdict.decision != Decision::kQueued) {
      verdict_deadline_ = verdict.decision == Decision::kQueued ? now + kQueueTimeout : kNever;
    }
    verdict_ = verdict;
    is_finished_ = verdict.is_final_refusal();
    host_.report_verdict(now, verdict);
  }

  void handle_placement(Instant now, PlacementReply reply) {
    const Verdict& verdict = reply.verdict;
    if (verdict.decision == Decision::kAccepted) {
      if (!is_accepted()) pool_.set_round_trip(directory_.get_round_trip());
      pool_.add_candidates(std::move(reply.edges));
      search_time_ = now;
    } else if (verdict.decision <= Decision::kRefused && (!is_accepted() || verdict.is_final_refusal())) {
      report_verdict(now, verdict);
    }
    const Duration delay = verdict.decision == Decision::kRefused && !is_accepted()
                               ? std::clamp<Duration>(verdict.retry_after.value_or(0s), 100ms, 60s)
                               : apply_backoff(100ms, request_count_, is_accepted() ? 1s : 2s);
    request_time_ = now + random_.draw_duration(delay, delay * 3 / 2);
  }

  void handle_claim_reply(Instant now, EdgeSession& session) {
    const Denial denial = session.denial;
    if (is_accepted()) {
      if (session.kind != ClaimKind::kMove) return;
      if (denial == Denial::kNone) return pool_.move_to_front(session);
      session.set_kind(now, ClaimKind::kStandby);
    } else if (session.kind == ClaimKind::kPrimary && denial == Denial::kNone) {
      pool_.move_to_front(session);
      report_verdict(now, {});
      search_time_ = kNever;
    } else if (is_regional(denial) || denial == Denial::kCpuSaturated) {
      // The room has gone since the directory answered, and handshakes with its other edges would only add to the load.
      // The directory queues or refuses this request.
      has_been_denied_ = true;
      pool_.clear();
    } else if (denial != Denial::kNone) {
      has_been_denied_ = true;
      pool_.close_session(now, session);
      search_time_ = now;
    }
  }

  void reconcile(Instant now) {
    deadline_ = kNever;
    edges_.clear();
    if (is_finished_) {
      directory_.close();
      return pool_.clear();
    }
    review_sessions(now);
    if (is_accepted()) {
      maintain_subscription(now);
    } else {
      pursue_admission(now);
    }
    schedule_wakeup(pool_.send_claims(now, needs_alternatives_));
    schedule_wakeup(directory_.poll(now));
  }

  void review_sessions(Instant now) {
    std::vector<EdgeSession>& sessions = pool_.get_sessions();
    bool has_primary_failed = false;
    for (EdgeSession& session : sessions) {
      const bool was_healthy = session.is_healthy;
      session.is_healthy = session.is_connected && host_.is_healthy(now, session.peer);
      // The answer tells a failed edge from a working one that lacks the feed.
      if (was_healthy && !session.is_healthy) session.send_time = now;
      if (&session == sessions.data()) {
        has_primary_failed = was_healthy && !session.is_healthy;
      } else if (has_primary_failed && session.is_connected && !session.is_pulled && has_spare_time()) {
        // If the standby is silent too, both usually return together, and no subscriber has to fail over.
        session.is_probed = true;
        session.send_time = probe_time_ = now;
      }
      session.is_probed &= !sessions[0].is_healthy && &session != sessions.data();
    }
    pool_.review_silence(now);
  }

  void ask_directory(Instant now) {
    if (directory_.has_request()) return;
    if (now < request_time_) return schedule_wakeup(request_time_);
    ++request_count_;
    directory_.start_request(now, {0, feed_, is_accepted(), pool_.list_tried_edges(now)},
                             is_accepted() && has_spare_time());
  }

  // Dials a candidate, in place of the least useful session if there are too many.
  bool dial_edge(Instant now, bool is_urgent) {
    if (!pool_.has_candidate(now, is_urgent)) return false;
    const auto has_too_many_dials = [&] { return is_urgent && pool_.count_dials() >= pace_.get_max_dial_count(); };
    const size_t max_session_count = is_urgent ? pace_.get_max_session_count() : kMaxSessions;
    while (has_too_many_dials() || pool_.get_sessions().size() >= max_session_count) {
      const Duration dial_timeout = 2 * get_hedge_delay(pool_.get_round_trip());
      EdgeSession* victim = find_session(1, [&](const EdgeSession& session) {
        return !session.is_connected && now - session.dial_time >= dial_timeout;
      });
      if (victim == nullptr && !has_too_many_dials()) victim = find_session(2, &EdgeSession::is_connected);
      if (victim == nullptr) return false;
      pool_.close_session(now, *victim);
    }
    pool_.dial_candidate(now, is_urgent);
    return true;
  }

  void pursue_admission(Instant now) {
    enforce_answer_limits(now);
    const auto is_claimed = [](const EdgeSession& session) { return session.kind == ClaimKind::kPrimary; };
    const auto is_spare = [&](const EdgeSession& session) { return session.is_connected && !is_claimed(session); };
    EdgeSession* claimed = find_session(0, is_claimed);
    // An edge may take a gateway timeout longer to answer than a round trip.
    const Instant overdue_time = claimed != nullptr ? claimed->unanswered_since + get_response_timeout() + 100ms : now;
    if (now < overdue_time) return schedule_wakeup(overdue_time);
    if (const EdgeSession* spare = find_session(0, is_spare)) {
      const PeerId peer = spare->peer;
      if (claimed != nullptr) pool_.close_session(now, *claimed);
      EdgeSession& session = *pool_.find_session(peer);
      session.set_kind(now, ClaimKind::kPrimary);
      session.unanswered_since = kNever;
      session.unanswered_count = 0;
      return;
    }
    if (now >= search_time_ || pool_.get_sessions().empty()) {
      // If handshakes are slow because many subscribers join, further ones make them slower.
      const auto session_count = static_cast<uint32_t>(pool_.get_sessions().size());
      search_time_ = now + apply_backoff(get_hedge_delay(pool_.get_round_trip()), session_count, kMaxHedgeDelay);
      if (!dial_edge(now, false)) ask_directory(now);
    }
    if (!pool_.get_sessions().empty()) schedule_wakeup(search_time_);
  }

  void enforce_answer_limits(Instant now) {
    if (!verdict_ && verdict_deadline_ == kNever) verdict_deadline_ = now + kAnswerTimeout;
    if (now >= verdict_deadline_) {
      const char* silence = pool_.get_sessions().empty() ? "gateway_unreachable" : "edge_unreachable";
      const std::string reason(has_been_denied_ ? get_reason_name(Denial::kCapacityUnconfirmed) : silence);
      report_verdict(
          now, verdict_ ? Verdict{Decision::kRefused, verdict_->reason, 1s} : Verdict{Decision::kQueued, reason, 1s});
    }
    schedule_wakeup(verdict_deadline_);
  }

  void maintain_subscription(Instant now) {
    choose_primary(now);
    assign_claims(now);
    std::vector<EdgeSession>& sessions = pool_.get_sessions();
    const bool has_primary = !sessions.empty() && sessions[0].is_usable() && !is_claim_overdue(now, sessions[0]);
    if (has_primary && sessions[0].is_confirmed) {
      directory_.close();
      request_count_ = 0;
      request_time_ = kLongAgo;
      // The dials of a search that has ended would still cost their handshakes.
      if (pace_.end_search()) pool_.cancel_dials(now);
    }
    const EdgeSession* standby = has_primary ? find_session(1, &EdgeSession::is_preferred) : nullptr;
    const bool has_lost_standby = !std::exchange(needs_alternatives_, standby == nullptr) && standby == nullptr;
    const bool lacks_candidates = has_primary && has_lost_standby && !pool_.has_candidate(now, false);
    if (lacks_candidates && sessions[0].unanswered_count == 0) sessions[0].send_time = now;
    if (standby != nullptr) {
      search_time_ = kNever;
      has_dialled_standby_ = false;
      if (sessions[0].is_confirmed && standby->is_confirmed) close_surplus_sessions(now, standby->peer);
    } else if (has_primary) {
      // Spreading the handshakes spares the edges, but a short delay leaves no time for that before a second failure.
      const Duration delay = std::clamp((host_.get_delay() - kSecondFailoverTime) / 4, kMoveDelay, kStandbyDelay);
      const bool is_moving = sessions[0].prefers_move;
      const bool can_wait = !is_moving && host_.get_delay() >= kAmpleDelay;
      search_standby(now, is_moving ? kMoveDelay : delay, kMaxBackoffFactor * (is_moving ? kMoveDelay : kStandbyDelay),
                     can_wait ? kLongStandbyDelay : 0ms);
      // With no other edge in sight, a pending dial finds the failed one as soon as it returns.
      const bool has_other_session = find_session(1, [](const EdgeSession& session) { return !session.is_silent; });
      if (!has_other_session && !pool_.has_candidate(now, false)) dial_edge(now, true);
    } else if (is_blackout_possible(now)) {
      search_standby(now, kBlackoutSearchDelay, 4 * kBlackoutSearchDelay);
    } else {
      search_primary(now);
    }
    for (const EdgeSession& session : sessions) {
      const bool is_listed = (session.denial == Denial::kNone && !session.is_probed) || &session == sessions.data();
      if (session.is_connected && is_listed) edges_.push_back(session.peer);
    }
  }

  // A standby is probed rarely, so its first claim shows sooner than its health that it has failed too.
  bool is_claim_overdue(Instant now, const EdgeSession& session) {
    if (session.is_confirmed) return false;
    const Instant overdue_time = std::min(session.unanswered_since, now) + get_response_timeout();
    if (now < overdue_time) schedule_wakeup(overdue_time);
    return now >= overdue_time;
  }

  // A replaced primary does not get its position back by recovering, so the subscription does not oscillate.
  void choose_primary(Instant now) {
    std::vector<EdgeSession>& sessions = pool_.get_sessions();
    if (sessions.empty()) return;
    EdgeSession* best = find_session(1, &EdgeSession::is_preferred);
    const bool has_confirmed_spare = best != nullptr && best->unanswered_count == 0 && best->is_confirmed;
    if (sessions[0].is_usable() && !(has_confirmed_spare && is_claim_overdue(now, sessions[0]))) {
      const bool is_moving =
          find_session(1, [](const EdgeSession& session) { return session.kind == ClaimKind::kMove; });
      if (sessions[0].prefers_move && best != nullptr && !is_moving) best->set_kind(now, ClaimKind::kMove);
      return;
    }
    if (best == nullptr) best = find_session(1, &EdgeSession::is_usable);
    if (best == nullptr && !sessions[0].is_connected) best = find_session(1, &EdgeSession::is_connected);
    if (best != nullptr) pool_.move_to_front(*best);
  }

  void assign_claims(Instant now) {
    if (!is_accepted()) return;
    std::vector<EdgeSession>& sessions = pool_.get_sessions();
    for (EdgeSession& session : sessions) {
      if (&session == sessions.data()) {
        session.set_kind(now, ClaimKind::kPrimary);
      } else if (session.kind != ClaimKind::kMove || !session.is_usable()) {
        // The subscriber leaves a draining edge for any other that serves it, so that takes a kMove claim.
        const ClaimKind pull_kind = sessions[0].is_draining ? ClaimKind::kMove : ClaimKind::kRepair;
        session.set_kind(now, session.is_pulled ? pull_kind : ClaimKind::kStandby);
      }
    }
  }

  void close_surplus_sessions(Instant now, PeerId standby) {
    const auto is_surplus = [standby](const EdgeSession& session) {
      return session.peer != standby && !session.is_pulled && session.kind != ClaimKind::kMove;
    };
    while (EdgeSession* session = find_session(1, is_surplus)) pool_.close_session(now, *session);
  }

  // If two edges answer, reach their gateways and still do not deliver, a third would not deliver either.
  bool is_blackout_possible(Instant now) {
    size_t count = 0;
    for (const EdgeSession& session : pool_.get_sessions()) {
      if (!session.is_connected || session.denial != Denial::kNone || !session.has_gateway) continue;
      const Instant overdue_time = std::clamp(session.unanswered_since, probe_time_, now) + get_response_timeout();
      if (now >= overdue_time) continue;
      ++count;
      if (session.unanswered_since != kNever || session.send_time <= now) schedule_wakeup(overdue_time);
    }
    return count >= 2;
  }

  // Needs no directory: the connected edges name the candidates. A positive `first_delay` replaces the delay and the
  // backoff of the first dial.
  void search_standby(Instant now, Duration delay, Duration max_delay, Duration first_delay = 0ms) {
    const bool is_first_dial = !has_dialled_standby_ && first_delay > 0ms;
    if (is_first_dial || now - last_search_time_ >= 4 * max_delay) search_count_ = 0;
    if (now >= search_time_) {
      search_time_ = kNever;
      if (dial_edge(now, false)) {
        last_search_time_ = now;
        ++search_count_;
        has_dialled_standby_ = true;
      }
    }
    delay = is_first_dial && search_count_ == 0 ? first_delay : apply_backoff(delay, search_count_, max_delay);
    if (search_count_ > 0) delay += get_hedge_delay(pool_.get_round_trip());
    if (search_time_ > now + 2 * delay) search_time_ = now + random_.draw_duration(delay / 2, 2 * delay);
    schedule_wakeup(search_time_);
  }

  void search_primary(Instant now) {
    // handle_placement sets search_time_ when the directory has named new candidates.
    if (now >= std::exchange(search_time_, kNever) && pool_.has_candidate(now, false)) pace_.hasten_round(now);
    for (int count = pace_.start_round(now, has_spare_time(), pool_.get_round_trip()); count > 0; --count)
      dial_edge(now, true);
    schedule_wakeup(pace_.get_round_time());
    if (now < pace_.get_directory_time()) return schedule_wakeup(pace_.get_directory_time());
    ask_directory(now);
  }

  SubscriberHost& host_;
  const std::string feed_;
  Random random_;
  DirectoryClient directory_;
  EdgePool pool_;
  std::vector<PeerId> edges_;
  std::optional<Verdict> verdict_;
  bool has_been_denied_ = false;  // By an edge, before acceptance.
  bool is_finished_ = false;
  bool needs_alternatives_ = false;
  Instant deadline_ = kLongAgo;
  Instant verdict_deadline_ = kNever;
  Instant request_time_ = kLongAgo;  // The directory is not asked again before this.
  uint32_t request_count_ = 0;
  Instant search_time_ = kNever;  // When to dial the next candidate.
  Instant last_search_time_ = kLongAgo;
  uint32_t search_count_ = 0;
  bool has_dialled_standby_ = false;  // Since the subscription last had a standby.
  Instant probe_time_ = kLongAgo;     // When the standby was last probed.
  SearchPace pace_;
};

}  // namespace

std::unique_ptr<EdgeSelector> create_edge_selector(const Environment& environment, std::vector<NodeContact> gateways,
                                                   std::string feed, SubscriberHost& host) {
  return std::make_unique<Selector>(environment, std::move(gateways), std::move(feed), host);
}

}  // namespace feedrelay
