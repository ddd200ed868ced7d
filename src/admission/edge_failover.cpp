#include "admission/edge_failover.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace feedrelay {
namespace {

constexpr Duration kRoundTripAllowance = 5ms;

}  // namespace

// True from a round trip before the edge of `session` counts as failed.
bool EdgeFailover::is_about_to_fail(Instant now, const EdgeSession& session) {
  const Instant failure_time = session.is_confirmed ? host_.get_failure_time(now, session.peer) : kNever;
  if (failure_time == kNever) return false;
  const Instant warning_time = failure_time - pool_.get_min_round_trip() - kRoundTripAllowance;
  if (now < warning_time) wakeup_.schedule(warning_time);
  return now >= warning_time;
}

void EdgeFailover::review_sessions(Instant now) {
  std::vector<EdgeSession>& sessions = pool_.get_sessions();
  const bool is_primary_overdue = pool_.is_accepted() && !sessions.empty() && is_about_to_fail(now, sessions[0]);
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
    } else if (session.is_connected && !session.is_pulled && session.reply_time <= overdue_since_) {
      // If the standby is silent too, both usually return together, and no subscriber has to fail over. It is asked
      // before the primary counts as failed, so that its answer delays no failover, and its silence shows sooner.
      if ((has_become_overdue || has_primary_failed) && session.unanswered_count == 0) session.send_time = now;
      if (has_primary_failed && pool_.has_spare_time()) {
        session.is_probed = true;
        session.probe_end_time = kNever;
        probe_time_ = now;
      }
    }
    session.is_probed &= !sessions[0].is_healthy && &session != sessions.data() && now < session.probe_end_time;
    if (session.is_probed) wakeup_.schedule(session.probe_end_time);
  }
  pool_.review_silence(now);
}

// With a small margin, an edge whose link is silent too gets less time, since a search takes three more round trips.
Duration EdgeFailover::get_response_timeout(Instant now, const EdgeSession& session) const {
  const Duration margin = host_.get_margin();
  const bool is_urgent = margin > 0s && host_.get_failure_time(now, session.peer) != kNever;
  return is_urgent ? std::min(pool_.get_response_timeout(), margin / 8) : pool_.get_response_timeout();
}

// A standby is probed rarely, so its first claim shows sooner than its health that it has failed too.
bool EdgeFailover::is_claim_overdue(Instant now, const EdgeSession& session) {
  if (session.is_confirmed) return false;
  const Instant overdue_time = std::min(session.unanswered_since, now) + get_response_timeout(now, session);
  if (now < overdue_time) wakeup_.schedule(overdue_time);
  return now >= overdue_time;
}

void EdgeFailover::choose_primary(Instant now) {
  std::vector<EdgeSession>& sessions = pool_.get_sessions();
  if (sessions.empty()) return;
  EdgeSession* best = pool_.find_session(1, &EdgeSession::is_preferred);
  const bool has_confirmed_spare = best != nullptr && best->unanswered_count == 0 && best->is_confirmed;
  if (sessions[0].is_usable() && !(has_confirmed_spare && is_claim_overdue(now, sessions[0]))) {
    const bool is_moving =
        pool_.find_session(1, [](const EdgeSession& session) { return session.kind == ClaimKind::kMove; });
    if (sessions[0].prefers_move && best != nullptr && !is_moving) best->set_kind(now, ClaimKind::kMove);
    return;
  }
  if (best == nullptr) best = pool_.find_session(1, &EdgeSession::is_usable);
  if (best == nullptr && !sessions[0].is_connected) best = pool_.find_session(1, &EdgeSession::is_connected);
  if (best != nullptr) pool_.move_to_front(*best);
}

void EdgeFailover::assign_claims(Instant now) {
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

void EdgeFailover::close_surplus_sessions(Instant now, PeerId standby) {
  const auto is_surplus = [standby](const EdgeSession& session) {
    return session.peer != standby && !session.is_pulled && session.kind != ClaimKind::kMove;
  };
  while (EdgeSession* session = pool_.find_session(1, is_surplus)) pool_.close_session(now, *session);
}

bool EdgeFailover::is_blackout_possible(Instant now) {
  size_t count = 0;
  for (const EdgeSession& session : pool_.get_sessions()) {
    if (!session.is_connected || session.denial != Denial::kNone || !session.has_gateway) continue;
    // An edge that went silent while the primary still answered has a fault of its own, and gets no new timeout.
    const bool has_failed_first = session.unanswered_since < pool_.get_sessions()[0].reply_time;
    const Instant overdue_time = std::clamp(session.unanswered_since, has_failed_first ? kLongAgo : probe_time_, now) +
                                 get_response_timeout(now, session);
    if (now >= overdue_time) continue;
    ++count;
    if (session.unanswered_since != kNever || session.send_time <= now) wakeup_.schedule(overdue_time);
  }
  return count >= 2;
}

bool EdgeFailover::has_primary(Instant now) {
  const std::vector<EdgeSession>& sessions = pool_.get_sessions();
  return !sessions.empty() && sessions[0].is_usable() && !is_claim_overdue(now, sessions[0]);
}

}  // namespace feedrelay
