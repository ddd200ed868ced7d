// The edge selector of a subscriber. Every event updates the state and then runs reconcile(), which compares the state
// with the goal: before acceptance one claim at a time, afterwards a usable primary edge and a standby with room.
#include <spdlog/spdlog.h>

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
constexpr Duration kRoundTripAllowance = 5ms;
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
    if (EdgeSession* session = pool_.find_session(peer)) {
      pool_.close_session(now, *session, true);
      // Only the gateways' refusal is final, and a search whose edges answer its probes does not ask them.
      if (is_rejection(reason) && is_accepted()) ask_directory(now);
    }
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

  void mark_reachable(Instant now, PeerId edge) override {
    EdgeSession* session = pool_.find_session(edge);
    if (session == nullptr || session->stage != DialStage::kProbing) return;
    const Duration answer_timeout = get_retransmit_delay(pool_.get_round_trip(), 1);
    // A late answer suggests that a stall or a cut has ended, for the connected edges too.
    if (now - session->dial_time >= answer_timeout && find_session(0, is_reachable) == nullptr) {
      for (EdgeSession& other : pool_.get_sessions()) {
        if (other.unanswered_count == 0) continue;
        other.send_time = std::min(other.send_time, now + kResumeSpread / 2);
        if (has_spare_time()) pace_.postpone_handshake(now + pool_.get_min_round_trip() + kResumeSpread);
      }
    }
    session->stage = DialStage::kReachable;
    session->dial_time = now;
    reconcile(now);
  }

  void review_edges(Instant now) override { reconcile(now); }

 private:
  static bool is_reachable(const EdgeSession& session) { return session.stage == DialStage::kReachable; }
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
    spdlog::debug("the directory names {} edges", reply.edges.size());
    if (verdict.decision == Decision::kAccepted) {
      if (!is_accepted()) pool_.set_round_trip(directory_.get_round_trip());
      // The edge may just have returned. A new probe is faster than the next retransmission of an old one.
      EdgeSession* probe = find_session(0, [&](const EdgeSession& session) {
        return session.stage == DialStage::kProbing && is_dial_overdue(now, session) && !reply.edges.empty() &&
               session.contact.name == reply.edges.front().name;
      });
      if (probe != nullptr) pool_.close_session(now, *probe);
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
      edge_denial_ = denial;
      pool_.clear();
    } else if (denial != Denial::kNone) {
      // The reason holds for this edge only.
      edge_denial_ = Denial::kCapacityUnconfirmed;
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

  // True from a round trip before the edge of `session` counts as failed.
  bool is_about_to_fail(Instant now, const EdgeSession& session) {
    const Instant failure_time = session.is_confirmed ? host_.get_failure_time(now, session.peer) : kNever;
    if (failure_time == kNever) return false;
    const Instant warning_time = failure_time - pool_.get_min_round_trip() - kRoundTripAllowance;
    if (now < warning_time) schedule_wakeup(warning_time);
    return now >= warning_time;
  }

  void review_sessions(Instant now) {
    std::vector<EdgeSession>& sessions = pool_.get_sessions();
    const bool is_primary_overdue = is_accepted() && !sessions.empty() && is_about_to_fail(now, sessions[0]);
    const bool has_become_overdue = is_primary_overdue && overdue_since_ == kNever;
    overdue_since_ = is_primary_overdue ? std::min(overdue_since_, now) : kNever;
    bool has_primary_failed = false;
    for (EdgeSession& session : sessions) {
      const bool was_healthy = session.is_healthy;
      session.is_healthy = session.is_connected && host_.is_healthy(now, session.peer);
      if (session.is_healthy != was_healthy)
        spdlog::debug("{} is {}", session.contact.name, session.is_healthy ? "healthy" : "unhealthy");
      // The answer tells a failed edge from a working one that lacks the feed.
      if (was_healthy && !session.is_healthy) session.send_time = now;
      if (!was_healthy && session.is_healthy && session.unanswered_count > 0)
        session.send_time = std::min(session.send_time, now + kResumeSpread / 2);
      if (&session == sessions.data()) {
        has_primary_failed = was_healthy && !session.is_healthy;
      } else if (session.is_connected && !session.is_pulled && session.reply_time <= overdue_since_ &&
                 has_spare_time()) {
        // If the standby is silent too, both usually return together, and no subscriber has to fail over. It is asked
        // before the primary counts as failed, so that its answer delays no failover.
        if ((has_become_overdue || has_primary_failed) && session.unanswered_count == 0) session.send_time = now;
        if (has_primary_failed) {
          session.is_probed = true;
          session.probe_end_time = kNever;
          probe_time_ = now;
        }
      }
      session.is_probed &= !sessions[0].is_healthy && &session != sessions.data() && now < session.probe_end_time;
      if (session.is_probed) schedule_wakeup(session.probe_end_time);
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

  bool is_dial_overdue(Instant now, const EdgeSession& session) const {
    const Duration timeout =
        get_hedge_delay(pool_.get_round_trip()) * (session.stage == DialStage::kProbing ? 3 : 6) / 2;
    return !session.is_connected && now - session.dial_time >= timeout;
  }

  // Closes the oldest dial that has had time to succeed. Returns false if there is none.
  bool close_overdue_dial(Instant now) {
    EdgeSession* dial = find_session(0, [&](const EdgeSession& session) { return is_dial_overdue(now, session); });
    if (dial != nullptr) pool_.close_session(now, *dial);
    return dial != nullptr;
  }

  // Closes the oldest connection other than the first two sessions. Returns false if there is none.
  bool close_spare_connection(Instant now) {
    EdgeSession* session = find_session(2, &EdgeSession::is_connected);
    if (session != nullptr) pool_.close_session(now, *session);
    return session != nullptr;
  }

  // Dials a candidate, in place of the least useful session if there are too many.
  bool dial_edge(Instant now, bool includes_failed) {
    if (!pool_.has_candidate(now, includes_failed)) return false;
    while (pool_.get_sessions().size() >= kMaxSessions) {
      if (!close_overdue_dial(now) && !close_spare_connection(now)) return false;
    }
    pool_.dial_candidate(now, includes_failed);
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
      const std::string reason(edge_denial_ != Denial::kNone ? get_reason_name(edge_denial_) : silence);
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
      directory_.end_request(now);
      request_count_ = 0;
      request_time_ = kLongAgo;
      // The dials of a search that has ended would still cost their handshakes.
      if (pace_.end_search() && has_spare_time()) pool_.cancel_dials(now);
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
      if (!has_spare_time()) start_handshakes(now);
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
      // An edge that went silent while the primary still answered has a fault of its own, and gets no new timeout.
      const bool has_failed_first = session.unanswered_since < pool_.get_sessions()[0].reply_time;
      const Instant overdue_time =
          std::clamp(session.unanswered_since, has_failed_first ? kLongAgo : probe_time_, now) + get_response_timeout();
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

  // Continues the probes that have been answered. Returns false if one of them has to wait.
  bool start_handshakes(Instant now) {
    while (find_session(0, is_reachable) != nullptr) {
      if (now < pace_.get_handshake_time()) {
        schedule_wakeup(pace_.get_handshake_time());
        return false;
      }
      if (pool_.get_sessions().size() - pool_.count_dials() >= kMaxSessions) close_spare_connection(now);
      pool_.start_handshake(now, *find_session(0, is_reachable));
      pace_.record_handshake(now);
    }
    return true;
  }

  void search_primary(Instant now) {
    pace_.continue_search(now, has_spare_time(), pool_.get_round_trip());
    // handle_placement sets search_time_ when the directory has named new candidates.
    if (now >= std::exchange(search_time_, kNever) && pool_.has_candidate(now, false)) pace_.hasten_round(now);
    if (!start_handshakes(now)) return;
    if (now >= pace_.get_round_time()) probe_candidates(now);
    schedule_wakeup(pace_.get_round_time());
    if (now < pace_.get_directory_time()) return schedule_wakeup(pace_.get_directory_time());
    ask_directory(now);
  }

  void probe_candidates(Instant now) {
    for (int count = pace_.start_round(now); count > 0 && pool_.has_candidate(now, true); --count) {
      const bool has_untried_edge = pool_.has_candidate(now, false);
      const size_t max_dial_count = pace_.get_max_dial_count(now, has_untried_edge);
      // An edge that has failed is worth no more than the pending probe that it would replace.
      if (pool_.count_dials() >= max_dial_count && !has_untried_edge && !pace_.start_rotation(now, random_)) return;
      while (pool_.count_dials() >= max_dial_count) {
        if (!close_overdue_dial(now)) return;
      }
      pool_.dial_candidate(now, true, DialStage::kProbing);
    }
  }

  SubscriberHost& host_;
  const std::string feed_;
  Random random_;
  DirectoryClient directory_;
  EdgePool pool_;
  std::vector<PeerId> edges_;
  std::optional<Verdict> verdict_;
  Denial edge_denial_ = Denial::kNone;  // The last one before acceptance.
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
  Instant overdue_since_ = kNever;    // Since when the primary edge has been about to fail.
  SearchPace pace_;
};

}  // namespace

std::unique_ptr<EdgeSelector> create_edge_selector(const Environment& environment, std::vector<NodeContact> gateways,
                                                   std::string feed, SubscriberHost& host) {
  return std::make_unique<Selector>(environment, std::move(gateways), std::move(feed), host);
}

}  // namespace feedrelay
