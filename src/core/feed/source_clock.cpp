#include "core/feed/source_clock.h"

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

// Far above any oscillator's drift, and too small for a decoder's buffer to notice.
constexpr double kMaxSlewRate = 0.002;
// Half the tolerance of a release. What exceeds it is corrected in one step, even if that makes packets a gap.
constexpr Duration kMaxKnownError = 10ms;
// A larger change between two measurements is no drift, but a correction of an uncertain one.
constexpr Duration kMaxDriftStep = 3500us;
// After this long without a measurement, drift makes the old offset no better than a new one.
constexpr Duration kMaxHoldover = 60s;

// An estimate through a draining queue passes every value down to the true one, and so that of many a wrong wall clock.
// Only an agreement that outlasts the queue of a start or a failover is evidence.
constexpr Duration kMinAgreementTime = 5s;

// The true offset is within half a round trip of the measured one, however the delay is divided among the directions.
Duration apply_host_bound(Duration estimate, Duration measured_offset, Duration round_trip, const HostClock& hosts) {
  if (hosts.max_error >= kUnsynchronizedClockError) return estimate;
  const bool is_refuted = std::chrono::abs(hosts.offset - measured_offset) > round_trip / 2 + hosts.max_error;
  return is_refuted ? estimate : std::clamp(estimate, hosts.offset - hosts.max_error, hosts.offset + hosts.max_error);
}

}  // namespace

void SourceClock::update(Instant now, Duration measured_offset, Duration round_trip, const HostClock& hosts) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  best_round_trip_ = elapsed > kMaxHoldover ? round_trip : std::min(best_round_trip_, round_trip);
  const auto agrees_with_hosts = [&](Duration offset) {
    return std::chrono::abs(offset - hosts.offset) < kClockAgreementThreshold;
  };
  const bool has_jumped = std::chrono::abs(measured_offset + bias_ - estimate_) > kMaxDriftStep;
  if (std::exchange(last_round_trip_, round_trip) != round_trip || has_jumped || elapsed > kMaxHoldover) {
    const bool is_confirmed = agreement_start_ <= now - kMinAgreementTime && agrees_with_hosts(estimate_) &&
                              !agrees_with_hosts(measured_offset);
    const Duration error_bound = (is_confirmed ? round_trip : round_trip - best_round_trip_) / 2;
    bias_ = std::clamp(estimate_ - measured_offset, -error_bound, error_bound);
  }
  estimate_ = measured_offset + bias_;
  agreement_start_ = agrees_with_hosts(estimate_) ? std::min(agreement_start_, now) : kNever;
  const Duration target = apply_host_bound(estimate_, measured_offset, round_trip, hosts);
  const Duration max_error = is_slewing_ ? kMaxKnownError : 0s;
  const Duration max_step = scale_duration(elapsed, kMaxSlewRate);
  offset_ =
      std::clamp(std::clamp(target, offset_ - max_step, offset_ + max_step), target - max_error, target + max_error);
}

}  // namespace feedrelay
