#include "operations/records/split_requests.h"

#include "operations/records/checkpoint_publisher.h"

namespace feedrelay {
namespace {

// Each split adds a record for every subscription. At this rate there are at most three times as many as without.
constexpr Duration kSplitInterval = kMaxSpanDuration / 3;
constexpr int kMaxBurstCount = 5;

}  // namespace

SplitSelector::SplitSelector(const Ledger& ledger, WallTime time) : time_(time) {
  for (const auto& [series, record] : ledger.get_current_records()) {
    if (!record->is_event()) break;
    if (record->event == EventKind::kOffAir) off_air_feeds_.insert(record->subject);
  }
}

void SplitRequests::request_split(WallTime time, WallTime now) {
  if (time <= now + CheckpointPublisher::kMaxRequestAge) requested_time_ = std::max(requested_time_, time);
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
