// The edge selector of a subscriber. Every event updates the state and then runs reconcile(), which compares the state
// with the goal: before acceptance one claim at a time, afterwards a usable primary edge and a standby with room.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/admission/client/directory_client.h"
#include "control/admission/client/edge_fallback.h"
#include "control/admission/client/edge_search.h"
#include "control/admission/client/search_pause.h"

namespace feedrelay {
namespace {

// The subscriber reports a verdict of its own rather than break these limits (2 s and 30 s) when nodes are silent.
constexpr Duration kAnswerTimeout = 1500ms;
constexpr Duration kQueueTimeout = 25s;
// Or four round trips, if that is longer.
constexpr Duration kEdgeSilenceTimeout = 1s;

class Selector final : public EdgeSelector {
 public:
  Selector(const Environment& environment, std::vector<NodeContact> gateways, std::string feed, SubscriberHost& host)
      : host_(host),
        random_(environment.seed ^ hash_text("edge selector")),
        directory_(std::move(gateways), random_.draw_bits(), host),
        pool_(std::move(feed), random_.draw_bits(), host) {}

  void add_peer(Instant now, PeerId peer, const Identity& /*identity*/) override {
    if (EdgeSession* session = pool_.find_session(peer)) {
      pool_.add_peer(now, *session);
      edge_silence_start_ = now;
    }
    directory_.add_peer(now, peer);
    reconcile(now);
  }

  void remove_peer(Instant now, PeerId peer, CloseReason reason) override {
    if (EdgeSession* session = pool_.find_session(peer)) {
      pool_.close_session(now, *session, true);
      // Only the gateways' refusal is final, and a search whose edges answer its probes does not ask them.
      if (is_rejection(reason) && pool_.is_accepted()) search_.ask_directory(now);
      has_edge_refused_ |= is_rejection(reason);
    }
    directory_.remove_peer(now, peer, reason);
    reconcile(now);
  }

  void receive_message(Instant now, PeerId peer, Bytes message) override {
    if (EdgeSession* session = pool_.find_session(peer)) {
      std::optional<ClaimReply> reply = decode_message<ClaimReply>(message);
      const bool is_replaced = reply && reply->is_replaced;
      if (!reply || !pool_.apply_reply(now, *session, std::move(*reply), random_)) return;
      edge_silence_start_ = now;
      if (session->is_saturated) pause_.record_overload(now, session->contact.name);
      handle_claim_reply(now, *session);
      if (is_replaced) complete_move();
    } else if (std::optional<PlacementReply> reply = directory_.receive_reply(now, peer, message)) {
      handle_placement(now, std::move(*reply));
    }
    reconcile(now);
  }

  Instant poll(Instant now) override {
    if (now >= wakeup_.deadline) reconcile(now);
    return wakeup_.deadline;
  }

  std::span<const PeerId> get_edges() const override { return edges_; }

  std::string_view get_suspension_reason() const override { return get_reason_name(suspension_); }

  bool is_paused() const override { return pool_.is_throttled(); }
  bool is_on_shared_host() const override { return pool_.is_on_shared_host(); }

  void set_sources(Instant now, std::optional<PeerId> current, std::span<const PeerId> pulled_edges) override {
    for (EdgeSession& session : pool_.get_sessions())
      session.is_pulled = std::ranges::count(pulled_edges, session.peer) > 0;
    EdgeSession* session = current && current != source_ ? pool_.find_session(*current) : nullptr;
    source_ = current;
    if (session != nullptr) pool_.move_to_front(*session);
    // The claim must precede the pull. The rest waits for poll, since the caller may be iterating over get_edges().
    assign_claims(now);
    pool_.send_claims(now, needs_alternatives_);
    wakeup_.deadline = now;
  }

  void mark_reachable(Instant now, PeerId peer) override {
    if (EdgeSession* session = pool_.find_session(peer)) {
      search_.mark_reachable(now, *session);
      edge_silence_start_ = now;
    }
    directory_.mark_reachable(now, peer);
    reconcile(now);
  }

  void mark_busy(Instant now, PeerId peer) override {
    if (!pool_.is_accepted()) edge_denial_ = Denial::kCpuSaturated;
    if (const EdgeSession* session = pool_.find_session(peer)) pause_.record_overload(now, session->contact.name);
    directory_.mark_busy(now);
    reconcile(now);
  }

