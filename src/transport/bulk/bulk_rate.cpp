#include "transport/bulk/bulk_rate.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace feedrelay {
namespace {

// About a packet per round trip across an ocean. Hundreds of channels may share one path.
constexpr DataRate kMinRate = DataRate::from_mbps(0.06);
constexpr DataRate kMinInitialRate = DataRate::from_mbps(0.2);
constexpr DataRate kMaxRate = DataRate::from_mbps(40'000);
constexpr Duration kMaxQueueDelay = 10ms;
// A queue changes smoothly and jitter does not, so the threshold rises with the noise of the delay.
constexpr int kNoiseFactor = 5;
// Where packets keep their order, jitter raises the delay of a fast flow by up to this multiple of its noise.
constexpr int kJitterFactor = 14;
constexpr DataRate kMinJitterTestRate = DataRate::from_mbps(4);
constexpr Duration kBasePeriod = 15s;
// On a short path, a round is long enough to see past a host's scheduling delays.
constexpr Duration kMinRound = 30ms;
constexpr Duration kMinStartRound = 10ms;
constexpr Duration kIdleTime = 3s;
// A delay that outlasts this many rounds of halving the rate, and this time, is no queue that bulk traffic causes.
constexpr int kRouteChangeRounds = 12;
constexpr Duration kMinRouteChangeTime = 3s;
// Per round. Above the plateau, growth starts at kProbeGrowth and rises with the square of the rounds spent there.
constexpr double kMaxGrowth = 1.6;
constexpr double kProbeGrowth = 1.02;
constexpr double kProbeAcceleration = 0.001;
// The least below the required rate. The queue of a replay or a rebuild can halve a saving channel several times, so
// below half of that rate the growth is kMaxGrowth.
constexpr double kRecoveryGrowth = 1.3;
// Bursts of a sender that is mostly idle must not raise the rate without bound.
constexpr double kMaxRateLead = 4;
// Added per round, so that flows on one path tend towards equal rates.
constexpr DataRate kAdditiveGrowth = DataRate::from_mbps(0.01);
// A queue of ours changes by more than this share of a round, per round, after a reduction.
constexpr double kMinDrainSlope = 0.04;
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
    base_delays_ = {kMaxBaseDelay, base_delays_[0]};
    base_period_start_ = now;
  }
  base_delays_[0] = std::min(base_delays_[0], sample);
  interval_delay_ = std::min(interval_delay_, sample);
}

void BulkRateController::add_acked_bytes(size_t size) {
  interval_acked_bytes_ += static_cast<double>(size);
  ++acked_count_;
}

void BulkRateController::set_initial_rate(DataRate rate) { initial_rate_ = std::max(kMinInitialRate, rate); }

void BulkRateController::set_base_delay(Duration delay) { base_delays_.fill(std::min(delay, kMaxBaseDelay)); }

void BulkRateController::note_backlog(Instant now) {
  // After a pause, the rate says nothing about the path any more.
  if (now - std::exchange(backlog_time_, now) <= kIdleTime) return;
  rate_ = initial_rate_;
  plateau_ = kUnlimitedRate;
}

void BulkRateController::note_timeout() {
  rate_ = std::max(kMinRate, rate_ * 0.5);
  acked_count_ = lost_count_ = 0;
}

double BulkRateController::get_window_bytes() const {
  const Duration round_trip = std::min(round_trip_, get_base_delay() + get_delay_threshold());
  return kMinWindowBytes +
         std::min(rate_.get_bytes(2 * round_trip + kMinRound), rate_.get_bytes(2 * get_base_delay()) + kMaxQueuedBytes);
}

Duration BulkRateController::get_round() const { return std::max(round_trip_, kMinRound); }

void BulkRateController::update(Instant now) {
  const Duration interval = now - interval_start_;
  if (interval < get_round() / 4) return;
  const bool was_limited = limit_time_ >= interval_start_;
  const Duration delay = std::exchange(interval_delay_, kNoSample);
  delivery_rate_ = (delivery_rate_ + DataRate{std::exchange(interval_acked_bytes_, 0) / to_seconds(interval)}) * 0.5;
  interval_start_ = now;
  update_noise(delay);
  // A slow flow sends about one batch per interval, so its least delay still has the jitter. A queue lasts for two.
  const Duration lasting_delay = rate_ < kMinJitterTestRate ? std::min(delay, recent_delays_[1]) : delay;

  if (drain_check_time_) {
    if (now >= *drain_check_time_) check_draining(now, delay);
  } else if (detect_heavy_loss(now) || lasting_delay > get_base_delay() + get_delay_threshold()) {
    reduce_rate(now);
  } else if (was_limited && rate_ < initial_rate_ + delivery_rate_ * kMaxRateLead) {
    increase_rate(now, std::min(interval, get_round()));
  }
}

