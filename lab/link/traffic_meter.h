// Counts the IP bytes that hosts send, dropped ones included.
#pragma once

#include <atomic>
#include <span>

#include "lab/scenario/plan.h"

namespace feedrelay::lab {

inline constexpr Duration kMeterInterval = 100ms;

// Valid when zero-filled; threads and processes may share it.
struct MeterInterval {
  std::atomic<uint64_t> live_bytes{0};            // Into intercontinental paths: live delivery and saving.
  std::atomic<uint64_t> bulk_bytes{0};            // Into intercontinental paths: replay and archive rebuild.
  std::atomic<uint64_t> relay_bytes{0};           // From ingests and gateways.
  std::atomic<uint64_t> access_bytes{0};          // To subscribers.
  std::atomic<uint64_t> access_arrived_bytes{0};  // The part of access_bytes that was not dropped.
};

// Interval i starts at i * kMeterInterval. The last one also takes everything later; bytes before time zero don't
// count.
using TrafficMeter = std::span<MeterInterval>;

inline size_t count_meter_intervals(const Plan& plan) {
  return static_cast<size_t>(plan.get_end_time() / kMeterInterval) + 2;
}

}  // namespace feedrelay::lab
