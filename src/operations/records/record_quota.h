// Limits the records that one connection, and one client, can add to a gateway's ledger.
#pragma once

#include <map>
#include <string>

#include "core/base/token_bucket.h"
#include "roles/protocol/delivery_messages.h"

namespace feedrelay {

class RecordQuota {
 public:
  // Returns true, and charges for them, if the report that `edge` has forwarded may add `count` records.
  bool admit_records(Instant now, const std::string& edge, const ForwardedReport& forwarded, double count);
  // Call it several times a second.
  void expire(Instant now);

 private:
  struct ClientQuota {
    Instant period_start;
    double unearned_count = 0;  // Of the records in the period, like `total_count`.
    double total_count = 0;
  };
  struct RecordLimit {
    TokenBucket bucket;
    TokenBucket earned_bucket;  // Empty at the first record, so that reconnecting gains nothing.
    Instant use_time;
  };

  std::map<std::pair<std::string, PeerId>, RecordLimit> record_limits_;  // By edge and connection.
  std::map<std::string, ClientQuota> client_quotas_;
  Instant expiry_time_ = kLongAgo;
};

}  // namespace feedrelay