  void review_edges(Instant now) override { reconcile(now); }

  void replace_gateways(Instant now, std::vector<NodeContact> gateways) override {
    directory_.replace_gateways(now, std::move(gateways));
    reconcile(now);
  }

 private:
  void report_verdict(Instant now, const Verdict& verdict) {
    if (verdict_ && verdict_->decision == verdict.decision && verdict_->reason == verdict.reason &&
        verdict_->is_final_refusal() == verdict.is_final_refusal())
      return;
    const bool was_queued = verdict_ && verdict_->decision == Decision::kQueued;
    if (!was_queued || verdict.decision != Decision::kQueued) {
      verdict_deadline_ = verdict.decision == Decision::kQueued ? now + kQueueTimeout : kNever;
    }
    verdict_ = verdict;
    is_finished_ = verdict.is_final_refusal();
    host_.report_verdict(now, verdict);
  }

  // Either a gateway or an edge may have missed an amendment.
  bool has_window_ended(const Verdict& verdict) {
    return verdict.reason == get_reason_name(Denial::kGrantNotStarted) && has_edge_refused_ &&
           !has_contradicting_edge();
  }

  bool has_contradicting_edge() {
    return pool_.find_session(0, [](const EdgeSession& session) {
      return session.is_confirmed && !session.is_silent && !is_outside_rights(session.denial);
    }) != nullptr;
  }

  void handle_placement(Instant now, PlacementReply reply) {
    const Verdict& verdict = reply.verdict;
    spdlog::debug("the directory names {} edges", reply.edges.size());
    if (verdict.reason == get_reason_name(Denial::kCpuSaturated)) directory_.mark_busy(now);
    if (verdict.decision == Decision::kAccepted) {
      if (!pool_.is_accepted()) pool_.set_round_trip(directory_.get_round_trip());
      edge_silence_start_ = std::min(edge_silence_start_, now);
      search_.add_candidates(now, std::move(reply.edges));
    } else if (verdict.decision <= Decision::kRefused && (!pool_.is_accepted() || has_window_ended(verdict))) {
      edge_silence_start_ = kNever;
      report_verdict(now, verdict);
    }
    search_.postpone_request(now, verdict);
  }

  void handle_claim_reply(Instant now, EdgeSession& session) {
    const Denial denial = session.denial;
    if (pool_.is_accepted()) {
      if (is_outside_rights(denial) && !has_edge_refused_) search_.ask_directory(now);
      has_edge_refused_ = is_outside_rights(denial);
      if (session.kind != ClaimKind::kMove) return;
      if (denial == Denial::kNone) return pool_.move_to_front(session);
      session.set_kind(now, ClaimKind::kStandby);
    } else if (session.kind == ClaimKind::kPrimary && denial == Denial::kNone) {
      pool_.move_to_front(session);
      pool_.mark_accepted();
      has_edge_refused_ = false;
      report_verdict(now, {});
      search_.end_search(now);
    } else if (is_regional(denial) || is_overload(denial)) {
      // The room has gone since the directory answered, and handshakes with its other edges would only add to the load.
      // The directory queues or refuses this request.
      edge_denial_ = denial;
      edge_silence_start_ = kNever;
      pool_.clear();
    } else if (denial != Denial::kNone) {
      // The reason holds for this edge only.
      edge_denial_ = Denial::kCapacityUnconfirmed;
      pool_.close_session(now, session);
      search_.add_candidates(now, {});
    }
  }

  // The primary edge has learnt that the move was granted, and serves the subscription no longer. The new edge's own
  // replies may all be lost on its full uplink.
  void complete_move() {
    const auto is_moving = [](const EdgeSession& session) { return session.kind == ClaimKind::kMove; };
    if (EdgeSession* target = pool_.find_session(1, is_moving)) pool_.move_to_front(*target);
  }

  void reconcile(Instant now) {
    wakeup_.deadline = kNever;
    edges_.clear();
    if (const auto refusal = directory_.find_refusal(now); refusal && !is_finished_ && is_conclusive(*refusal))
      report_verdict(now, {Decision::kRefused, refusal->reason});
    if (is_finished_) {
      directory_.close();
      return pool_.clear();
    }
    review_health(now);
    if (pool_.is_accepted()) {
      maintain_subscription(now);
      update_suspension(now);
    } else {
      pursue_admission(now);
    }
    wakeup_.schedule(pool_.send_claims(now, needs_alternatives_));
    wakeup_.schedule(directory_.poll(now));
  }

