#include "link/uplink_meter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "link/path.h"

namespace feedrelay {
namespace {

// Two samples of each worker.
constexpr Duration kWindow = 190ms;
constexpr double kMaxLoss = 0.7;
// Fewer are a burst of loss on a few healthy paths.
constexpr double kMinLostPackets = 60;
// Fewer sites say nothing about what they share, however many subscriptions they have.
constexpr size_t kMinLossySites = 4;
// A full uplink soon reaches most sites. A cut also ends the loss of a minority with slow last miles.
constexpr double kMinLossySiteFraction = 0.6;
constexpr ptrdiff_t kMaxLinksPerLossyLink = 3;
constexpr int kMinLossyReviewCount = 3;
// A full queue drops the ends of some batches in each tick, and not of all.
constexpr double kMinLossyFraction = 0.2;
constexpr double kDrainFactor = 0.97;
constexpr int kMaxCutCount = 5;
// A cut to the delivery rate leaves less than this of a full uplink's loss.
constexpr double kMinLossRatio = 0.8;
// Such a cut leaves at least this of the estimate of the delivery rate.
constexpr double kMinDeliveryRatio = 0.75;
constexpr double kMaxRepairFactor = 1.2;
constexpr Duration kMinForeignLossMemory = 3s;
constexpr Duration kMaxForeignLossMemory = 1min;
constexpr double kForeignLossNoise = 1.5;
// Per second. The rate doubles each second for suspended subscriptions. Otherwise it grows slowly near the measured
// rate, and faster as that measurement ages.
constexpr double kFastGrowth = 0.7;
constexpr double kGrowthAcceleration = 0.04;
// Beyond this multiple of the demand, a limit has no effect.
constexpr double kIneffectiveFactor = 8;

}  // namespace

void UplinkSample::add_review(std::vector<LinkLoss> links) {
  std::ranges::sort(links, {}, &LinkLoss::site);
  double site_count = 0;
  double lossy_count = 0;
  for (auto begin = links.begin(); begin != links.end(); ++site_count) {
    const auto end = std::ranges::upper_bound(links, begin->site, {}, &LinkLoss::site);
    sites.insert(begin->site);
    if (std::ranges::count(begin, end, true, &LinkLoss::is_lossy) * kMaxLinksPerLossyLink >= end - begin) {
      lossy_sites.insert(begin->site);
      ++lossy_count;
    }
    begin = end;
  }
  lossy_review_count = lossy_count > kMinLossyFraction * site_count ? lossy_review_count + 1 : 0;
  if (lossy_review_count > 0) return;
  sites.clear();
  lossy_sites.clear();
}

UplinkMeter::Measurement UplinkMeter::measure_window(const std::vector<UplinkSample>& starts,
                                                     const std::vector<UplinkSample>& ends) {
  Measurement measurement;
  UplinkSample sum;
  double affected_links = 0;  // Of the workers whose loss lasts.
  for (size_t index = 0; index < ends.size(); ++index) {
    const UplinkSample& start = starts[index];
    const UplinkSample& end = ends[index];
    if (end.time > start.time)
      measurement.send_rate += {(end.sent_bytes - start.sent_bytes) / to_seconds(end.time - start.time)};
    if (end.lossy_review_count >= kMinLossyReviewCount) {
      affected_links += end.reviewed_links - start.reviewed_links;
      sum.sites.insert(end.sites.begin(), end.sites.end());
      sum.lossy_sites.insert(end.lossy_sites.begin(), end.lossy_sites.end());
    }
    measurement.demand += end.demand;
    measurement.has_waiting_subscriptions |= end.waiting_count > 0;
    for (const auto field : {&UplinkSample::sent_packets, &UplinkSample::lost_packets, &UplinkSample::reviewed_links,
                             &UplinkSample::round_trip_seconds})
      sum.*field += end.*field - start.*field;
  }
  measurement.loss = std::min(sum.lost_packets / std::max(sum.sent_packets, 1.0), kMaxLoss);
  measurement.is_common =
      sum.lost_packets >= kMinLostPackets && sum.sent_packets > 0 && sum.lossy_sites.size() >= kMinLossySites &&
      static_cast<double>(sum.lossy_sites.size()) > kMinLossySiteFraction * static_cast<double>(sum.sites.size()) &&
      2 * affected_links >= sum.reviewed_links;
  measurement.round_trip = from_seconds(sum.round_trip_seconds / std::max(sum.reviewed_links, 1.0));
  return measurement;
}

void UplinkMeter::update(Instant now, const std::vector<UplinkSample>& samples) {
  const Duration elapsed = now - start_time_;
  if (elapsed < (settle_time_ > 0s ? settle_time_ : kWindow)) return;
  const std::vector<UplinkSample> starts = std::exchange(starts_, samples);
  start_time_ = now;
  // A window that includes a stall says nothing about rates.
  if (std::exchange(settle_time_, 0s) > 0s || elapsed > 3 * kWindow) return;

  const Measurement measurement = measure_window(starts, samples);
  const bool is_new_loss =
      measurement.is_common &&
      measurement.loss > kCongestionLoss + (now < foreign_loss_expiry_ ? foreign_loss_ * kForeignLossNoise : 0);
  if (cut_count_ > 0 ? measurement.loss > kCongestionLoss : is_new_loss) {
    settle_time_ = kWindow + measurement.round_trip;
    return handle_loss(now, measurement);
  }
  if (cut_count_ > 0 && now < foreign_loss_expiry_ + kMinForeignLossMemory) {
    // The other cause may just have ended. If not, the loss returns.
    foreign_loss_expiry_ = kLongAgo;
    lift_limit();
  } else if (std::exchange(cut_count_, 0) > 0) {
    confirmed_rate_ = limit_;
    ++confirmation_count_;
  } else if (limit_ < kUnlimitedRate) {
    raise_limit(now, elapsed, measurement);
  }
}

void UplinkMeter::handle_loss(Instant now, const Measurement& measurement) {
  const DataRate delivery_rate = measurement.get_delivery_rate();
  spdlog::debug("the subscribers lose {:.0f}% of {:.1f} Mbit/s", 100 * measurement.loss,
                measurement.send_rate.to_mbps());
  const DataRate last_delivery_rate = std::exchange(last_delivery_rate_, delivery_rate);
  has_responded_ =
      cut_count_ > 0 && measurement.loss < last_loss_ / 2 && delivery_rate > last_delivery_rate * kMinDeliveryRatio;
  // Loss is reported late, so the first measurement is too low for a comparison.
  const bool is_unaffected =
      measurement.loss > std::exchange(last_loss_, measurement.loss) * kMinLossRatio && cut_count_ >= 2;
  if (is_unaffected || cut_count_ == kMaxCutCount) {
    const bool is_repeated = now < foreign_loss_expiry_ + kMinForeignLossMemory;
    foreign_loss_memory_ =
        is_repeated ? std::min(2 * foreign_loss_memory_, kMaxForeignLossMemory) : kMinForeignLossMemory;
    foreign_loss_ = measurement.loss;
    foreign_loss_expiry_ = now + foreign_loss_memory_;
    return lift_limit();
  }
  // If few repairs keep up with the demand, it may be only the bursts that exceed the uplink.
  const bool is_keeping_up = cut_count_ == 0 && delivery_rate >= measurement.demand &&
                             measurement.send_rate < measurement.demand * kMaxRepairFactor;
  const DataRate burst_limit = std::min(limit_, measurement.send_rate * 2) * 0.75;
  limit_ = std::min(limit_, std::max(delivery_rate, is_keeping_up ? burst_limit : DataRate{})) * kDrainFactor;
  // If the limit has just risen too far, the rate before that is more exact than an estimate from loss.
  if (cut_count_ == 0 && measurement.send_rate > confirmed_rate_) limit_ = std::max(limit_, confirmed_rate_);
  ++cut_count_;
  cut_time_ = now;
}

void UplinkMeter::raise_limit(Instant now, Duration elapsed, const Measurement& measurement) {
  const double slow_growth = std::min(kGrowthAcceleration * to_seconds(now - cut_time_), kFastGrowth);
  limit_ = limit_ * std::exp((measurement.has_waiting_subscriptions ? kFastGrowth : slow_growth) * to_seconds(elapsed));
  if (limit_ > measurement.demand * kIneffectiveFactor && !measurement.has_waiting_subscriptions) lift_limit();
}

void UplinkMeter::lift_limit() {
  limit_ = kUnlimitedRate;
  cut_count_ = 0;
  confirmed_rate_ = {};
  has_responded_ = false;
}

}  // namespace feedrelay
