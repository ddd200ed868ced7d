#include "control/admission/client/edge_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/admission/client/directory_client.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxCandidates = 8;
// The primary edge, and all that one VacancyReport names.
constexpr size_t kMaxWaitingSessions = 7;
constexpr size_t kMaxExcludedNameBytes = 600;
constexpr Duration kMinRedialInterval = 250ms;
// Directories list a failed edge until its reports time out.
constexpr Duration kFailureMemory = 2 * (kEdgeReportInterval + kEdgeReportTimeout);
constexpr Duration kRenewalInterval = 2s;
// With kSilenceTimeout, short enough to be connected again 2 s after a standby edge restarts.
constexpr Duration kStandbyRenewalInterval = 1s;
// With kAmpleDelay the link's probes show a restart soon enough, and a failover asks the standby first.
constexpr Duration kAmpleStandbyRenewalInterval = 5s;
constexpr Duration kSilenceTimeout = 600ms;
constexpr Duration kMinAmpleRoundTrip = 70ms;
// Includes the sleep of an edge between two wake-ups, and its wait for a core.
constexpr Duration kMinSharedHostRoundTrip = 130ms;
constexpr Duration kSharedHostMemory = 30s;
constexpr int kAmpleRoundTripCount = 16;
constexpr Duration kMaxAmpleRetransmitDelay = 500ms;
constexpr uint32_t kMinUnansweredClaims = 4;
// While the edge denies the claim or suggests others, each reply brings current alternatives.
constexpr Duration kUnwelcomeRenewalInterval = 300ms;
// An edge announces a suspension and its end by itself.
constexpr Duration kThrottledClaimInterval = 1500ms;

// A full edge denies the repair claims by which a subscriber would try it, and orders only primary claims by rank.
bool is_full_edge_with_gateway(const EdgeSession& session) {
  return session.is_connected && !session.is_silent && session.has_gateway &&
         (session.prefers_move || session.denial == Denial::kEdgeFull);
}

}  // namespace

void EdgeSession::set_kind(Instant now, ClaimKind new_kind) {
  if (kind == new_kind) return;
  kind = new_kind;
  ++sequence;
  generation = 0;
  is_confirmed = false;
  send_time = now;
}

EdgePool::EdgePool(std::string feed, uint64_t subscription_id, SubscriberHost& host)
    : host_(host), feed_(std::move(feed)), subscription_id_(subscription_id) {}

EdgeSession* EdgePool::find_session(PeerId peer) {
  const auto session = std::ranges::find(sessions_, peer, &EdgeSession::peer);
  return session != sessions_.end() ? &*session : nullptr;
}

bool EdgePool::has_session(const std::string& name) const {
  return std::ranges::any_of(
      sessions_, [&](const EdgeSession& session) { return session.contact.name == name && !session.is_silent; });
}

RetryBudget& EdgePool::get_retry_budget(Instant now, const std::string& edge) {
  std::erase_if(retry_budgets_, [&](const auto& entry) { return entry.second.is_full(now) && entry.first != edge; });
  return retry_budgets_[edge];
}

void EdgePool::move_to_front(EdgeSession& session) { std::rotate(sessions_.data(), &session, &session + 1); }

void EdgePool::insert_candidates(std::vector<NodeContact> edges, Origin origin) {
  for (auto edge = edges.rbegin(); edge != edges.rend(); ++edge) {
    if (edge->addresses.empty() || edge->addresses.size() > kMaxPaths) continue;
    for (EdgeSession& session : sessions_) {
      const bool is_answering = session.is_connected && !session.is_silent;
      if (is_answering || session.contact.name != edge->name || session.contact.addresses == edge->addresses) continue;
      session.contact = *edge;
      session.has_moved = true;
    }
    if (has_session(edge->name)) continue;
    const auto is_same = [&](const Candidate& candidate) { return candidate.contact.name == edge->name; };
    const auto previous = std::ranges::find_if(candidates_, is_same);
    const bool was_placed = previous != candidates_.end() && previous->is_placed;
    if (was_placed && origin == Origin::kRoutine) {
      previous->contact = std::move(*edge);
      continue;
    }
    std::erase_if(candidates_, is_same);
    const auto position =
        origin == Origin::kRoutine ? std::ranges::find(candidates_, false, &Candidate::is_placed) : candidates_.begin();
    candidates_.insert(position, {.contact = std::move(*edge), .is_placed = was_placed || origin == Origin::kPlaced});
    if (candidates_.size() > kMaxCandidates) candidates_.pop_back();
  }
}

