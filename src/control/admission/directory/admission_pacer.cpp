#include "control/admission/directory/admission_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace feedrelay {
namespace {

// A burst of joins, or a stall, leaves the edges without room for a shorter time.
constexpr Duration kMinShortageDuration = 3s;
constexpr Duration kPacingDuration = 6s;
constexpr double kGrowthPerSecond = 0.02;
constexpr double kMinPlacementsPerSecond = 25;
// The longest pause between two scans of the queue.
constexpr Duration kBurstDuration = 500ms;

}  // namespace

void AdmissionPacer::update(Instant now, const Sample& sample) {
  if (now - std::exchange(sample_time_, now) > kMinShortageDuration) shortage_start_ = kNever;
  shortage_start_ = sample.is_short_of_cpu ? std::min(shortage_start_, now) : kNever;
  if (shortage_start_ <= now - kMinShortageDuration) shortage_time_ = now;
  is_pacing_ = now - shortage_time_ < kPacingDuration;
  if (!is_pacing_) return;
  const double base_rate =
      std::max(kMinPlacementsPerSecond, kGrowthPerSecond * static_cast<double>(sample.subscription_count));
  const DataRate rate{base_rate * std::exp2(to_seconds(now - shortage_time_)) / std::max(sample.gateway_count, 1U)};
  bucket_.refill(now, rate, rate.get_bytes(kBurstDuration));
}

void AdmissionPacer::record_placement() {
  if (is_pacing_) bucket_.consume(1);
}

}  // namespace feedrelay