  // A final refusal ends the process for good, so no node that answers may contradict it. Edges have served a running
  // subscription, so their silence is no agreement unless every gateway refuses.
  bool is_conclusive(const DirectoryClient::Refusal& refusal) {
    if (!pool_.is_accepted()) return refusal.is_uncontradicted;
    return !has_contradicting_edge() && (refusal.is_unanimous || (refusal.is_uncontradicted && has_edge_refused_));
  }

  // A denial that the next edge does not repeat is part of an ordinary failover.
  void update_suspension(Instant now) {
    const Instant denial_time = pool_.get_denial_time();
    const Instant report_time = denial_time == kNever ? now : denial_time + host_.get_delay() / 4;
    if (now < report_time) return wakeup_.schedule(report_time);
    suspension_ = pool_.get_suspension();
  }

  void pursue_admission(Instant now) {
    enforce_answer_limits(now);
    const auto is_claimed = [](const EdgeSession& session) { return session.kind == ClaimKind::kPrimary; };
    const auto is_spare = [&](const EdgeSession& session) { return session.is_connected && !is_claimed(session); };
    EdgeSession* claimed = pool_.find_session(0, is_claimed);
    // An edge may take a gateway timeout longer to answer than a round trip.
    const Instant overdue_time =
        claimed != nullptr ? claimed->unanswered_since + pool_.get_response_timeout() + 100ms : now;
    if (now < overdue_time) return wakeup_.schedule(overdue_time);
    if (const EdgeSession* spare = pool_.find_session(0, is_spare)) {
      const PeerId peer = spare->peer;
      if (claimed != nullptr) pool_.close_session(now, *claimed);
      EdgeSession& session = *pool_.find_session(peer);
      session.set_kind(now, ClaimKind::kPrimary);
      session.unanswered_since = kNever;
      session.unanswered_count = 0;
      return;
    }
    search_.search_first_edge(now);
  }

  // Why a request is overdue, if the nodes that it waits for are silent. Otherwise empty.
  std::string describe_silence(Instant now) {
    const bool has_edges = !pool_.get_sessions().empty();
    const Instant start = has_edges ? edge_silence_start_ : directory_.get_silence_start();
    if (start == kNever) return {};
    const Instant deadline =
        start + (has_edges ? std::max(kEdgeSilenceTimeout, 4 * directory_.get_round_trip()) : kAnswerTimeout);
    if (now < deadline) {
      wakeup_.schedule(deadline);
      return {};
    }
    if (has_edges) return "edge_unreachable";
    const std::optional<DirectoryClient::Refusal> refusal = directory_.find_refusal(now);
    if (refusal) return refusal->reason;
    return std::string(directory_.has_met_busy_node(now) ? get_reason_name(Denial::kCpuSaturated)
                                                         : "gateway_unreachable");
  }

  // Why a request has no verdict, although nodes answer.
  std::string describe_progress(Instant now) const {
    if (edge_denial_ != Denial::kNone) return std::string(get_reason_name(edge_denial_));
    const std::optional<DirectoryClient::Refusal> refusal = directory_.find_refusal(now);
    return refusal ? refusal->reason : std::string(get_reason_name(Denial::kCapacityUnconfirmed));
  }

  void enforce_answer_limits(Instant now) {
    if (!verdict_ && verdict_deadline_ == kNever) verdict_deadline_ = now + kAnswerTimeout;
    const std::string silence = describe_silence(now);
    if (now >= verdict_deadline_ && !verdict_) {
      report_verdict(now, {Decision::kQueued, silence.empty() ? describe_progress(now) : silence, 1s});
    } else if (verdict_ && (now >= verdict_deadline_ || !silence.empty())) {
      const Decision decision = now >= verdict_deadline_ ? Decision::kRefused : verdict_->decision;
      report_verdict(now, {decision, silence.empty() ? verdict_->reason : silence, 1s});
    }
    wakeup_.schedule(verdict_deadline_);
  }

