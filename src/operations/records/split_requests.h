// A period that cuts a span gets its share by time, which changes while the span grows. A report that is to be billed
// therefore has the subscribers close the spans that contain its end.
#pragma once

#include <set>
#include <string>

#include "operations/records/ledger.h"

namespace feedrelay {

// The spans that are to be closed for a period that ends at `time`.
class SplitSelector {
 public:
  SplitSelector() = default;
  SplitSelector(const Ledger& ledger, WallTime time);

  // A gap is not split, because its packets are counted only at its end. A wait for rights, or for a feed that is off
  // air, is no gap.
  bool needs_split(const Record& record) const {
    return record.start < time_ && record.status == RecordStatus::kOpen && !record.is_event() &&
           (record.state == DeliveryState::kDelivering ||
            (record.state == DeliveryState::kStarting && !record.reason.empty()) ||
            off_air_feeds_.contains(record.subject));
  }

 private:
  WallTime time_;
  std::set<std::string> off_air_feeds_;
};

class SplitRequests {
 public:
  void request_split(WallTime time, WallTime now);
  // The latest request, which this node passes on to the peers that it copies from.
  WallTime get_requested_time() const { return requested_time_; }
  // A request that closes no span of `region` does not count toward the rate. Call it before update_split_time.
  void skip_needless_split(const Ledger& ledger, const std::string& region, WallTime now);
  // A gateway calls it several times a second. Returns the time for SplitSelector, which lags behind frequent requests.
  WallTime update_split_time(WallTime now);

 private:
  WallTime requested_time_;
  WallTime split_time_;
  WallTime checked_time_;  // The last request that skip_needless_split has seen.
  WallTime quota_time_;    // When the splits so far will have been within the sustained rate.
};

}  // namespace feedrelay
