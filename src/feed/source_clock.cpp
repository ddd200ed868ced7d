#include "feed/source_clock.h"

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

// Far above any oscillator's drift, and too small for a decoder's buffer to notice.
constexpr double kMaxSlewRate = 0.002;
// Drift during a long blackout can exceed the tolerance of a release, and has to go quickly.
constexpr Duration kLargeError = 10ms;
constexpr double kFastSlewRate = 0.2;
// A larger change between two measurements is no drift, but a correction of an uncertain one.
constexpr Duration kMaxDriftStep = 3500us;
// After this long without a measurement, drift makes the old offset no better than a new one.
constexpr Duration kMaxHoldover = 60s;

}  // namespace

void SourceClock::update(Instant now, Duration measured_offset, Duration round_trip) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  best_round_trip_ = elapsed > kMaxHoldover ? round_trip : std::min(best_round_trip_, round_trip);
  const bool has_jumped = std::chrono::abs(measured_offset + bias_ - target_) > kMaxDriftStep;
  if (std::exchange(last_round_trip_, round_trip) != round_trip || has_jumped || elapsed > kMaxHoldover) {
    const Duration error_bound = (round_trip - best_round_trip_) / 2;
    bias_ = std::clamp(target_ - measured_offset, -error_bound, error_bound);
  }
  target_ = measured_offset + bias_;
  const Duration limit =
      scale_duration(elapsed, std::chrono::abs(target_ - offset_) > kLargeError ? kFastSlewRate : kMaxSlewRate);
  offset_ = is_slewing_ ? std::clamp(target_, offset_ - limit, offset_ + limit) : target_;
}

}  // namespace feedrelay
