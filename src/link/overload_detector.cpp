#include "link/overload_detector.h"

#include <algorithm>
#include <utility>

#include "link/worker_load.h"

namespace feedrelay {
namespace {

// A longer time between two polls is a stall, and counts as this.
constexpr Duration kMaxPollInterval = 100ms;
constexpr int kMaxBurstWindowCount = 2;
constexpr Duration kInputMemory = 3s;
// How much input waits is unknown, so the load is reduced in steps.
constexpr double kInputStepFraction = 0.75;

}  // namespace

void OverloadDetector::record_poll(Instant now, const Poll& poll) {
  const Duration interval = std::min(now - std::exchange(poll_time_, now), kMaxPollInterval);
  mean_input_rate_ +=
      (DataRate{poll.input_bytes - mean_input_rate_.get_bytes(interval)}) * (1 / to_seconds(kInputMemory));
  const Backlog previous_backlog = std::exchange(backlog_, poll.backlog);
  if (previous_backlog == Backlog::kNone && !poll.is_overdue) {
    window_ = {};
    is_late_ = false;
    window_count_ = 0;
    served_fraction_ = 1;
    return;
  }
  window_.time += interval;
  window_.input_bytes += poll.input_bytes;
  if (previous_backlog == Backlog::kUplink) window_.uplink_time += interval;
  if (previous_backlog == Backlog::kInput) window_.input_time += interval;
  if (window_.time < (is_late_ ? kOverloadTime : poll.tick_period)) return;
  const Window window = std::exchange(window_, {poll.sent_bytes});
  if (!std::exchange(is_late_, true)) return;

  is_uplink_limited_ = 2 * window.uplink_time > window.time;
  double capacity_bytes = static_cast<double>(poll.sent_bytes - window.first_byte_count);
  // Keyframes and the start of a feed are bursts of input, after which their CPU time is available for sending again.
  if (!is_uplink_limited_ && ++window_count_ <= kMaxBurstWindowCount) {
    const double usual_bytes = std::max(poll.input_demand, mean_input_rate_).get_bytes(window.time);
    capacity_bytes += kFeedCost * std::max(window.input_bytes - usual_bytes, 0.0);
  }
  const double required_bytes = poll.demand.get_bytes(window.time) * kRepairFactor;
  served_fraction_ = capacity_bytes < required_bytes ? capacity_bytes / required_bytes : 1;
  if (2 * window.input_time > window.time) served_fraction_ = std::min(served_fraction_, kInputStepFraction);
}

}  // namespace feedrelay