  // A claim tells a restarted edge from one that lacks the feed, and renews a lease that an outage has ended. The
  // stall of a shared host changes the health of all links at once, so there the regular renewals do that.
  void review_health(Instant now) {
    for (EdgeSession& session : pool_.get_sessions()) {
      const bool is_healthy = session.is_connected && host_.is_healthy(now, session.peer);
      const bool has_changed = std::exchange(session.is_healthy, is_healthy) != is_healthy;
      if (has_changed && session.is_connected && !pool_.is_on_shared_host()) session.send_time = now;
    }
    pool_.review_silence(now);
    pool_.review_hosts(now);
  }

  void assign_claims(Instant now) {
    std::vector<EdgeSession>& sessions = pool_.get_sessions();
    for (EdgeSession& session : sessions) {
      if (&session == sessions.data()) {
        session.set_kind(now, ClaimKind::kPrimary);
      } else if (session.kind != ClaimKind::kMove || !session.is_usable()) {
        session.set_kind(now, session.is_pulled ? ClaimKind::kRepair : ClaimKind::kStandby);
      }
    }
  }

  // Every edge would repeat the denial of a subscription that needs a new admission, so it waits at this one.
  bool is_primary_refused() {
    const std::vector<EdgeSession>& sessions = pool_.get_sessions();
    if (sessions.empty() || !sessions[0].is_connected) return true;
    // No admission follows the end of a window, which the other edges and the gateways have to confirm.
    if (is_outside_rights(sessions[0].denial)) return true;
    return sessions[0].denial != Denial::kNone && !(is_regional(sessions[0].denial) && pool_.needs_admission());
  }

  // The range scheduler leaves an edge that fails to deliver. This leaves one that refuses or asks for a move.
  void follow_replies(Instant now) {
    std::vector<EdgeSession>& sessions = pool_.get_sessions();
    EdgeSession* best = pool_.find_session(1, &EdgeSession::is_preferred);
    const bool is_suspended = pool_.get_suspension() != Denial::kNone;
    if (sessions.empty()) return;
    if (is_primary_refused() || (is_suspended && sessions[0].is_silent)) {
      if (best == nullptr) best = pool_.find_session(1, &EdgeSession::is_usable);
      const auto is_answering = [&](const EdgeSession& session) {
        return session.is_confirmed && !session.is_silent && !host_.is_down(now, session.peer);
      };
      // A suspended subscriber pulls nothing, so an edge cannot disprove an earlier failure to deliver.
      const auto has_accepted = [&](const EdgeSession& session) {
        return is_answering(session) && session.denial == Denial::kNone;
      };
      if (best == nullptr && suspension_ != Denial::kNone) best = pool_.find_session(1, has_accepted);
      // A full edge still renews the ticket, and names the edges that get room.
      if (best == nullptr && is_suspended && (!sessions[0].is_connected || sessions[0].is_silent))
        best = pool_.find_session(1, is_answering);
      if (best != nullptr) pool_.move_to_front(*best);
    } else if (sessions[0].prefers_move && best != nullptr &&
               std::ranges::count(sessions, ClaimKind::kMove, &EdgeSession::kind) == 0) {
      best->set_kind(now, ClaimKind::kMove);
    }
  }

  // True if a search has found no room. The primary edge names the edges that get some, and only those are dialled.
  bool awaits_vacancy(Instant now) {
    const std::vector<EdgeSession>& sessions = pool_.get_sessions();
    return now - pool_.get_denial_time() >= host_.get_delay() && !sessions.empty() && sessions[0].is_confirmed &&
           sessions[0].denial == Denial::kEdgeFull && sessions[0].has_gateway && !sessions[0].is_silent;
  }

  void list_edges() {
    const std::vector<EdgeSession>& sessions = pool_.get_sessions();
    for (const EdgeSession& session : sessions) {
      if (session.is_connected && (session.denial == Denial::kNone || &session == sessions.data()))
        edges_.push_back(session.peer);
    }
  }

  // Keeps the primary edge and the best standby.
  void pause_search(Instant now) {
    search_.end_search(now);
    pool_.cancel_dials(now);
    std::vector<EdgeSession>& sessions = pool_.get_sessions();
    EdgeSession* standby = pool_.find_session(
        1, [](const EdgeSession& session) { return session.kind == ClaimKind::kMove || session.is_preferred(); });
    if (standby != nullptr) std::swap(sessions[1], *standby);
    while (sessions.size() > 2) pool_.close_session(now, sessions.back());
    wakeup_.schedule(now + host_.get_delay() / 10);
  }

