// Orders a publisher's traffic: live packets, then the recent ones of its spool, then the spool's backlog.
#pragma once

#include <span>

#include "archive/save/backlog_limiter.h"
#include "archive/save/spool.h"
#include "transport/bulk/bulk_channel.h"

namespace feedrelay {

class BacklogScheduler {
 public:
  struct ArchiveView {
    BulkChannel& channel;
    const SaveReport* report = nullptr;  // Null without a current one.
  };

  explicit BacklogScheduler(const Spool& spool) : spool_(spool) {}

  // Sets the rate limits of the channels. `has_archives`: enough of them are usable for saving.
  void update(Instant now, std::span<const ArchiveView> archives, bool has_archives);
  // While a backlog may have to yield to the live path, only a request for recent packets is urgent.
  void set_priority(Instant now, FetchRequest& request) const;
  // While the backlog is paused, removes from `offer` what no archive should request.
  void trim_offer(Instant now, SaveOffer& offer) const;
  bool is_live_path_saving() const { return limiter_.is_live_path_saving(); }

 private:
  bool has_backlog(Instant now) const;
  RangeSet select_recent_packets(Instant now, Instant not_before) const;
  std::optional<Duration> measure_live_lag(Instant now, std::span<const ArchiveView> archives) const;

  const Spool& spool_;
  BacklogLimiter limiter_;
  Instant isolation_time_ = kLongAgo;    // When no archive was last connected.
  Instant outage_time_ = kLongAgo;       // When too few archives were last reachable.
  Instant live_outage_time_ = kLongAgo;  // When the live path last reached none.
};

}  // namespace feedrelay
