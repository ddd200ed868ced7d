#include "transport/link/uplink_meter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "transport/link/path.h"

namespace feedrelay {
namespace {

// Two samples of each worker.
constexpr Duration kWindow = 190ms;
constexpr double kMaxLoss = 0.7;
// Fewer are a burst of loss on a few healthy paths.
constexpr double kMinLostPackets = 60;
constexpr int kMinLossyReviewCount = 3;
// Of the sites that are not weak, on an uplink with room.
constexpr double kMaxResidualLoss = 0.02;
constexpr double kDrainFactor = 0.97;
constexpr int kMaxCutCount = 5;
// Of the common loss. Media is sent in bursts, and loses more than single probes do.
constexpr double kMinProbeLossRatio = 0.25;
// The probes show a full uplink within this time.
constexpr Duration kProbeTime = 2 * kWindow;
// Repairs in flight and a keyframe account for less. Random loss that the repairs cover adds nothing to the lag.
constexpr Duration kMaxRepairLag = 300ms;
constexpr Duration kFailureMemory = 1min;
constexpr int kMaxFailureCount = 4;
constexpr Duration kMaxRecoveryTime = 3 * kWindow;
constexpr Duration kMaxRelapseTime = 2 * kWindow;
// A cut to the delivery rate leaves less than this of a full uplink's loss.
constexpr double kMinLossRatio = 0.8;
constexpr double kMinDeliveryRatio = 0.7;
constexpr double kMaxRepairFactor = 1.2;
constexpr Duration kMinForeignLossMemory = 3s;
constexpr Duration kMaxForeignLossMemory = 1min;
constexpr double kForeignLossNoise = 1.5;
// Per second. The rate doubles each second while some demand waits for it. Otherwise it grows slowly near the measured
// rate, and faster as that measurement ages.
constexpr double kFastGrowth = 0.7;
constexpr double kGrowthAcceleration = 0.04;
// Beyond this multiple of the demand, a limit has no effect.
constexpr double kIneffectiveFactor = 8;

}  // namespace

UplinkMeter::Measurement UplinkMeter::measure_window(Instant now, const std::vector<UplinkSample>& starts,
                                                     const std::vector<UplinkSample>& ends) {
  Measurement measurement;
  UplinkSample sum;
  double affected_links = 0;  // Of the workers whose loss lasts.
  for (size_t index = 0; index < ends.size(); ++index) {
    const UplinkSample& start = starts[index];
    const UplinkSample& end = ends[index];
    if (end.time > start.time)
      measurement.send_rate += {(end.sent_bytes - start.sent_bytes) / to_seconds(end.time - start.time)};
    if (end.lossy_review_count >= kMinLossyReviewCount) affected_links += end.reviewed_links - start.reviewed_links;
    sum.links.insert(sum.links.end(), end.links.begin(), end.links.end());
    measurement.demand += end.demand;
    measurement.has_waiting_subscriptions |= end.waiting_count > 0;
    for (const auto field : {&UplinkSample::sent_packets, &UplinkSample::lost_packets, &UplinkSample::reported_packets,
                             &UplinkSample::reviewed_links, &UplinkSample::round_trip_seconds})
      sum.*field += end.*field - start.*field;
  }
  const SiteLossTracker::Summary& sites = measurement.sites = sites_.update(now, sum.links, cut_count_ > 0);
  measurement.loss =
      std::min(sum.lost_packets / std::max(sum.reported_packets, 1.0) * sites.healthy_loss_ratio, kMaxLoss);
  measurement.common_loss = std::min(measurement.loss, sites.common_loss);
  measurement.is_reported = 2 * sum.reported_packets > sum.sent_packets;
  measurement.is_lasting =
      sum.lost_packets >= kMinLostPackets && sum.sent_packets > 0 && 2 * affected_links >= sum.reviewed_links;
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

  const Measurement measurement = measure_window(now, starts, samples);
  if (std::ranges::any_of(samples, &UplinkSample::is_kernel_limited) && measurement.send_rate > DataRate{}) {
    limit_ = std::min(limit_, measurement.get_delivery_rate() * kDrainFactor);
    candidate_rate_ = {};
    cut_time_ = now;
    settle_time_ = kWindow;
    return confirm_limit();
  }
  const bool is_limited = cut_count_ > 0 || is_confirmed();
  const bool passes_uplink = !probe_loss_ || *probe_loss_ > measurement.common_loss * kMinProbeLossRatio;
  needs_probes_ = measurement.loss > kCongestionLoss;
  has_common_loss_ = measurement.loss > kCongestionLoss && (is_limited || passes_uplink) &&
                     (measurement.common_loss > kMaxResidualLoss || (cut_count_ > 0 && !is_confirmed()));
  if (candidate_rate_ > DataRate{}) return review_relapse(now, measurement);
  if (uses_reference_sites_ && measurement.is_reported && measurement.sites.has_recovered_sites)
    return start_relapse_test(now, measurement);
  const bool is_loss_at_all_sites = measurement.loss > kCongestionLoss && measurement.sites.is_loss_at_all_sites;
  all_site_loss_start_ = is_loss_at_all_sites ? std::min(all_site_loss_start_, now) : kNever;
  const double delivered_fraction =
      measurement.demand > DataRate{} ? measurement.get_delivery_rate() / measurement.demand : 1;
  site_lag_ = measurement.loss > kCongestionLoss
                  ? std::max<Duration>(site_lag_ + from_seconds(to_seconds(elapsed) * (1 - delivered_fraction)), 0s)
                  : 0s;
  const bool are_sites_falling_behind = all_site_loss_start_ <= now - kProbeTime && site_lag_ > kMaxRepairLag;
  const bool is_new_loss =
      (passes_uplink || are_sites_falling_behind) && measurement.is_lasting &&
      measurement.common_loss > kCongestionLoss &&
      measurement.loss > kCongestionLoss + (now < foreign_loss_expiry_ ? foreign_loss_ * kForeignLossNoise : 0);
  // Loss is expected during an experiment, and above a confirmed rate, so less evidence suffices.
  const bool is_expected = cut_count_ > 0 || (confirmed_rate_ > DataRate{} && measurement.send_rate > confirmed_rate_);
  if (is_expected ? has_common_loss_ : is_new_loss) {
    settle_time_ = kWindow / 4 + measurement.round_trip;
    if (!is_limited) uses_reference_sites_ = !passes_uplink;
    return handle_loss(now, measurement);
  }
  if (measurement.common_loss <= kMaxResidualLoss && measurement.demand > DataRate{})
    loss_free_rates_ = {loss_free_rates_[1],
                        std::min(limit_, std::max(measurement.demand * kMaxRepairFactor,
                                                  measurement.send_rate * (1 / kMaxRepairFactor)))};
  if (cut_count_ > 0) {
    review_cut(now, measurement);
  } else if (limit_ < kUnlimitedRate) {
    raise_limit(now, elapsed, measurement);
  }
}

// The loss has ended after a cut.
void UplinkMeter::review_cut(Instant now, const Measurement& measurement) {
  if (is_confirmed()) {
    if (!has_recent_foreign_loss(now)) return confirm_limit();
    // The other cause may just have ended. If not, the loss returns.
    foreign_loss_expiry_ = kLongAgo;
    lift_limit();
  } else if (measurement.send_rate < std::min(limit_, measurement.demand) * kMinDeliveryRatio) {
    // The media has ended, or the sites limit their own rates.
    record_failure(now);
    lift_limit();
  } else if (measurement.is_reported && !uses_reference_sites_) {
    probe_loss_ ? confirm_limit() : start_relapse_test(now, measurement);
  } else if (now - cut_time_ > kMaxRecoveryTime) {
    attribute_loss_to_sites(now);
  }
}

void UplinkMeter::start_relapse_test(Instant now, const Measurement& measurement) {
  candidate_rate_ = has_common_loss_ ? std::min(limit_, measurement.get_delivery_rate()) * kDrainFactor : limit_;
  limit_ = std::max(limit_, measurement.demand) * kMaxRepairFactor;
  cut_time_ = now;
  settle_time_ = kWindow / 4 + measurement.round_trip;
}

void UplinkMeter::review_relapse(Instant now, const Measurement& measurement) {
  spdlog::debug("the peers lose {:.0f}% of {:.1f} Mbit/s without the limit", 100 * measurement.loss,
                measurement.send_rate.to_mbps());
  if (has_common_loss_ && (!uses_reference_sites_ || measurement.sites.has_relapsed_sites)) {
    limit_ = std::exchange(candidate_rate_, {});
    cut_time_ = now;
    settle_time_ = kWindow / 4 + measurement.round_trip;
    sites_.forget_recovery();
    // Other edges may be pausing a reference site that only this one has chosen.
    const int doubt_count = count_recent_failures(now) + (sites_.has_common_reference() ? 0 : 1);
    if (!uses_reference_sites_ || ++pass_count_ > doubt_count) confirm_limit();
  } else if (now - cut_time_ > kMaxRelapseTime) {
    record_failure(now);
    lift_limit();
  }
}

int UplinkMeter::count_recent_failures(Instant now) const {
  return now - failure_time_ < kFailureMemory ? failure_count_ : 0;
}

void UplinkMeter::record_failure(Instant now) {
  if (!uses_reference_sites_) return;
  failure_count_ = std::min(count_recent_failures(now) + 1, kMaxFailureCount);
  failure_time_ = now;
}

void UplinkMeter::confirm_limit() {
  cut_count_ = 0;
  uses_reference_sites_ = false;
  foreign_loss_expiry_ = failure_time_ = kLongAgo;
  confirmed_rate_ = limit_;
  ++confirmation_count_;
}

void UplinkMeter::handle_loss(Instant now, const Measurement& measurement) {
  const DataRate delivery_rate = measurement.get_delivery_rate();
  spdlog::debug("the peers lose {:.0f}% ({:.0f}% in common) of {:.1f} Mbit/s", 100 * measurement.loss,
                100 * measurement.common_loss, measurement.send_rate.to_mbps());
  max_loss_ = std::max(measurement.loss, cut_count_ > 0 ? max_loss_ : 0);
  // Loss is reported late, so the first measurement is too low for a comparison.
  const bool is_unaffected = measurement.loss > max_loss_ * kMinLossRatio && cut_count_ >= 2;
  // A full uplink delivers the same after a cut. Other loss leaves a fraction of each lower limit.
  const bool has_lost_throughput = cut_count_ >= 2 && delivery_rate < delivery_rate_ * kMinDeliveryRatio;
  delivery_rate_ = measurement.loss < kMaxLoss ? delivery_rate : DataRate{};
  if (is_unaffected || has_lost_throughput || cut_count_ == kMaxCutCount) return attribute_loss_to_sites(now);
  // If few repairs keep up with the demand, it may be only the bursts that exceed the uplink.
  const bool is_keeping_up = cut_count_ == 0 && delivery_rate >= measurement.demand &&
                             measurement.send_rate < measurement.demand * kMaxRepairFactor;
  const DataRate burst_limit = std::min(limit_, measurement.send_rate * 2) * 0.75;
  // Loss is reported late, and not at all by links that receive nothing. After a rise of the load, the rate before it
  // is the better estimate.
  const DataRate estimate = cut_count_ == 0 ? std::min(delivery_rate, loss_free_rates_[0]) : delivery_rate;
  limit_ = std::min(limit_, is_keeping_up ? std::max(delivery_rate, burst_limit) : estimate) * kDrainFactor;
  if (cut_count_ == 0 && measurement.send_rate > confirmed_rate_) limit_ = std::max(limit_, confirmed_rate_);
  ++cut_count_;
  cut_time_ = now;
}

void UplinkMeter::attribute_loss_to_sites(Instant now) {
  foreign_loss_memory_ =
      has_recent_foreign_loss(now) ? std::min(2 * foreign_loss_memory_, kMaxForeignLossMemory) : kMinForeignLossMemory;
  record_failure(now);
  foreign_loss_ = max_loss_;
  foreign_loss_expiry_ = now + foreign_loss_memory_;
  lift_limit();
}

void UplinkMeter::raise_limit(Instant now, Duration elapsed, const Measurement& measurement) {
  const double slow_growth = std::min(kGrowthAcceleration * to_seconds(now - cut_time_), kFastGrowth);
  // The further the limit has passed the measured rate without loss, the less that rate says about the present one.
  // Near that rate, loss is likely, and is reported two steps late.
  const double ratio = limit_ / confirmed_rate_;
  const double fast_growth = kFastGrowth * std::clamp(std::min(2 * ratio - 1.5, ratio), 0.5, kIneffectiveFactor);
  limit_ = limit_ * std::exp((measurement.has_waiting_subscriptions ? fast_growth : slow_growth) * to_seconds(elapsed));
  if (limit_ > measurement.demand * kIneffectiveFactor && !measurement.has_waiting_subscriptions) lift_limit();
}

bool UplinkMeter::has_recent_foreign_loss(Instant now) const {
  return now < foreign_loss_expiry_ + kMinForeignLossMemory;
}

void UplinkMeter::lift_limit() {
  if (cut_count_ > 0) settle_time_ = kWindow;
  limit_ = kUnlimitedRate;
  cut_count_ = pass_count_ = 0;
  uses_reference_sites_ = false;
  confirmed_rate_ = candidate_rate_ = {};
}

}  // namespace feedrelay