  bool has_link_fault(Instant now, const EdgeSession& session) const {
    return !session.is_healthy && !host_.is_overloaded(now, session.peer);
  }

  // During a shortage of the gateways, an edge that does not report it and delivers nothing hears none of them. Nor
  // does that shortage explain a failing link. The standby cannot prove its supply then, but a paused subscriber pulls
  // from its first edge.
  void leave_faulty_edge(Instant now) {
    std::vector<EdgeSession>& sessions = pool_.get_sessions();
    if (sessions.size() < 2 || !search_.is_short_of_time(now) || !sessions[1].is_usable() ||
        !host_.reports_gateway_shortage(sessions[1].peer))
      return;
    if (host_.reports_gateway_shortage(sessions[0].peer) && !has_link_fault(now, sessions[0])) return;
    pool_.move_to_front(sessions[1]);
    assign_claims(now);
  }

  // An edge that is about to replace the primary one is no standby.
  bool has_standby(Instant now) {
    const std::vector<EdgeSession>& sessions = pool_.get_sessions();
    if (!host_.is_down(now, sessions[0].peer)) return pool_.find_session(1, &EdgeSession::is_preferred) != nullptr;
    return std::ranges::count_if(sessions, [&](const EdgeSession& session) {
             return session.is_preferred() && !host_.is_down(now, session.peer);
           }) >= 2;
  }

  SearchPause::Status review_overloads(Instant now) {
    const std::vector<EdgeSession>& sessions = pool_.get_sessions();
    const bool has_edge =
        std::ranges::any_of(sessions, [&](const EdgeSession& session) { return !host_.is_down(now, session.peer); });
    for (const EdgeSession& session : sessions) {
      // The link to a crashed edge keeps its last condition until it times out, which takes a standby seconds.
      if (host_.is_overloaded(now, session.peer))
        pause_.record_overload(host_.get_heard_time(session.peer), session.contact.name);
    }
    const bool is_welcome = !lacks_primary_ && !sessions[0].prefers_move;
    const bool is_kept = is_welcome && host_.is_overloaded(now, sessions[0].peer);
    const bool is_primary_up = !lacks_primary_ && !host_.is_down(now, sessions[0].peer);
    SearchPause::Status status{.delay = host_.get_delay(),
                               .margin = host_.get_margin(now),
                               .has_edge = has_edge,
                               .is_kept = is_kept,
                               .is_served = is_welcome && !is_kept && is_primary_up && !sessions[0].is_saturated,
                               .lacks_room = is_primary_up && pool_.get_suspension() == Denial::kCpuSaturated &&
                                             !sessions[0].has_alternatives};
    for (const EdgeSession& session : sessions) {
      if (host_.is_down(now, session.peer) || session.denial != Denial::kNone || has_link_fault(now, session)) continue;
      (host_.reports_gateway_shortage(session.peer) ? status.has_starved_edge : status.has_supplied_edge) = true;
    }
    return status;
  }

