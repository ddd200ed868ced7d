#include "link/overload_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "connection/input_wait.h"
#include "link/worker_load.h"

namespace feedrelay {
namespace {

// A longer time between two polls is a stall, and counts as this.
constexpr Duration kMaxPollInterval = 100ms;
// How much input waits is unknown, so the load is reduced in steps.
constexpr double kInputStepFraction = 0.75;
// In seconds of input wait per second.
constexpr double kMinCatchUpRate = 0.1;
// A worker that kept up before a stall gets twice as long to read what has arrived, and what its peers send in
// reaction.
constexpr Duration kMaxRecoveryTime = 4s;

}  // namespace

void OverloadDetector::record_poll(Instant now, const Poll& poll) {
  const Duration elapsed = now - std::exchange(poll_time_, now);
  const Duration interval = std::min(elapsed, kMaxPollInterval);
  if (!is_late_ && std::min(elapsed, poll.input_wait) > kMaxInputWait && now >= recovery_end_)
    recovery_end_ = now + std::min(2 * std::min(elapsed, poll.input_wait), kMaxRecoveryTime);
  const auto sent_bytes = static_cast<double>(poll.sent_bytes - std::exchange(sent_bytes_, poll.sent_bytes));
  const Duration input_wait_growth = poll.input_wait - std::exchange(input_wait_, poll.input_wait);
  const Backlog previous_backlog = std::exchange(backlog_, poll.backlog);
  const bool is_busy = previous_backlog != Backlog::kNone || poll.is_overdue;
  busy_time_ = is_busy ? busy_time_ + interval : 0s;
  const bool was_late = std::exchange(is_late_, busy_time_ >= poll.tick_period);
  if (!was_late || !is_late_) {
    measurement_ = {};
    served_fraction_ = 1;
    return;
  }

  const double seconds = to_seconds(interval);
  const double decay = std::exp(-seconds / to_seconds(kMeasurementTime));
  Measurement& sum = measurement_;
  sum.duration += interval;
  sum.seconds = sum.seconds * decay + seconds;
  sum.uplink_seconds = sum.uplink_seconds * decay + (previous_backlog == Backlog::kUplink ? seconds : 0);
  sum.input_seconds = sum.input_seconds * decay + (previous_backlog == Backlog::kInput ? seconds : 0);
  sum.input_wait_growth = sum.input_wait_growth * decay + to_seconds(input_wait_growth);
  sum.sent_bytes = sum.sent_bytes * decay + sent_bytes;
  if (sum.duration < kMeasurementTime) return;

  is_uplink_limited_ = 2 * sum.uplink_seconds > sum.seconds;
  const double required_bytes = poll.demand.bytes_per_second * sum.seconds * kRepairFactor;
  const bool is_lagging = poll.exceeds_max_lag || served_fraction_ < 1;
  served_fraction_ = is_lagging && sum.sent_bytes < required_bytes ? sum.sent_bytes / required_bytes : 1;
  if (2 * sum.input_seconds > sum.seconds) served_fraction_ = std::min(served_fraction_, kInputStepFraction);
  // Old input takes the time that output lacks only until it has been read. Shedding would not make that end sooner.
  const bool is_catching_up = poll.input_wait > kMaxInputWait && sum.input_wait_growth < -kMinCatchUpRate * sum.seconds;
  if (now < recovery_end_ || is_catching_up) served_fraction_ = 1;
}

}  // namespace feedrelay
