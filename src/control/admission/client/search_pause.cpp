#include "control/admission/client/search_pause.h"

#include <algorithm>
#include <utility>

#include "control/admission/client/directory_client.h"

namespace feedrelay {
namespace {

// In delays.
constexpr int kMaxPause = 8;
// Longer than the interval between the replies to a primary claim.
constexpr Duration kOverloadMemory = 2500ms;
// Two intervals between the replies to a standby claim.
constexpr Duration kBusyMemory = 10s;
// A search takes a probe, a handshake and a claim. An edge that is up reports its overload within as long.
constexpr Duration kSearchTime = 500ms;
// An edge that is late only now and then says so only now and then.
constexpr Duration kKeptMemory = 1s;

}  // namespace

void SearchPause::record_overload(Instant report_time, const std::string& edge) {
  if (edge != last_edge_) other_overload_time_ = std::max(other_overload_time_, std::min(report_time, overload_time_));
  if (report_time < overload_time_) return;
  last_edge_ = edge;
  overload_time_ = report_time;
}

bool SearchPause::is_region_busy(Instant now) const {
  return now - std::max(other_overload_time_, gateway_shortage_time_) < kBusyMemory;
}

bool SearchPause::awaits_gateways(Instant now, const Status& status, Random& random) {
  // Searches that resume together would cause the next shortage.
  if (status.has_starved_edge && now - std::exchange(gateway_shortage_time_, now) > resume_delay_)
    resume_delay_ = random.draw_duration(kSearchTime, kSearchTime + kOverloadMemory);
  // Edges learn of a shortage at different times. A lasting difference means that they reach different gateways.
  disagreement_start_ =
      status.has_starved_edge && status.has_supplied_edge ? std::min(disagreement_start_, now) : kNever;
  // The primary edge may have a fault of its own too, so a subscriber that stays late tries another now and then.
  if (status.margin >= status.delay / 4 || !status.has_starved_edge) {
    retry_time_ = kNever;
  } else if (retry_time_ == kNever || now >= retry_time_ + kSearchTime) {
    retry_time_ = now + random.draw_duration(status.delay, kMaxPause * status.delay);
  }
  if (status.has_starved_edge && now < retry_time_ && disagreement_start_ > now - status.delay / 2) return true;
  return now - gateway_shortage_time_ < resume_delay_ && status.has_supplied_edge && status.margin > status.delay / 2;
}

bool SearchPause::update(Instant now, const Status& status, Random& random) {
  const bool is_late = status.margin < status.delay / 4;
  if (is_late) late_time_ = now;
  if (now - late_time_ > status.delay) pause_count_ = 0;
  const bool has_searched = pause_count_ == 0 || now >= end_time_ + kSearchTime;
  if (is_late && now >= end_time_ && has_searched && now - other_overload_time_ < kSearchTime) {
    const Duration pause = apply_backoff(2 * status.delay, pause_count_++, kMaxPause * status.delay);
    end_time_ = now + random.draw_duration(pause / 2, pause);
  }
  if (status.is_kept) kept_time_ = now;
  if (awaits_gateways(now, status, random)) return true;
  if (status.is_served && !is_late && now - kept_time_ >= kKeptMemory) end_time_ = std::min(end_time_, now);
  // The first reaction of all subscribers to late edges is the largest, so it must not wait for the margin to run out.
  const bool can_wait = status.has_edge && now - kept_time_ < kKeptMemory && status.margin > status.delay / 2;
  if ((can_wait || status.lacks_room) && now - other_overload_time_ < 2 * kOverloadMemory) return true;
  return now < end_time_ && now - overload_time_ < (status.has_edge ? kOverloadMemory : kSearchTime);
}

}  // namespace feedrelay