void EdgePool::add_failed_candidate(Instant now, NodeContact contact) {
  std::erase_if(candidates_, [&](const Candidate& candidate) { return candidate.contact.name == contact.name; });
  if (candidates_.size() == kMaxCandidates) candidates_.pop_back();
  candidates_.push_back({std::move(contact), now});
}

std::vector<EdgePool::Candidate>::const_iterator EdgePool::find_candidate(Instant now, bool includes_failed) const {
  return std::ranges::find_if(candidates_, [&](const Candidate& entry) {
    const bool is_due =
        includes_failed ? now - entry.failure_time >= kMinRedialInterval : entry.failure_time == kLongAgo;
    const auto budget = retry_budgets_.find(entry.contact.name);
    return is_due && !has_session(entry.contact.name) &&
           (budget == retry_budgets_.end() || now >= budget->second.get_ready_time());
  });
}

bool EdgePool::has_candidate(Instant now, bool includes_failed) const {
  return find_candidate(now, includes_failed) != candidates_.end();
}

void EdgePool::dial_candidate(Instant now, bool includes_failed, DialStage stage) {
  const auto candidate = find_candidate(now, includes_failed);
  if (candidate == candidates_.end()) return;
  const NodeContact& contact = candidate->contact;
  const bool is_probe = stage == DialStage::kProbing;
  spdlog::debug("{} {}", is_probe ? "probing" : "dialling", contact.name);
  get_retry_budget(now, contact.name).spend(now, host_.get_delay(), is_probe ? 1 : RetryBudget::kHandshakeCost);
  sessions_.push_back(
      {contact, is_probe ? host_.probe_edge(now, contact) : host_.connect(now, contact, Role::kEdge), now, stage});
  candidates_.erase(candidate);
}

void EdgePool::dial_vacancy(Instant now) {
  const std::vector<NodeContact> vacancies = std::exchange(vacancies_, {});
  const auto is_vacancy = [&](const std::string& name) {
    return std::ranges::count(vacancies, name, &NodeContact::name) > 0;
  };
  // The denial has put them before all other candidates.
  const auto candidate = find_candidate(now, false);
  if (candidate == candidates_.end() || !is_vacancy(candidate->contact.name)) return;
  if (sessions_.size() >= kMaxWaitingSessions) {
    EdgeSession* surplus = find_session(
        1, [&](const EdgeSession& session) { return session.is_silent || !is_vacancy(session.contact.name); });
    if (surplus == nullptr) return;
    close_session(now, *surplus);
  }
  dial_candidate(now, false);
}

void EdgePool::start_handshake(Instant now, EdgeSession& session) {
  spdlog::debug("dialling {}", session.contact.name);
  session.stage = DialStage::kHandshake;
  session.dial_time = now;
  get_retry_budget(now, session.contact.name).spend(now, host_.get_delay(), RetryBudget::kHandshakeCost);
  host_.start_handshake(now, session.peer);
}

size_t EdgePool::count_dials() const {
  return static_cast<size_t>(std::ranges::count(sessions_, false, &EdgeSession::is_connected));
}

void EdgePool::cancel_dials(Instant now) {
  for (size_t index = sessions_.size(); index-- > 0;) {
    EdgeSession& session = sessions_[index];
    if (session.is_connected) continue;
    std::vector<NodeContact> live_edges;
    if (session.stage == DialStage::kReachable) live_edges.push_back(session.contact);
    close_session(now, session);
    add_candidates(std::move(live_edges));
  }
}

void EdgePool::close_session(Instant now, EdgeSession& session, bool is_disconnected) {
  spdlog::debug("closing the session with {}", session.contact.name);
  if (!is_disconnected) host_.disconnect(session.peer);
  // The interval counts from the dial, so that an edge is probed without a break while its dials time out.
  add_failed_candidate(std::max(session.dial_time, now - kMinRedialInterval), std::move(session.contact));
  sessions_.erase(sessions_.begin() + (&session - sessions_.data()));
}

void EdgePool::review_silence(Instant now) {
  for (EdgeSession& session : sessions_) {
    if (session.is_silent || session.unanswered_count < kMinUnansweredClaims) continue;
    session.is_silent = now - session.unanswered_since >= kSilenceTimeout;
    if (session.is_silent) add_failed_candidate(now - kMinRedialInterval, session.contact);
  }
  for (size_t index = sessions_.size(); index-- > 0;) {
    if (sessions_[index].has_moved && !sessions_[index].is_connected) {
      std::vector<NodeContact> moved_edges{sessions_[index].contact};
      close_session(now, sessions_[index]);
      add_candidates(std::move(moved_edges));
      continue;
    }
    const auto replaces_it = [&](const EdgeSession& other) {
      return &other != &sessions_[index] && other.contact.name == sessions_[index].contact.name && other.is_confirmed &&
             !other.is_silent;
    };
    const auto replacement = std::ranges::find_if(sessions_, replaces_it);
    if (replacement == sessions_.end()) continue;
    // A late claim on the closed connection may have displaced the one on this connection.
    replacement->send_time = now;
    ++replacement->sequence;
    close_session(now, sessions_[index]);
  }
}

