// Publishes a region's open records as soon as they reach a requested time. Otherwise other nodes get their totals only
// every kMaxCheckpointInterval, and a report of the last minute would be incomplete.
#pragma once

#include <string>
#include <vector>

#include "operations/records/ledger.h"

namespace feedrelay {

class CheckpointPublisher {
 public:
  // A request is ignored, or given up, if its time is further from now than this.
  static constexpr Duration kMaxRequestAge = 30s;

  CheckpointPublisher(Ledger& ledger, std::string region) : ledger_(ledger), region_(std::move(region)) {}

  void request_checkpoint(WallTime time, WallTime now);
  // The latest request, which this node passes on to the peers that it copies from.
  WallTime get_requested_time() const { return requested_time_; }
  // A gateway calls it after each review of its records.
  void publish_records(WallTime now);

 private:
  Ledger& ledger_;
  std::string region_;
  WallTime requested_time_;
  WallTime checkpoint_time_;  // Of the request that `pending_series_` belong to.
  std::vector<SeriesKey> pending_series_;
};

}  // namespace feedrelay
