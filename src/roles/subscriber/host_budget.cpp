#include "roles/subscriber/host_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace feedrelay {
namespace {

// From this lateness on, packets miss their slots.
constexpr Duration kCostlyLateness = 20ms;
// The limit begins after about four such stalls in a second.
constexpr double kMaxRecentStallCount = 3.5;
constexpr Duration kStallMemory = 1s;
// Two periods of a cgroup's CPU quota.
constexpr Duration kStepInterval = 200ms;
// After this long without a stall, the host's other load has changed.
constexpr Duration kForeignLatenessMemory = 10s;
// Below this utilization, the feeds' bursts fit into the CPU time that is left.
constexpr double kMinShortageUtilization = 0.85;

}  // namespace

void HostBudget::add_stall(Instant now, Duration lateness, size_t feed_count, double cpu_utilization) {
  if (cpu_utilization < kMinShortageUtilization) return;
  if (now - std::exchange(stall_time_, now) > kForeignLatenessMemory) foreign_lateness_ = {};
  const bool is_settled = now - lateness - decrease_time_ > kStepInterval * 3 / 4;
  // No suspension ends the stalls of a hypervisor or of other processes.
  if (limit_ == 1 && is_settled) foreign_lateness_ = std::max(foreign_lateness_, lateness);
  if (lateness <= foreign_lateness_ * 3 / 2) return;
  const bool is_costly = lateness > kCostlyLateness;
  // All threads report the same stall.
  if (is_costly && now - lateness > stall_end_) {
    const Duration elapsed = now - std::exchange(stall_end_, now);
    recent_stall_count_ = recent_stall_count_ * std::exp(-to_seconds(elapsed) / to_seconds(kStallMemory)) + 1;
  }
  const bool is_short = limit_ != kNoLimit || now - increase_time_ < kStallMemory ||
                        (now == stall_end_ && recent_stall_count_ > kMaxRecentStallCount);
  if (!is_short) return;
  change_time_ = now;
  // A harmless stall only takes back an increase.
  if (!is_settled || (!is_costly && increase_time_ < decrease_time_)) return;
  decrease_time_ = now;
  limit_ = std::max<size_t>(std::min(limit_, feed_count) * 3 / 4, 1);
}

size_t HostBudget::update_limit(Instant now, size_t feed_count) {
  if (limit_ == kNoLimit || now - change_time_ < kStepInterval) return limit_;
  change_time_ = increase_time_ = now;
  limit_ += std::max<size_t>(limit_ / 4, 1);
  if (limit_ >= feed_count) limit_ = kNoLimit;
  return limit_;
}

}  // namespace feedrelay
