#include "control/admission/client/edge_fallback.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "control/admission/client/directory_client.h"
#include "transport/connection/failure_timeout.h"

namespace feedrelay {
namespace {

// In delays.
constexpr int kProbation = 3;
constexpr int kMinBackoff = 4;
constexpr int kMaxBackoff = 32;

}  // namespace

bool EdgeFallback::can_serve(Instant now, const EdgeSession& session) const {
  return session.is_connected && session.denial == Denial::kNone && !session.prefers_move &&
         !host_.is_down(now, session.peer);
}

void EdgeFallback::set_fallback(const EdgeSession& fallback) {
  for (EdgeSession& session : pool_.get_sessions()) session.is_fallback = &session == &fallback;
}

// Each return waits twice as long as the one before. An edge to which none has succeeded within kMaxBackoff is given
// up.
void EdgeFallback::review_fallback(Instant now, const EdgeSession& primary) {
  const Duration delay = host_.get_delay();
  const EdgeSession* fallback = pool_.find_session(0, &EdgeSession::is_fallback);
  // With a short delay, a return to an edge that fails again would cost packets.
  const bool has_expired =
      now - std::min(now, healthy_since_) >= (pool_.has_spare_time() ? kMaxBackoff : kProbation) * delay;
  if (has_expired || fallback == nullptr || fallback->denial == Denial::kEdgeDraining ||
      (fallback->is_silent && host_.is_down(now, fallback->peer))) {
    set_fallback(primary);
    return_count_ = 0;
  }
  if (primary.is_fallback) {
    return_wait_ = 0s;
  } else if (return_wait_ == 0s) {
    const Duration wait = apply_backoff(kProbation * delay, return_count_++, kMaxBackoff * delay);
    return_wait_ = random_.draw_duration(wait, 2 * wait);
  }
}

const EdgeSession* EdgeFallback::find_return_target(Instant now) const {
  if (return_wait_ == 0s || now - std::min(now, healthy_since_) < return_wait_) return nullptr;
  return pool_.find_session(1, [](const EdgeSession& session) {
    return session.is_fallback && session.is_preferred() && !session.is_saturated;
  });
}

void EdgeFallback::start_backoff(Instant now) {
  EdgeSession* fallback = pool_.find_session(0, &EdgeSession::is_fallback);
  if (can_serve(now, *fallback)) pool_.move_to_front(*fallback);
  const EdgeSession& primary = pool_.get_sessions().front();
  set_fallback(primary);
  primary_ = primary.peer;
  const Duration delay = host_.get_delay();
  const Duration backoff = apply_backoff(kMinBackoff * delay, backoff_count_++, kMaxBackoff * delay);
  // The subscriptions of a site share its fault, and must not all search at once.
  backoff_end_ = now + random_.draw_duration(backoff / 2, backoff);
  spdlog::debug("no edge delivers; staying with {} for {:.1f} s", primary.contact.name, to_seconds(backoff_end_ - now));
}

void EdgeFallback::end_backoff() {
  backoff_end_ = kLongAgo;
  first_miss_time_ = kNever;
}

bool EdgeFallback::update(Instant now) {
  if (pool_.get_sessions().empty()) {
    end_backoff();
    return false;
  }
  const Duration delay = host_.get_delay();
  const EdgeSession& primary = pool_.get_sessions().front();
  const bool is_missing_slots = host_.get_margin(now) < std::min(get_failure_timeout(delay), delay / 10);
  const bool was_healthy = healthy_since_ != kNever;
  if (std::exchange(primary_, primary.peer) != primary.peer) healthy_since_ = kNever;
  healthy_since_ = primary.is_healthy && !is_missing_slots ? std::min(healthy_since_, now) : kNever;
  const bool is_proven = now - std::min(now, healthy_since_) >= kProbation * delay;
  if (is_proven) backoff_count_ = 0;
  review_fallback(now, primary);

  const bool is_eligible = can_serve(now, primary) && pool_.get_suspension() == Denial::kNone;
  if (backoff_end_ != kLongAgo) {
    // A link that has recovered is still suspect, and would be left for a spare. A new fault needs a new search.
    const bool is_due = healthy_since_ != kNever ? is_proven : was_healthy || now >= backoff_end_;
    if (is_due || !is_eligible || !primary.is_fallback) end_backoff();
  } else if (is_eligible && is_missing_slots && !primary.is_healthy) {
    if (now - std::exchange(last_miss_time_, now) > delay / 2 || first_miss_time_ == kNever) first_miss_time_ = now;
    if (now - first_miss_time_ >= delay) start_backoff(now);
  }
  const bool is_backing_off = backoff_end_ != kLongAgo;
  const EdgeSession& front = pool_.get_sessions().front();
  if (is_backing_off || !front.is_healthy) wakeup_.schedule(now + delay / 20);
  return is_backing_off;
}

}  // namespace feedrelay
