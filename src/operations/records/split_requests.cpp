#include "operations/records/split_requests.h"

#include <algorithm>
#include <utility>

#include "operations/records/checkpoint_publisher.h"

namespace feedrelay {
namespace {

// Each split adds a record for every subscription. At this rate there are at most three times as many as without.
constexpr Duration kSplitInterval = kMaxSpanDuration / 3;
constexpr int kMaxBurstCount = 5;

}  // namespace

SplitSelector::SplitSelector(const Ledger& ledger, WallTime time) : time_(time) {
  for (const auto& [key, record] : ledger.get_current_events(EventKind::kOffAir))
    off_air_feeds_.insert(off_air_feeds_.end(), record->subject);
}

void SplitRequests::request_split(WallTime time, WallTime now) {
  if (time <= now + CheckpointPublisher::kMaxRequestAge) requested_time_ = std::max(requested_time_, time);
}

void SplitRequests::skip_needless_split(const Ledger& ledger, const std::string& region, WallTime now) {
  if (requested_time_ >= now || std::exchange(checked_time_, requested_time_) == requested_time_) return;
  const SplitSelector selector(ledger, requested_time_);
  const auto needs_split = [&](const auto& entry) {
    return entry.second->region == region && selector.needs_split(*entry.second);
  };
  if (std::ranges::none_of(ledger.get_current_records(), needs_split)) split_time_ = requested_time_;
}

WallTime SplitRequests::update_split_time(WallTime now) {
  // The span after a split must not begin before its time.
  if (split_time_ < requested_time_ && requested_time_ < now &&
      quota_time_ - now <= (kMaxBurstCount - 1) * kSplitInterval) {
    split_time_ = requested_time_;
    quota_time_ = std::max(quota_time_, now) + kSplitInterval;
  }
  return split_time_;
}

}  // namespace feedrelay
