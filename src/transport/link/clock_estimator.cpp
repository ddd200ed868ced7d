#include "transport/link/clock_estimator.h"

#include <algorithm>
#include <utility>

#include "core/feed/source_clock.h"

namespace feedrelay {
namespace {

// Long enough for an undelayed sample in each direction, and short enough that drift within it is under a millisecond.
constexpr Duration kWindow = 3s;
// A larger change of the round trip between windows is a route change or a queue.
constexpr Duration kRouteChangeThreshold = 2ms;
// 1,500 ppm. A larger shift is delay that has moved from one direction to the other.
constexpr Duration kMaxWindowDrift = 4500us;
// Above the jitter of a path without a queue, and below that of a queue that bursts of media pass through.
constexpr Duration kSteadyTolerance = 5ms;
constexpr size_t kMinSteadyCount = 3;
constexpr Duration kMinSampleSpan = kWindow / 3;
constexpr Duration kMinSampleInterval = 5ms;
// The two directions of a sample may be seconds apart, so drift can make their sum slightly negative.
constexpr Duration kMinRoundTrip = -10ms;
// Of an estimate within its lifetime.
constexpr Duration kMaxPriorDrift = 15ms;
constexpr Duration kNoSample = kNever.time_since_epoch();

}  // namespace

void ClockEstimator::Minima::count_sample(Instant now, Duration round_trip, Duration best_round_trip, bool is_lossy) {
  // Each sample of a draining queue is the best one so far.
  if (best_round_trip < steady_round_trip - kSteadyTolerance) {
    steady_round_trip = best_round_trip;
    steady_count = 0;
  }
  if (now < last_sample_time + kMinSampleInterval) return;
  first_sample_time = std::min(first_sample_time, now);
  last_sample_time = now;
  ++sample_count;
  steady_count += !is_lossy && round_trip < best_round_trip + kSteadyTolerance ? 1 : 0;
}

bool ClockEstimator::Minima::has_enough_samples() const {
  return sample_count >= kMinSteadyCount && last_sample_time >= first_sample_time + kMinSampleSpan;
}

bool ClockEstimator::Minima::is_steady() const {
  return has_enough_samples() && steady_count >= std::max(kMinSteadyCount, sample_count * 3 / 4);
}

void ClockEstimator::add_sample(Instant now, size_t path_index, Duration inbound, Duration outbound, bool is_lossy) {
  // A step of a wall clock has passed as a wait in a socket. The sample would remain the best one.
  if (inbound + outbound < kMinRoundTrip) return;
  if (!offset_) adopt_prior_estimate(inbound, outbound);
  if (now >= window_end_) {
    close_window();
    window_end_ = now + kWindow;
  }
  PathWindows& path = paths_[path_index];
  path.current.inbound = std::min(path.current.inbound, inbound);
  path.current.outbound = std::min(path.current.outbound, outbound);
  if (offset_ && path.best_round_trip != kNoSample &&
      path.current.get_round_trip() < path.best_round_trip - kRouteChangeThreshold)
    update_asymmetry(path);
  path.best_round_trip = std::min(path.best_round_trip, path.current.get_round_trip());
  if (path.asymmetry == 0s) path.symmetric_round_trip = path.best_round_trip;
  path.current.count_sample(now, inbound + outbound, path.best_round_trip, is_lossy);

  // Paths differ in asymmetry, so only the one with the shortest round trip is followed.
  const bool is_best = std::none_of(paths_.begin(), paths_.end(), [&](const PathWindows& other) {
    return std::min(other.current.get_round_trip(), other.previous.get_round_trip()) < path.current.get_round_trip() &&
           &other != &path;
  });
  if (offset_ && !is_best) return;
  offset_ = std::min(std::max(offset_.value_or(0s), path.get_lower_bound()), path.get_upper_bound());
}

// Neither transit is negative. A monotonic clock starts at the boot, so that of another host or boot rarely passes
// this.
void ClockEstimator::adopt_prior_estimate(Duration inbound, Duration outbound) {
  Duration max_round_trip = inbound + outbound - kSteadyTolerance;
  for (const ClockEstimate& estimate : std::exchange(prior_estimates_, {})) {
    if (estimate.round_trip < 0s || estimate.round_trip >= max_round_trip ||
        estimate.offset > inbound + kMaxPriorDrift || estimate.offset < -outbound - kMaxPriorDrift)
      continue;
    max_round_trip = estimate.round_trip;
    offset_ = estimate.offset;
    // Two connections need not have the same paths.
    for (PathWindows& path : paths_) path.best_round_trip = path.symmetric_round_trip = estimate.round_trip;
  }
}

// The round trip of `path` has just become shorter than ever.
void ClockEstimator::update_asymmetry(PathWindows& path) {
  const auto confirms_offset = [&](const Minima& minima) {
    return minima.inbound != kNoSample && std::chrono::abs(minima.get_midpoint() - *offset_) < kRouteChangeThreshold;
  };
  // Only a whole window shows that the other path's samples are not from a queue that is about to drain.
  const bool is_confirmed = std::any_of(paths_.begin(), paths_.end(), [&](const PathWindows& other) {
    return &other != &path && other.asymmetry == 0s && other.previous.has_enough_samples() &&
           confirms_offset(other.previous) && (other.current.inbound == kNoSample || confirms_offset(other.current));
  });
  const bool is_step = path.best_round_trip - path.current.get_round_trip() > kSteadyTolerance;
  if (is_confirmed || (is_step ? path.previous.is_steady() : path.asymmetry != 0s)) {
    path.asymmetry = path.current.get_midpoint() - *offset_;
  } else {
    for (PathWindows& other : paths_) other.asymmetry = 0s;
  }
}

Duration ClockEstimator::select_offset(Duration host_offset) const {
  const Duration offset = offset_.value_or(0s);
  const Duration symmetric_offset =
      offset + std::ranges::min_element(paths_, {}, &PathWindows::best_round_trip)->asymmetry;
  const Duration max_distance = std::min(kClockAgreementThreshold, std::chrono::abs(offset - host_offset));
  return std::chrono::abs(symmetric_offset - host_offset) < max_distance ? symmetric_offset : offset;
}

Duration ClockEstimator::get_round_trip() const {
  Duration round_trip = kNoSample;
  for (const PathWindows& path : paths_) round_trip = std::min(round_trip, path.symmetric_round_trip);
  return std::clamp<Duration>(round_trip, 0s, 1h);
}

std::optional<ClockEstimate> ClockEstimator::get_estimate(Instant now) const {
  if (!offset_ || now - (window_end_ - kWindow) >= ClockEstimate::kLifetime) return std::nullopt;
  return ClockEstimate{*offset_, get_round_trip()};
}

void ClockEstimator::close_window() {
  const PathWindows& best =
      *std::min_element(paths_.begin(), paths_.end(), [](const PathWindows& left, const PathWindows& right) {
        return left.current.get_round_trip() < right.current.get_round_trip();
      });
  const bool has_both_windows = best.current.inbound != kNoSample && best.previous.inbound != kNoSample;
  if (has_both_windows && best.current.get_round_trip() > best.best_round_trip + kRouteChangeThreshold &&
      std::chrono::abs(best.current.get_round_trip() - best.previous.get_round_trip()) < kRouteChangeThreshold) {
    const Duration drift =
        ((best.current.inbound - best.previous.inbound) - (best.current.outbound - best.previous.outbound)) / 2;
    // Where a bound holds the estimate, add_sample has already followed the drift.
    const Duration lower = best.get_lower_bound();
    const Duration upper = best.get_upper_bound();
    if (*offset_ > lower && *offset_ < upper && std::chrono::abs(drift) < kMaxWindowDrift)
      offset_ = std::clamp(*offset_ + drift, lower, upper);
  }
  for (PathWindows& path : paths_) path.previous = std::exchange(path.current, {});
}

}  // namespace feedrelay
