#include "archive/bulk_rate.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace feedrelay {
namespace {

constexpr DataRate kMinRate = DataRate::from_mbps(0.4);
constexpr DataRate kMaxRate = DataRate::from_mbps(40'000);
constexpr Duration kMaxQueueDelay = 12ms;
constexpr Duration kBasePeriod = 15s;
// On a short path, a round is long enough to see past a host's scheduling delays.
constexpr Duration kMinRound = 30ms;
constexpr Duration kIdleTime = 3s;
// Per round: while no congestion has been seen for kCalmRounds, and otherwise.
constexpr double kFastGrowth = 2.2;
constexpr double kSlowGrowth = 1.15;
constexpr int kCalmRounds = 8;
// A delay that this many reductions did not remove is not a queue of ours: the route has changed, or it is jitter.
constexpr int kMaxDelayedRounds = 4;
// Loss is congestion above kRandomLoss + kLossMargin / sqrt(packet count), which leaves room for bursts.
constexpr double kRandomLoss = 0.06;
constexpr double kLossMargin = 2;
constexpr uint64_t kMinLossSamples = 100;
// On a local path the only queue is the receiver's socket buffer, which overflows before it delays.
constexpr double kMaxQueuedBytes = 2 << 20;
constexpr double kMinWindowBytes = 16 << 10;

}  // namespace

void BulkRateController::add_round_trip_sample(Instant now, Duration sample) {
  round_trip_ = round_trip_ == 0s ? sample : (7 * round_trip_ + sample) / 8;
  if (now - base_period_start_ > kBasePeriod) {
    base_delays_ = {kNoSample, base_delays_[0]};
    base_period_start_ = now;
  }
  base_delays_[0] = std::min(base_delays_[0], sample);
  interval_delay_ = std::min(interval_delay_, sample);
}

void BulkRateController::add_acked_bytes(size_t size) {
  interval_acked_bytes_ += static_cast<double>(size);
  ++acked_count_;
}

void BulkRateController::note_rate_limit(Instant now) {
  // After a pause, the rate says nothing about the path any more.
  if (now - limit_time_ > kIdleTime) rate_ = kInitialRate;
  limit_time_ = now;
}

void BulkRateController::note_timeout() {
  rate_ = std::max(kMinRate, rate_ * 0.5);
  acked_count_ = lost_count_ = 0;
}

double BulkRateController::get_window_bytes() const {
  return kMinWindowBytes + std::min(rate_.get_bytes(2 * round_trip_ + kMinRound),
                                    rate_.get_bytes(2 * get_base_delay()) + kMaxQueuedBytes);
}

void BulkRateController::update(Instant now) {
  const Duration round = std::max(round_trip_, kMinRound);
  const Duration interval = now - interval_start_;
  if (interval < round / 4) return;
  const bool was_limited = limit_time_ >= interval_start_;
  const Duration delay = std::exchange(interval_delay_, kNoSample);
  const DataRate delivery_rate{std::exchange(interval_acked_bytes_, 0) / to_seconds(interval)};
  interval_start_ = now;

  const bool is_delayed = delay > get_base_delay() + kMaxQueueDelay;
  if (!is_delayed) delayed_round_count_ = 0;
  // Until then, acknowledgements describe the rate before the last reduction.
  if (now < reduction_time_ + round + round / 4) {
    acked_count_ = lost_count_ = 0;
    return;
  }
  if (detect_heavy_loss(now) || is_delayed) {
    if (now - limit_time_ < kIdleTime) reduce_rate(now, delivery_rate);
    if (is_delayed && ++delayed_round_count_ > kMaxDelayedRounds) base_delays_ = {delay, delay};
  } else if (was_limited) {
    increase_rate(now, std::min(interval, round));
  }
}

bool BulkRateController::detect_heavy_loss(Instant now) {
  const uint64_t count = acked_count_ + lost_count_;
  if (count < kMinLossSamples || now - loss_window_start_ < std::max(round_trip_, kMinRound)) return false;
  const double loss = static_cast<double>(lost_count_) / static_cast<double>(count);
  loss_window_start_ = now;
  acked_count_ = lost_count_ = 0;
  return loss > kRandomLoss + kLossMargin / std::sqrt(count);
}

void BulkRateController::reduce_rate(Instant now, DataRate delivery_rate) {
  rate_ = std::max(kMinRate, std::clamp(delivery_rate * 0.85, rate_ * 0.4, rate_ * 0.75));
  reduction_time_ = now;
}

void BulkRateController::increase_rate(Instant now, Duration interval) {
  const Duration round = std::max(round_trip_, kMinRound);
  const double growth = now - reduction_time_ > kCalmRounds * round ? kFastGrowth : kSlowGrowth;
  rate_ = std::min(kMaxRate, rate_ * std::pow(growth, to_seconds(interval) / to_seconds(round)));
}

}  // namespace feedrelay
