// Limits the disk space that each feed's publishers can take. The excess is not lost: it waits in their spools.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/base/token_bucket.h"
#include "core/config/network_config.h"

namespace feedrelay {

class FeedQuotas {
 public:
  // A feed that is new, or has a new bitrate, starts with a full quota. The others keep their balances.
  void set_feeds(const std::vector<FeedConfig>& feeds);
  void charge_bytes(Instant now, const std::string& feed, size_t byte_count);
  // False for an undeclared feed. A backlog stops earlier than the newest packets, so that live saving goes on.
  bool admits_fetch(Instant now, const std::string& feed, bool is_backlog);
  // Names a feed for which admits_fetch has recently returned false. Otherwise empty.
  std::string describe_excess(Instant now) const;

 private:
  struct Quota {
    DataRate bitrate;
    TokenBucket bucket;
    Instant refusal_time = kLongAgo;
  };

  // Credits the elapsed time. Null for an undeclared feed.
  Quota* refill_quota(Instant now, const std::string& feed);

  std::map<std::string, Quota> quotas_;
};

}  // namespace feedrelay
