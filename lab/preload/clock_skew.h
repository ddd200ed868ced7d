// The error of one process's clocks. The launcher writes it to shared memory, and the preload library applies it.
#pragma once

#include <atomic>
#include <cstdint>

namespace feedrelay::lab {

// The path of a file that holds an array of ClockSkew, and the index of this process's element.
inline constexpr const char* kClockFileVariable = "FEEDRELAY_LAB_CLOCK_FILE";
inline constexpr const char* kClockIndexVariable = "FEEDRELAY_LAB_CLOCK_INDEX";

struct ClockSkew {
  int64_t anchor_ns = 0;  // The true monotonic time at which the accumulated drift is zero.
  double drift_fraction = 0;
  int64_t monotonic_offset_ns = 0;
  std::atomic<int64_t> wall_offset_ns{0};  // Changes with each clock step.

  int64_t get_drift_ns(int64_t true_monotonic_ns) const {
    return static_cast<int64_t>(static_cast<double>(true_monotonic_ns - anchor_ns) * drift_fraction);
  }
};

}  // namespace feedrelay::lab
