// Counts the IP bytes that enter intercontinental paths, dropped ones included.
#pragma once

#include <atomic>
#include <span>

#include "lab/scenario/plan.h"

namespace feedrelay::lab {

inline constexpr Duration kMeterInterval = 100ms;

// Valid when zero-filled; threads and processes may share it.
struct BackboneInterval {
  std::atomic<uint64_t> live_bytes{0};  // Live delivery and saving.
  std::atomic<uint64_t> bulk_bytes{0};  // Replay and archive rebuild.
};

// Interval i starts at i * kMeterInterval. The last one also takes everything later; bytes before time zero don't
// count.
using BackboneMeter = std::span<BackboneInterval>;

inline size_t count_meter_intervals(const Plan& plan) {
  return static_cast<size_t>(plan.get_end_time() / kMeterInterval) + 2;
}

}  // namespace feedrelay::lab