void EdgePool::clear() {
  for (const EdgeSession& session : sessions_) host_.disconnect(session.peer);
  sessions_.clear();
  candidates_.clear();
}

std::vector<std::string> EdgePool::list_tried_edges(Instant now) const {
  std::vector<std::string> names;
  size_t size = 0;
  const auto add_name = [&](const std::string& name) {
    size += name.size() + 1;
    if (size <= kMaxExcludedNameBytes) names.push_back(name);
  };
  for (const EdgeSession& session : sessions_) add_name(session.contact.name);
  for (const Candidate& candidate : candidates_) {
    if (now - candidate.failure_time < kFailureMemory) add_name(candidate.contact.name);
  }
  return names;
}

void EdgePool::add_peer(Instant now, EdgeSession& session) {
  spdlog::debug("connected to {}", session.contact.name);
  session.is_connected = true;
  session.send_time = now;
}

bool EdgePool::apply_reply(Instant now, EdgeSession& session, ClaimReply reply, Random& random) {
  if (reply.sequence != session.sequence) return false;
  // A sample that includes a retransmission is too long, and the next one corrects it. Without such samples the
  // estimate could never exceed the retransmission delay, and the subscribers of a slow edge would all dial others.
  // The length of an outage is no sample.
  if (session.unanswered_count > 0 && !session.is_silent) {
    const Duration sample = now - session.unanswered_since;
    min_round_trip_ = std::min(min_round_trip_, sample);
    round_trip_ = sample < round_trip_ ? sample : round_trip_ + (std::min<Duration>(sample, 1s) - round_trip_) / 4;
  }
  session.unanswered_since = kNever;
  session.unanswered_count = 0;
  session.is_confirmed = true;
  session.is_silent = false;
  session.has_seen_ticket = !ticket_.empty();
  session.denial = reply.denial;
  // Another edge would repeat a regional denial.
  session.prefers_move = reply.prefers_move && !is_regional(reply.denial);
  session.is_saturated = reply.is_saturated;
  session.has_gateway = reply.has_gateway;
  session.has_alternatives = !reply.edges.empty();
  // An edge without gateways grants every claim, because their outage may be that of the whole region. If it is not,
  // the subscription has to take its turn at the edges that can serve it, and must not be moved back.
  const bool lacks_feed = suspension_ != Denial::kNone || host_.get_margin(now) <= host_.get_delay() / 4;
  if (is_accepted_ && !reply.has_gateway && reply.denial == Denial::kNone &&
      (lacks_feed || session.kind != ClaimKind::kPrimary) &&
      std::ranges::any_of(sessions_, is_full_edge_with_gateway)) {
    session.denial = Denial::kEdgeIsolated;
  } else {
    update_suspension(now, session, reply);
  }
  const bool can_wait = host_.get_delay() >= kAmpleDelay && session.denial == Denial::kNone && !reply.prefers_move;
  const Duration standby_interval = can_wait ? kAmpleStandbyRenewalInterval : kStandbyRenewalInterval;
  Duration interval = session.kind == ClaimKind::kStandby ? standby_interval : kRenewalInterval;
  const bool is_unwelcome = reply.denial != Denial::kNone || (reply.prefers_move && !reply.edges.empty());
  if ((is_unwelcome || reply.is_replaced) && session.kind != ClaimKind::kStandby) interval = kUnwelcomeRenewalInterval;
  // Another edge has granted a move that the subscriber has given up.
  if (reply.is_replaced && std::ranges::count(sessions_, ClaimKind::kMove, &EdgeSession::kind) == 0)
    session.generation = 0;
  session.send_time = now + random.draw_duration(interval * 3 / 4, interval);
  insert_candidates(std::move(reply.edges), is_unwelcome ? Origin::kRecommended : Origin::kRoutine);
  if (!reply.ticket.empty() && reply.ticket != ticket_) {
    ticket_ = std::move(reply.ticket);
    ticket_expiry_ = reply.ticket_expiry;
    for (EdgeSession& other : sessions_) {
      other.has_seen_ticket = &other == &session;
      if (&other != &session) ++other.sequence;
    }
  }
  return true;
}

