// Paces a backlog on a last mile with a short slack.
#pragma once

#include <algorithm>

#include "core/base/units.h"
#include "transport/connection/batch_sizes.h"

namespace feedrelay {

// With a short slack, a link may send in bursts, for the sake of keyframes. But the backlog of a failover or an
// interruption would overflow a narrow last mile before the first report could show that. So it leaves evenly, and
// faster than kMinRateFactor only if its oldest slot requires that.
class CatchUpPacer {
 public:
  // `time_left` is until the oldest of the `waiting_bytes` has no time for a repair any more.
  void update(DataRate demand, double waiting_bytes, Duration time_left) {
    rate_ = std::max(demand * kMinRateFactor, DataRate{waiting_bytes / to_seconds(std::max<Duration>(time_left, 1ms))});
  }
  // Nothing waits any more.
  void stop() { rate_ = kUnlimitedRate; }

  bool is_active() const { return rate_ < kUnlimitedRate; }
  DataRate get_rate() const { return rate_; }
  size_t limit_batch(size_t packet_count) const {
    if (!is_active()) return packet_count;
    return std::min(packet_count, static_cast<size_t>(rate_.get_bytes(kBatchDuration) / kFullPacketBytes) + 3);
  }

 private:
  // As with a long slack. A slower catch-up leaves no margin for the next fault.
  static constexpr double kMinRateFactor = 2.5;
  static constexpr Duration kBatchDuration = 5ms;

  DataRate rate_ = kUnlimitedRate;
};

}  // namespace feedrelay
