#include "roles/subscriber/capacity_probe.h"

#include <algorithm>
#include <cmath>

#include "transport/link/path.h"

namespace feedrelay {
namespace {

constexpr Duration kWindow = 250ms;
// Until the senders have passed the capacity, apart from the round trip.
constexpr Duration kMinCycleDuration = 500ms;
// The granted rate doubles in this time from the start of a cycle.
constexpr Duration kDoublingTime = 700ms;
constexpr double kStartGain = 0.95;
// Per doubling time, while loss would endanger the feeds.
constexpr double kSlowGrowth = 0.2;
// The arriving rate varies this much on a full link.
constexpr double kRateNoise = 0.02;
constexpr Duration kCongestionQueueDelay = 30ms;
constexpr double kMaxRandomLoss = 0.4;
// A rate of 0 could not grow.
constexpr DataRate kMinCapacity = DataRate::from_mbps(0.1);

}  // namespace

void CapacityProbe::add_sample(const Sample& sample, Duration round_trip) {
  samples_.push_back(sample);
  while (samples_.size() > 2 && sample.time - samples_[1].time >= kWindow) samples_.pop_front();
  const Sample& first = samples_.front();
  if (sample.time - first.time < kWindow) return;
  const auto received_bytes = static_cast<double>(sample.received_bytes - first.received_bytes);
  const auto lost_bytes = static_cast<double>(sample.lost_bytes - first.lost_bytes);
  const double loss = lost_bytes / std::max(received_bytes + lost_bytes, 1.0);
  arrival_rate_ = {received_bytes / to_seconds(sample.time - first.time)};
  min_losses_[1] = std::min(min_losses_[1], loss);
  // Jitter delays only some messages.
  const bool has_queue = std::ranges::all_of(samples_, [&](const Sample& other) {
    return sample.time - other.time > kWindow / 2 || other.queue_delay > kCongestionQueueDelay;
  });
  const bool is_congested = has_queue || loss > random_loss_ + kCongestionLoss;
  if (is_congested && sample.time - cycle_start_ >= kMinCycleDuration + round_trip) start_cycle(sample.time);
}

void CapacityProbe::restart(Instant now) {
  min_losses_ = {};
  start_cycle(now);
}

// Loss that lasts through the slow parts of two cycles does not come from the rate, and is no reason to lower it.
void CapacityProbe::start_cycle(Instant now) {
  cycle_start_ = now;
  capacity_ = std::max(arrival_rate_, kMinCapacity);
  random_loss_ = std::min(min_losses_[0], min_losses_[1]);
  min_losses_ = {min_losses_[1], kMaxRandomLoss};
}

DataRate CapacityProbe::get_rate(Instant now, bool tolerates_loss) const {
  const double age = to_seconds(now - cycle_start_) / to_seconds(kDoublingTime);
  double gain = kStartGain + std::pow(age, 3);
  if (!tolerates_loss) gain = std::min(gain, 1 + kSlowGrowth * age);
  // More arrives than before, so the capacity has grown by an unknown amount.
  gain *= std::pow(std::max(arrival_rate_ / capacity_ - kRateNoise, 1.0), 3);
  return std::min(capacity_ * (gain / (1 - random_loss_)), kUnlimitedRate);
}

}  // namespace feedrelay
