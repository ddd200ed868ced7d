// A period that cuts a span gets its share by time, which changes while the span grows. A report that is to be billed
// therefore has the subscribers close the spans that contain its end.
#pragma once

#include "operations/records/record.h"

namespace feedrelay {

// True if the subscriber of `record` is to close it for a period that ends at `time`. A gap is not split: its packets
// are counted only at its end.
inline bool needs_split(const Record& record, WallTime time) {
  return record.start < time && record.status == RecordStatus::kOpen && record.state == DeliveryState::kDelivering;
}

class SplitRequests {
 public:
  void request_split(WallTime time, WallTime now);
  // The latest request, which this node passes on to the peers that it copies from.
  WallTime get_requested_time() const { return requested_time_; }
  // A gateway calls it several times a second. Returns the time for needs_split, which lags behind frequent requests.
  WallTime update_split_time(WallTime now);

 private:
  WallTime requested_time_;
  WallTime split_time_;
  WallTime quota_time_;  // When the splits so far will have been within the sustained rate.
};

}  // namespace feedrelay