  void maintain_subscription(Instant now) {
    std::vector<EdgeSession>& sessions = pool_.get_sessions();
    // The next edge may refuse too, so the search goes on until one has accepted.
    lacks_primary_ = is_primary_refused() || (lacks_primary_ && !sessions[0].is_confirmed);
    follow_replies(now);
    const bool is_backing_off = fallback_.update(now);
    assign_claims(now);
    const SearchPause::Status status = review_overloads(now);
    const bool is_paused = !is_backing_off && pause_.update(now, status, random_);
    // On a shared host, searches are cheap and every edge is overloaded after a stall. A pause would only hide a crash.
    pool_.set_throttled(is_paused && !(pool_.is_on_shared_host() && status.margin > 0s));
    // Between two pauses for late gateways, the standby is enough to leave a faulty primary edge.
    const bool tries_only_standby =
        !is_backing_off && status.has_starved_edge && !status.has_supplied_edge && has_standby(now);
    if (pool_.is_throttled() || tries_only_standby) {
      pause_search(now);
      leave_faulty_edge(now);
      return list_edges();
    }
    if (is_backing_off) {
      search_.end_search(now);
      return edges_.push_back(sessions[0].peer);
    }
    // A search tries the remembered edges, which may all serve higher ranks.
    if (now - pool_.get_denial_time() >= pool_.get_response_timeout()) pool_.dial_vacancy(now);
    if (awaits_vacancy(now)) {
      search_.end_search(now);
      return edges_.push_back(sessions[0].peer);
    }
    const bool has_usable_edge = std::ranges::any_of(sessions, &EdgeSession::is_usable);
    const bool is_served = !lacks_primary_ && (!sessions[0].is_silent || has_usable_edge);
    const EdgeSession* standby = pool_.find_session(1, &EdgeSession::is_preferred);
    const bool has_lost_standby = !std::exchange(needs_alternatives_, standby == nullptr) && standby == nullptr;
    if (has_lost_standby && has_usable_edge && !pool_.has_candidate(now, false) && sessions[0].unanswered_count == 0)
      sessions[0].send_time = now;
    // A saturated source delivers too little as well. It sheds load itself, and handshakes would add to the overload,
    // so a search is the last resort.
    const bool awaits_shedding = is_served && sessions[0].is_saturated && sessions[0].unanswered_count < 2 &&
                                 host_.get_margin(now) > host_.get_delay() / 4;
    search_.set_region_busy(pause_.is_region_busy(now) && host_.get_delay() >= kAmpleDelay);
    const bool needs_source = !is_served || (host_.needs_candidates() && !awaits_shedding);
    need_start_ = needs_source ? std::min(need_start_, now) : kNever;
    // The margin of a feed that is off the air does not shrink.
    const bool may_wait =
        needs_source && !lacks_primary_ && now >= search_end_ && now - need_start_ < host_.get_delay() / 4;
    const bool lacks_source = needs_source && !(may_wait && search_.defers_source_search(now));
    if (lacks_source) search_end_ = now + host_.get_delay();
    // Edges that had to be replaced have spent the margin for another search, so this one goes on to find a standby.
    if (lacks_source || (now < search_end_ && !has_standby(now) && !pool_.is_on_shared_host() &&
                         (search_.has_recent_attempt(now) || search_.is_short_of_time(now)))) {
      search_.search_source(now);
    } else if (standby == nullptr) {
      search_.search_standby(now);
    } else {
      search_.end_search(now);
      const auto is_surplus = [peer = standby->peer](const EdgeSession& session) {
        return session.peer != peer && !session.is_pulled && !session.is_fallback && session.kind != ClaimKind::kMove;
      };
      // The edges that a search has found stay until they have been tested.
      if (now < search_end_) wakeup_.schedule(search_end_);
      const bool is_settled =
          now >= search_end_ && sessions[0].is_usable() && sessions[0].is_confirmed && standby->is_confirmed;
      while (EdgeSession* session = is_settled ? pool_.find_session(1, is_surplus) : nullptr)
        pool_.close_session(now, *session);
    }
    list_edges();
    if (const EdgeSession* target = fallback_.find_return_target(now)) {
      const auto position = std::ranges::find(edges_, target->peer);
      std::rotate(edges_.begin(), position, position + 1);
    }
  }

  SubscriberHost& host_;
  Random random_;
  DirectoryClient directory_;
  EdgePool pool_;
  Wakeup wakeup_;
  EdgeSearch search_{pool_, directory_, host_, wakeup_, random_};
  EdgeFallback fallback_{pool_, host_, wakeup_, random_};
  SearchPause pause_;
  std::vector<PeerId> edges_;
  std::optional<PeerId> source_;
  Instant search_end_ = kLongAgo;
  Instant need_start_ = kNever;  // Since when no connected edge can deliver.
  std::optional<Verdict> verdict_;
  Denial edge_denial_ = Denial::kNone;  // The last one before acceptance.
  Denial suspension_ = Denial::kNone;
  Instant edge_silence_start_ = kNever;  // Before acceptance: since when the placement's edges have not answered.
  bool has_edge_refused_ = false;        // Finally, and no edge has answered otherwise since.
  bool is_finished_ = false;
  bool lacks_primary_ = false;
  bool needs_alternatives_ = false;
  Instant verdict_deadline_ = kNever;
};

}  // namespace

std::unique_ptr<EdgeSelector> create_edge_selector(const Environment& environment, std::vector<NodeContact> gateways,
                                                   std::string feed, SubscriberHost& host) {
  return std::make_unique<Selector>(environment, std::move(gateways), std::move(feed), host);
}

}  // namespace feedrelay
