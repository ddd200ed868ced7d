// Limits the number of a site's feeds to what its host can release on time.
#pragma once

#include <cstddef>
#include <cstdint>

#include "core/base/units.h"

namespace feedrelay {

// A late release cannot be made up for, so this shortage has no delay to spend. Its slack is the tolerance of a
// release, less the lateness of the feeds' threads. A few stalls limit nothing, however long they are. Once stalls keep
// costing packets, each one lowers the limit, and each interval without one raises it. Only the stalls of a site that
// lacks CPU time count: no suspension shortens those of a hypervisor.
class HostBudget {
 public:
  // A thread that is later than this has a stall, but can still release on time.
  static constexpr Duration kMinStallDuration = 8ms;
  static constexpr size_t kNoLimit = SIZE_MAX;

  // A feed's thread has run `lateness` after its deadline. `feed_count` feeds are being received. `cpu_utilization` is
  // the busy share of the time for which the site's cores have run, or 1 while its quota is used up.
  void add_stall(Instant now, Duration lateness, size_t feed_count, double cpu_utilization);
  // The site has `feed_count` feeds. Returns how many of them may be received, which is at least one.
  size_t update_limit(Instant now, size_t feed_count);

 private:
  size_t limit_ = kNoLimit;
  Instant change_time_ = kLongAgo;  // Of limit_, or of the last stall under it.
  Instant increase_time_ = kLongAgo;
  Instant decrease_time_ = kLongAgo;
  Instant stall_time_ = kLongAgo;
  Instant stall_end_ = kLongAgo;   // Of the last stall that cost packets.
  double recent_stall_count_ = 0;  // Of those that cost packets. It decays.
  Duration foreign_lateness_{};    // The longest stall while only one feed was received.
};

}  // namespace feedrelay
