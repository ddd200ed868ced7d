// An edge's own account of when it could not serve a feed. Without it, no gap is charged to the network on a
// subscriber's word.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "operations/records/backlog_tracker.h"
#include "operations/records/record_messages.h"

namespace feedrelay {

// At an edge.
class ShortageTracker {
 public:
  // Call it for every sample. Returns the messages for the gateways.
  std::vector<Buffer> review(Instant now, const SupplySample& sample, Duration delay);

 private:
  std::map<uint32_t, ShortagePeriod> shortages_;  // The last one of each feed.
  Instant send_time_ = kLongAgo;
  Instant isolation_time_ = kLongAgo;  // When the edge last had no healthy link to a gateway.
};

// At a gateway.
class ShortageLog {
 public:
  void receive_shortages(Instant now, const std::string& edge, const EdgeShortages& message);
  // Whether `edge` lacked CPU time or bandwidth at some time from `start` to `end`.
  bool lacks_capacity(const std::string& edge, Instant start, Instant end) const;
  // The same, or `feed`.
  bool has_shortage(const std::string& edge, const std::string& feed, Instant start, Instant end) const;
  // The same for any edge of the region.
  bool has_regional_shortage(const std::string& feed, Instant start, Instant end) const;
  void expire(Instant now);

 private:
  bool has_period(const std::string& edge, uint32_t feed_hash, Instant start, Instant end) const;

  std::map<std::string, std::map<uint32_t, std::vector<ShortagePeriod>>> shortages_;  // By edge and feed, oldest first.
  Instant expiry_time_ = kLongAgo;
};

}  // namespace feedrelay
