#include "operations/records/checkpoint_publisher.h"

namespace feedrelay {
namespace {

// Bounds the traffic that frequent requests cause. A subscriber reports no more often.
constexpr Duration kMinCheckpointInterval = kDeliveryReportInterval;

}  // namespace

void CheckpointPublisher::request_checkpoint(WallTime time, WallTime now) {
  if (abs(now - time) <= kMaxRequestAge) requested_time_ = std::max(requested_time_, time);
}

void CheckpointPublisher::publish_records(WallTime now) {
  const std::map<SeriesKey, const Record*>& records = ledger_.get_current_records();
  if (requested_time_ > checkpoint_time_ && now >= checkpoint_time_ + kMinCheckpointInterval) {
    checkpoint_time_ = requested_time_;
    pending_series_.clear();
    for (const auto& [series, record] : records) {
      if (record->region == region_ && (!record->is_event() || record->event == EventKind::kRegionActive))
        pending_series_.push_back(series);
    }
  }
  std::erase_if(pending_series_, [&](const SeriesKey& series) {
    const auto found = records.find(series);
    if (found == records.end() || found->second->status != RecordStatus::kOpen) return true;
    if (found->second->get_end() < checkpoint_time_) return now - checkpoint_time_ > kMaxRequestAge;
    ledger_.publish(found->second->get_key());
    return true;
  });
}

}  // namespace feedrelay
