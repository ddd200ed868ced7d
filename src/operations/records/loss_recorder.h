// Records that a gateway has evicted records of its region which no archive has had the chance to copy.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "core/config/network_config.h"
#include "operations/records/ledger.h"
#include "operations/records/record_messages.h"

namespace feedrelay {

class LossRecorder {
 public:
  LossRecorder(Ledger& ledger, std::string region) : ledger_(ledger), region_(std::move(region)) {}

  // Call it several times a second, while the gateway's ledger has caught up with those of its peers.
  void review(const ClockReading& time, const NetworkConfig& config);
  // The ledger is about to evict `record`.
  void note_eviction(const Record& record);
  // Call it after the evictions.
  void record_losses();

 private:
  Ledger& ledger_;
  std::string region_;
  // An archive has the records that end before this time. It lags one review behind `contact_time_`, which leaves time
  // to copy a backlog. Null if the network has no archive.
  std::optional<WallTime> archived_time_;
  WallTime contact_time_;
  Instant review_time_ = kLongAgo;
  std::set<int64_t> lost_slots_;  // Unix time, divided by kMaxSpanDuration.
};

}  // namespace feedrelay
