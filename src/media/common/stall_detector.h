// Detects a library that keeps getting input and produces no output.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/base/units.h"

namespace feedrelay {

class StallDetector {
 public:
  // Call it at least every 50 ms; a longer interval is a stall of this process, and does not count. Both counts are
  // totals. Returns for how long input has kept arriving since the last output.
  Duration update_counts(Instant now, uint64_t input_count, uint64_t output_count) {
    const Duration elapsed = std::min(now - std::exchange(update_time_, now).value_or(now), kMaxUpdateInterval);
    const bool has_input = std::exchange(input_count_, input_count) != input_count;
    const bool has_output = std::exchange(output_count_, output_count) != output_count;
    input_pause_ += elapsed;
    if (has_output || input_pause_ > kMaxInputPause) {
      stall_duration_ = {};
    } else if (has_input) {
      stall_duration_ += std::min(input_pause_, kMaxInputInterval);
    }
    if (has_input || has_output) input_pause_ = {};
    return stall_duration_;
  }

 private:
  static constexpr Duration kMaxUpdateInterval = 50ms;
  // The rest of a longer time between two inputs is a pause of the sender, in which no output is due.
  static constexpr Duration kMaxInputInterval = 200ms;
  // Input from before a longer pause may have been discarded for a valid reason.
  static constexpr Duration kMaxInputPause = 1500ms;

  std::optional<Instant> update_time_;
  uint64_t input_count_ = 0;
  uint64_t output_count_ = 0;
  Duration input_pause_{};
  Duration stall_duration_{};
};

}  // namespace feedrelay
