#include "core/feed/reference_clock.h"

#include <algorithm>
#include <vector>

namespace feedrelay {
namespace {

// Bounds a sample's error at half of this. A reply that waited for a frozen process exceeds it.
constexpr Duration kMaxRoundTrip = 2s;

}  // namespace

void ReferenceClock::add_sample(Instant now, const std::string& peer, Instant request_time, WallTime peer_time) {
  const bool is_time_valid = peer_time > WallTime{} && peer_time.time_since_epoch() < kNever.time_since_epoch();
  if (!is_time_valid || request_time > now || request_time < now - kMaxRoundTrip) return;
  peer_offsets_[peer] = peer_time.time_since_epoch() - (now - (now - request_time) / 2).time_since_epoch();
}

ReferenceClock::Selection ReferenceClock::select_clock(Duration host_offset) {
  // Hysteresis, so that measurement noise cannot switch clocks repeatedly.
  const Duration host_tolerance = is_host_outvoted_ ? kTolerance / 2 : kTolerance;
  size_t host_vote_count = 1;
  std::vector<Duration> others;
  for (const auto& [peer, offset] : peer_offsets_) {
    if (std::chrono::abs(offset - host_offset) <= host_tolerance) {
      ++host_vote_count;
    } else {
      others.push_back(offset);
    }
  }
  Selection selection{host_offset, true, host_vote_count > 1 || peer_offsets_.size() > 1};
  std::ranges::sort(others);
  auto best_vote_count = static_cast<ptrdiff_t>(host_vote_count);
  for (auto first = others.begin(); first != others.end(); ++first) {
    const ptrdiff_t vote_count = std::upper_bound(first, others.end(), *first + kTolerance) - first;
    if (vote_count <= best_vote_count) continue;
    best_vote_count = vote_count;
    selection = {first[vote_count / 2], false, true};
  }
  is_host_outvoted_ = !selection.is_host_clock;
  return selection;
}

}  // namespace feedrelay