void BulkRateController::update_noise(Duration delay) {
  const auto [last, second_last] = std::exchange(recent_delays_, {delay, recent_delays_[0]});
  if (second_last == kNoSample) return;
  noise_ = (7 * noise_ + std::min(kMaxQueueDelay, std::chrono::abs(delay - 2 * last + second_last) / 2)) / 8;
}

Duration BulkRateController::get_delay_threshold() const { return kMaxQueueDelay + kNoiseFactor * noise_; }

void BulkRateController::check_draining(Instant now, Duration delay) {
  // The first check sees losses from before the reduction. At a later one, a full queue has a constant delay too.
  if (drain_delay_ && detect_heavy_loss(now)) return reduce_rate(now);
  acked_count_ = lost_count_ = 0;
  loss_window_start_ = now;
  drain_check_time_.reset();
  const Duration excess = delay - get_base_delay();
  if (excess < get_delay_threshold() / 2) return;
  if (now - reduction_time_ > std::max(kMinRouteChangeTime, kRouteChangeRounds * get_round())) {
    plateau_ = kUnlimitedRate;
    return set_base_delay(delay);
  }
  const Duration step = scale_duration(get_round(), kMinDrainSlope);
  const std::optional<Duration> previous_delay = std::exchange(drain_delay_, delay);
  if (previous_delay && delay >= *previous_delay - step) {
    const bool is_flat = delay <= *previous_delay + step;
    if (is_flat && rate_ >= kMinJitterTestRate && excess < kJitterFactor * noise_) return set_base_delay(delay);
    if (excess < get_delay_threshold()) return;
    halve_rate(now);
  }
  drain_check_time_ = now + get_round();
}

bool BulkRateController::detect_heavy_loss(Instant now) {
  const uint64_t count = acked_count_ + lost_count_;
  if (count < kMinLossSamples || now - loss_window_start_ < get_round()) return false;
  const double loss = static_cast<double>(lost_count_) / static_cast<double>(count);
  loss_window_start_ = now;
  acked_count_ = lost_count_ = 0;
  return loss > kRandomLoss + kLossMargin / std::sqrt(count);
}

void BulkRateController::reduce_rate(Instant now) {
  plateau_ = std::clamp(delivery_rate_, rate_ * 0.35, rate_);
  rate_ = std::max(kMinRate, plateau_ * 0.85);
  // Until then, acknowledgements describe the old rate.
  drain_check_time_ = now + get_round();
  drain_delay_.reset();
  plateau_time_ = reduction_time_ = now;
}

// The queue persists, so other channels or live traffic fill the path too.
void BulkRateController::halve_rate(Instant now) {
  rate_ = std::max(kMinRate, rate_ * 0.5);
  plateau_ = std::min(plateau_, rate_ * 2);
  plateau_time_ = now;
}

void BulkRateController::increase_rate(Instant now, Duration interval) {
  // Until the first congestion, the rate rises as fast as feedback allows.
  const bool is_starting = plateau_ == kUnlimitedRate;
  const double round_seconds = to_seconds(is_starting ? std::max(round_trip_, kMinStartRound) : get_round());
  const double round_count = to_seconds(interval) / round_seconds;
  if (rate_ < plateau_) {
    rate_ = std::min({kMaxRate, plateau_, rate_ * std::pow(kMaxGrowth, round_count)});
    plateau_time_ = now;
    return;
  }
  const double calm_round_count = to_seconds(now - plateau_time_) / round_seconds;
  const double min_growth = rate_ < required_rate_ * 0.5 ? kMaxGrowth
                            : rate_ < required_rate_     ? kRecoveryGrowth
                                                         : kProbeGrowth;
  const double growth =
      std::clamp(kProbeGrowth + kProbeAcceleration * calm_round_count * calm_round_count, min_growth, kMaxGrowth);
  rate_ = std::min(kMaxRate, rate_ * std::pow(growth, round_count) + kAdditiveGrowth * round_count);
}

}  // namespace feedrelay