void EdgePool::update_suspension(Instant now, const EdgeSession& session, const ClaimReply& reply) {
  if (session.kind >= ClaimKind::kMove && reply.denial == Denial::kNone) {
    suspension_ = reply.suspension;
    denial_time_ = kNever;
    vacancies_.clear();
    needs_admission_ = false;
  } else if (session.kind == ClaimKind::kPrimary && !ticket_.empty()) {
    suspension_ = reply.suspension != Denial::kNone ? reply.suspension : reply.denial;
    denial_time_ = std::min(denial_time_, now);
    if (reply.suspension != Denial::kNone) vacancies_ = reply.edges;
    // Only a ticket that is revoked or expired meets these limits.
    needs_admission_ |= reply.denial == Denial::kSubscriptionLimit || reply.denial == Denial::kRegionFull;
    // An edge lets only an admitted subscription wait.
    if (reply.suspension != Denial::kNone) needs_admission_ = false;
  }
}

// An overloaded edge announces another interval, and has not left its host for that.
void EdgePool::review_hosts(Instant now) {
  for (const EdgeSession& session : sessions_) {
    if (host_.has_double_ticks(session.peer) || (is_on_shared_host_ && host_.is_overloaded(now, session.peer)))
      shared_host_time_ = now;
  }
  is_on_shared_host_ = now - shared_host_time_ < kSharedHostMemory;
}

Duration EdgePool::get_round_trip() const {
  if (is_on_shared_host_) return std::max(round_trip_, kMinSharedHostRoundTrip);
  return !ticket_.empty() && host_.get_delay() >= kAmpleDelay ? std::max(round_trip_, kMinAmpleRoundTrip) : round_trip_;
}

Duration EdgePool::get_response_timeout() const { return 2 * get_retransmit_delay(get_round_trip(), 1); }

bool EdgePool::has_spare_time() const {
  return host_.get_delay() >= std::max<Duration>(kAmpleDelay, kAmpleRoundTripCount * get_min_round_trip());
}

void EdgePool::send_claim(Instant now, EdgeSession& session, bool needs_alternatives) {
  RetryBudget& budget = get_retry_budget(now, session.contact.name);
  // A failover must not wait for the budget that the repetitions of an earlier claim have used.
  const bool is_repetition = std::exchange(session.sent_sequence, session.sequence) == session.sequence;
  const Instant ready_time =
      std::max(budget.get_ready_time(), is_throttled_ ? session.last_send_time + kThrottledClaimInterval : kLongAgo);
  if (is_repetition && now < ready_time) {
    session.send_time = ready_time;
    return;
  }
  session.last_send_time = now;
  if (is_repetition) budget.spend(now, host_.get_delay());
  // The replies of the standby keep the candidates current, for when both edges fail.
  needs_alternatives |= session.kind == ClaimKind::kStandby;
  Claim claim{session.sequence, session.kind, feed_, subscription_id_, {}, ticket_expiry_, needs_alternatives};
  claim.is_suspended = suspension_ != Denial::kNone;
  if (session.generation == 0 && session.kind != ClaimKind::kStandby) session.generation = ++last_generation_;
  claim.generation = session.generation;
  // Each edge would serve a revoked ticket for a moment.
  if (!session.has_seen_ticket && !needs_admission_) claim.ticket = ticket_;
  const Buffer message = encode_message(claim);
  // A start or a failover waits for this message, so one lost datagram must not cost a retransmission delay.
  const bool is_urgent = !session.is_confirmed && session.kind == ClaimKind::kPrimary && session.unanswered_count < 2;
  for (int copy = 0; copy < (is_urgent ? 2 : 1); ++copy) host_.send_message(session.peer, message);
  session.unanswered_since = std::min(session.unanswered_since, now);
  const uint32_t send_count = ++session.unanswered_count;
  // A stalled edge has to answer every repetition when it resumes.
  const bool can_wait = !ticket_.empty() && host_.get_delay() >= kAmpleDelay && send_count > 2;
  session.send_time = now + (can_wait ? apply_backoff(get_retransmit_delay(get_round_trip(), 1), send_count - 1,
                                                      kMaxAmpleRetransmitDelay)
                                      : get_retransmit_delay(get_round_trip(), send_count));
}

Instant EdgePool::send_claims(Instant now, bool needs_alternatives) {
  Instant deadline = kNever;
  for (EdgeSession& session : sessions_) {
    if (!session.is_connected) continue;
    if (now >= session.send_time) send_claim(now, session, needs_alternatives);
    deadline = std::min(deadline, session.send_time);
  }
  return deadline;
}

}  // namespace feedrelay
