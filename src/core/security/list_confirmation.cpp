#include "core/security/list_confirmation.h"

#include <algorithm>

#include "core/security/rights.h"

namespace feedrelay {

bool ListConfirmation::decide_finality(Instant now, WallTime wall_time, const Identity& client) {
  if (is_confirmed(now)) return true;
  // A publisher that exits also stops recording.
  if (!client.grant.publish_feeds.empty()) return false;
  const std::lock_guard lock(mutex_);
  // The stored list may be of any age.
  if (match_time_ == kLongAgo) return false;
  // An extension for extra time may be among the missed entries.
  const WallTime match_wall_time = wall_time - (now - match_time_);
  const auto has_ended_since_match = [&](const RightsWindow& window) {
    return window.end > match_wall_time && window.end <= wall_time;
  };
  if (std::ranges::any_of(get_rights(client).windows, has_ended_since_match)) return false;
  // A process that was paused has not asked its sources yet.
  if (unconfirmed_refusal_time_ <= match_time_) unconfirmed_refusal_time_ = now;
  return now - unconfirmed_refusal_time_ >= kLifetime;
}

}  // namespace feedrelay
