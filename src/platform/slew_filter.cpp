#include "platform/slew_filter.h"

#include <algorithm>

namespace feedrelay {
namespace {

// This much is made up later, so that the errors of reading three clocks do not accumulate.
constexpr Duration kMaxPendingCorrection = 1ms;

}  // namespace

SlewFilter::SlewFilter(const Sample& first)
    : raw_time_(first.raw_time),
      suspended_time_(first.boot_time - first.monotonic_time),
      excluded_time_(suspended_time_),
      offset_(first.monotonic_time - scale_raw_time(first.raw_time)) {}

void SlewFilter::add_sample(const Sample& sample) {
  const Duration elapsed = std::max(sample.raw_time - raw_time_, Duration{});
  const Duration suspension = std::max(sample.boot_time - sample.monotonic_time - suspended_time_, Duration{});
  raw_time_ += elapsed;
  suspended_time_ += suspension;
  const Duration error = sample.boot_time - excluded_time_ - scale_raw_time(sample.raw_time) - offset_;
  const Duration step = std::clamp(error, Duration{}, scale_duration(elapsed, 2 * kMaxRateCorrection) + suspension);
  offset_ += step;
  excluded_time_ += error - step - std::clamp(error - step, -kMaxPendingCorrection, kMaxPendingCorrection);
}

}  // namespace feedrelay
