#include "transport/link/train_meter.h"

#include <algorithm>
#include <cmath>

#include "transport/link/timing.h"

namespace feedrelay {
namespace {

// At the feed's rate. It is several times the jitter of most paths, and fits a short queue.
constexpr Duration kTrainDuration = 20ms;
constexpr double kMinTrainLength = 5;
// A healthy path has 1.25 times the feed's rate. The difference is for the error of the measurement.
constexpr double kRequiredRateFactor = 1.12;

constexpr Duration kFailureMemory = 10s;

Duration get_result_lifetime(Duration delay) { return std::max<Duration>(delay / 2, 500ms); }

}  // namespace

// A bottleneck keeps the order of the messages, so the time by which one is overtaken is jitter. It may have added as
// much to the spread. Within those bounds, the least-squares slope of the arrival times decides, less its standard
// error.
Duration TrainMeter::estimate_spread(const Arrivals& arrivals) {
  const Duration spread = arrivals.back().time - arrivals.front().time;
  const auto count = static_cast<double>(arrivals.size());
  Duration jitter{};
  double mean_index = 0;
  for (const Arrival& arrival : arrivals) {
    const auto first =
        std::ranges::find_if(arrivals, [&](const Arrival& other) { return other.index >= arrival.index; });
    if (first->index != arrival.index) jitter = std::max(jitter, arrival.time - first->time);
    mean_index += arrival.index / count;
  }
  if (jitter == 0s) return spread;

  Duration covariance{};
  double variance = 0;
  for (const Arrival& arrival : arrivals) {
    const double deviation = arrival.index - mean_index;
    covariance += scale_duration(arrival.time - arrivals.front().time, deviation);
    variance += deviation * deviation;
  }
  const Duration standard_error = scale_duration(jitter, 1 / std::sqrt(count));
  return std::clamp(scale_duration(covariance, (count - 1) / variance) - standard_error, spread - jitter, spread);
}

bool TrainMeter::needs_request(Instant now, Duration delay) const {
  return !is_pending_ && (needs_repeat_ || now - result_time_ >= get_result_lifetime(delay));
}

TrainRequest TrainMeter::request_train(Instant now, DataRate feed_rate, Duration delay) {
  if (needs_request(now, delay)) {
    ++train_id_;
    is_pending_ = true;
    needs_repeat_ = false;
    paths_.clear();
    required_rate_ = feed_rate * kRequiredRateFactor;
  }
  const double length = feed_rate.get_bytes(kTrainDuration) / kFullPacketBytes;
  if (!is_pending_) return {train_id_, 0};
  length_ = static_cast<size_t>(std::clamp<double>(length, kMinTrainLength, kPacketsPerSend));
  return {train_id_, static_cast<uint8_t>(length_)};
}

bool TrainMeter::receive_progress(Instant now, size_t path_index, const LinkProgress& progress) {
  if (progress.train_id != train_id_ || !(is_pending_ || progress.is_train)) return false;
  if (progress.is_train) {
    paths_.resize(std::max(paths_.size(), path_index + 1));
    Arrivals& path = paths_[path_index];
    if (path.size() < kPacketsPerSend) path.push_back({static_cast<uint8_t>(progress.sent_count), now});
  }
  // A slower path adds its part after the first one has completed the measurement.
  if (progress.is_train && is_pending_) return false;
  if (is_pending_) {
    first_result_time_ = now;
    if (!has_lost_train_) had_failed_ = now - result_time_ < kFailureMemory && rate_ < required_rate_;
  }
  rate_ = {};
  for (const Arrivals& path : paths_) {
    if (path.size() < 2) continue;
    const Duration spread = std::max<Duration>(estimate_spread(path), 1us);
    rate_ += DataRate{static_cast<double>(path.size() - 1) * kFullPacketBytes / to_seconds(spread)};
  }
  is_lossy_ = std::ranges::all_of(paths_, [&](const Arrivals& path) { return 4 * path.size() < 3 * length_; });
  if (!std::exchange(is_pending_, false)) {
    result_time_ = now;
    return true;
  }
  // One burst of loss takes a whole train, on a healthy path too, so only a second lost train counts.
  has_lost_train_ = rate_ == DataRate{} && !has_lost_train_;
  result_time_ = has_lost_train_ ? kLongAgo : now;
  return true;
}

TestResult TrainMeter::get_result(Instant now, DataRate feed_rate, Duration delay) const {
  // The last result stands while the next train is on its way.
  if (now - result_time_ >= get_result_lifetime(delay) * 3 / 2) return TestResult::kPending;
  // If this end's own line has recovered, so has the link that carries the feed, which needs time to show it.
  if (had_failed_ && now - first_result_time_ < 4 * get_failure_timeout(delay)) return TestResult::kFailed;
  if (rate_ >= feed_rate * kRequiredRateFactor) return TestResult::kPassed;
  // The trains of slower paths may still be on their way.
  return now - first_result_time_ < get_failure_timeout(delay) / 4 ? TestResult::kPending : TestResult::kFailed;
}

}  // namespace feedrelay
