#include "admission/edge_search.h"

#include <algorithm>

namespace feedrelay {
namespace {

constexpr size_t kMaxSessions = 4;
constexpr Duration kMaxHedgeDelay = 1s;
constexpr Duration kStandbyDelay = 400ms;
// With kAmpleDelay, the subscribers of a failed edge can take seconds to find new standbys. Only the first dial waits
// that long.
constexpr Duration kLongStandbyDelay = 1500ms;
constexpr Duration kSecondFailoverTime = 900ms;
constexpr Duration kMoveDelay = 50ms;
constexpr Duration kBlackoutSearchDelay = 5s;
constexpr int kMaxBackoffFactor = 10;

}  // namespace

void EdgeSearch::mark_reachable(Instant now, EdgeSession& session) {
  if (session.stage != DialStage::kProbing) {
    if (!pool_.is_accepted()) search_time_ = std::max(search_time_, now + kCookieHedgeDelay);
    return;
  }
  const Duration answer_timeout = get_retransmit_delay(pool_.get_round_trip(), 1);
  // A late answer suggests that a stall or a cut has ended, for the connected edges too.
  if (now - session.dial_time >= answer_timeout && pool_.find_session(0, &EdgeSession::is_reachable) == nullptr) {
    for (EdgeSession& other : pool_.get_sessions()) {
      if (other.unanswered_count == 0) continue;
      other.send_time = std::min(other.send_time, now + kResumeSpread / 2);
      if (pool_.has_spare_time()) pace_.postpone_handshake(now + pool_.get_min_round_trip() + kResumeSpread);
    }
  }
  session.stage = DialStage::kReachable;
  session.dial_time = now;
}

void EdgeSearch::add_candidates(Instant now, std::vector<NodeContact> edges) {
  // The edge may just have returned. A new probe is faster than the next retransmission of an old one.
  EdgeSession* probe = pool_.find_session(0, [&](const EdgeSession& session) {
    return session.stage == DialStage::kProbing && is_dial_overdue(now, session) && !edges.empty() &&
           session.contact.name == edges.front().name;
  });
  if (probe != nullptr) pool_.close_session(now, *probe);
  pool_.add_candidates(std::move(edges));
  search_time_ = now;
}

void EdgeSearch::postpone_request(Instant now, const Verdict& verdict) {
  const Duration delay = verdict.decision == Decision::kRefused && !pool_.is_accepted()
                             ? std::clamp<Duration>(verdict.retry_after.value_or(0s), 100ms, 60s)
                             : apply_backoff(100ms, request_count_, pool_.is_accepted() ? 1s : 2s);
  request_time_ = now + random_.draw_duration(delay, delay * 3 / 2);
}

void EdgeSearch::ask_directory(Instant now) {
  if (directory_.has_request()) return;
  if (now < request_time_) return wakeup_.schedule(request_time_);
  ++request_count_;
  directory_.start_request(now, {0, pool_.get_feed(), pool_.is_accepted(), pool_.list_tried_edges(now)},
                           pool_.is_accepted() && pool_.has_spare_time());
}

bool EdgeSearch::is_dial_overdue(Instant now, const EdgeSession& session) const {
  const Duration timeout = get_hedge_delay(pool_.get_round_trip()) * (session.stage == DialStage::kProbing ? 3 : 6) / 2;
  return !session.is_connected && now - session.dial_time >= timeout;
}

// Closes the oldest dial that has had time to succeed. Returns false if there is none.
bool EdgeSearch::close_overdue_dial(Instant now) {
  EdgeSession* dial = pool_.find_session(0, [&](const EdgeSession& session) { return is_dial_overdue(now, session); });
  if (dial != nullptr) pool_.close_session(now, *dial);
  return dial != nullptr;
}

// Closes the oldest connection other than the first two sessions. Returns false if there is none.
bool EdgeSearch::close_spare_connection(Instant now) {
  EdgeSession* session = pool_.find_session(2, &EdgeSession::is_connected);
  if (session != nullptr) pool_.close_session(now, *session);
  return session != nullptr;
}

// Dials a candidate, in place of the least useful session if there are too many.
bool EdgeSearch::dial_edge(Instant now, bool includes_failed) {
  if (!pool_.has_candidate(now, includes_failed)) return false;
  while (pool_.get_sessions().size() >= kMaxSessions) {
    if (!close_overdue_dial(now) && !close_spare_connection(now)) return false;
  }
  pool_.dial_candidate(now, includes_failed);
  return true;
}

void EdgeSearch::search_first_edge(Instant now) {
  if (now >= search_time_ || pool_.get_sessions().empty()) {
    // If handshakes are slow because many subscribers join, further ones make them slower.
    const auto session_count = static_cast<uint32_t>(pool_.get_sessions().size());
    search_time_ = now + apply_backoff(get_hedge_delay(pool_.get_round_trip()), session_count, kMaxHedgeDelay);
    if (!dial_edge(now, false)) ask_directory(now);
  }
  if (!pool_.get_sessions().empty()) wakeup_.schedule(search_time_);
}

void EdgeSearch::search_standby(Instant now) {
  if (!pool_.has_spare_time()) start_handshakes(now);
  // Spreading the handshakes spares the edges, but a short delay leaves no time for that before a second failure.
  const Duration delay = std::clamp((host_.get_delay() - kSecondFailoverTime) / 4, kMoveDelay, kStandbyDelay);
  const bool is_moving = pool_.get_sessions()[0].prefers_move;
  const bool can_wait = !is_moving && host_.get_delay() >= kAmpleDelay;
  dial_with_backoff(now, is_moving ? kMoveDelay : delay, kMaxBackoffFactor * (is_moving ? kMoveDelay : kStandbyDelay),
                    can_wait ? kLongStandbyDelay : 0ms);
  // With no other edge in sight, a pending dial finds the failed one as soon as it returns.
  const bool has_other_session = pool_.find_session(1, [](const EdgeSession& session) { return !session.is_silent; });
  if (!has_other_session && !pool_.has_candidate(now, false)) dial_edge(now, true);
}

void EdgeSearch::end_standby_search() {
  search_time_ = kNever;
  has_dialled_standby_ = false;
}

void EdgeSearch::search_in_blackout(Instant now) {
  dial_with_backoff(now, kBlackoutSearchDelay, 4 * kBlackoutSearchDelay);
}

// Needs no directory: the connected edges name the candidates. A positive `first_delay` replaces the delay and the
// backoff of the first dial.
void EdgeSearch::dial_with_backoff(Instant now, Duration delay, Duration max_delay, Duration first_delay) {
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
  wakeup_.schedule(search_time_);
}

// Continues the probes that have been answered. Returns false if one of them has to wait.
bool EdgeSearch::start_handshakes(Instant now) {
  while (pool_.find_session(0, &EdgeSession::is_reachable) != nullptr) {
    if (now < pace_.get_handshake_time()) {
      wakeup_.schedule(pace_.get_handshake_time());
      return false;
    }
    if (pool_.get_sessions().size() - pool_.count_dials() >= kMaxSessions) close_spare_connection(now);
    pool_.start_handshake(now, *pool_.find_session(0, &EdgeSession::is_reachable));
    pace_.record_handshake(now);
  }
  return true;
}

void EdgeSearch::search_primary(Instant now) {
  pace_.continue_search(now, pool_.has_spare_time(), pool_.is_starved(), pool_.get_round_trip());
  // add_candidates sets search_time_ when the directory has named new candidates.
  if (now >= std::exchange(search_time_, kNever) && pool_.has_candidate(now, false)) pace_.hasten_round(now);
  // While an edge that has answered waits for its handshake, further candidates would only wait behind it.
  if (!start_handshakes(now)) return;
  if (now >= pace_.get_round_time()) probe_candidates(now);
  wakeup_.schedule(pace_.get_round_time());
  if (now < pace_.get_directory_time()) return wakeup_.schedule(pace_.get_directory_time());
  ask_directory(now);
}

void EdgeSearch::probe_candidates(Instant now) {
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

void EdgeSearch::end_primary_search(Instant now) {
  directory_.end_request(now);
  request_count_ = 0;
  request_time_ = kLongAgo;
  // The dials of a search that has ended would still cost their handshakes.
  if (pace_.end_search() && pool_.has_spare_time()) pool_.cancel_dials(now);
}

}  // namespace feedrelay
