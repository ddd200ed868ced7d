#include "control/admission/edge/load_shedder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "transport/link/load_meter.h"

namespace feedrelay {
namespace {

constexpr Duration kAveragingTime = 300ms;
// Keyframes make the cost swing. A larger fall is a change of the capacity, and counts at once.
constexpr Duration kPeakCostMemory = 1s;
constexpr double kMaxCostSwing = 1.25;
// A pseudo-sample, so that an edge without load has an estimate: what receiving one feed costs.
constexpr double kPriorUtilization = 0.02;
// A worker's own utilization shows nothing of a shared host until that is full, and then all its nodes are late at
// once. The rest is for what a path cut or a crash costs them.
constexpr double kMaxHostUtilization = 0.85;
// A host's load dips while delivery is disturbed, and shows a newcomer's whole cost only seconds later. So on a host
// that has been busy for some time, the means of that time limit the room too. The start of its nodes is too short for
// that.
constexpr Duration kHostAveragingTime = 4s;
constexpr double kBusyHostUtilization = 0.65;
// Of what an overloaded worker has served. The rest lets the remaining subscriptions catch up.
constexpr double kRetainedFraction = 0.95;
// Until a worker has measured the effect of a new limit.
constexpr Duration kSettleTime = LoadMeter::kMeasurementTime;
// An uplink's limit rises until it is too high again. Newcomers wait until it has stood for longer than that takes.
constexpr Duration kUplinkProbeTime = 3s;
// Subscriptions of nearly the same rank do not displace each other, so that noise in two edges' limits moves none.
constexpr double kDisplaceableFraction = 0.1;

}  // namespace

void LoadShedder::set_typical_bitrate(DataRate bitrate) { prior_load_ = bitrate * kFeedCost; }

void LoadShedder::add_subscription(const Key& key, FeedKey feed, DataRate bitrate) {
  // One that fits the measured capacity displaces nobody.
  if (!has_lag_ && served_load_ + bitrate <= capacity_) limit_ = std::max(limit_, served_load_ + bitrate + DataRate{1});
  const auto entry = subscriptions_.emplace(key, Subscription{feed, bitrate}).first;
  served_load_ += bitrate;
  ++served_counts_[feed];
  if (entry != subscriptions_.begin() && !std::prev(entry)->second.is_served) set_served(entry->second, false);
}

void LoadShedder::remove_subscription(const Key& key) {
  const auto entry = subscriptions_.find(key);
  set_served(entry->second, false);
  --shed_count_;
  subscriptions_.erase(entry);
}

void LoadShedder::set_served(Subscription& subscription, bool is_served) {
  const bool was_served = std::exchange(subscription.is_served, is_served);
  if (was_served == is_served) return;
  served_load_ = std::max(DataRate{}, served_load_ + subscription.bitrate * (was_served ? -1 : 1));
  shed_count_ = was_served ? shed_count_ + 1 : shed_count_ - 1;
  if (!was_served) {
    ++served_counts_[subscription.feed];
  } else if (--served_counts_[subscription.feed] == 0) {
    served_counts_.erase(subscription.feed);
  }
}

DataRate LoadShedder::get_cost(FeedKey feed, DataRate bitrate) const {
  return bitrate * (has_feed_costs_ && bottleneck_ == Denial::kCpuSaturated && !served_counts_.contains(feed)
                        ? kFeedStartCost
                        : 1);
}

DataRate LoadShedder::get_own_room() const {
  return std::min(get_room_for_moves(), std::max(DataRate{}, host_capacity_ - served_load_));
}

DataRate LoadShedder::get_room_for_moves() const {
  const bool is_probing = sample_time_ - uplink_overload_time_ < kUplinkProbeTime;
  return shed_count_ > 0 || is_probing || has_lag_ ? DataRate{} : std::max(DataRate{}, capacity_ - served_load_);
}

std::vector<PeerId> LoadShedder::update(Instant now, const WorkerLoad& load) {
  // Subscriptions that were added since the last update may exceed the limit.
  std::vector<PeerId> changed_peers = apply_limit();
  estimate_capacity(now, load);
  adjust_limit(now, load);
  if (load.starved_rank) {
    shed_from(*load.starved_rank);
    raise_time_ = now;
  }
  spdlog::log(is_saturated() ? spdlog::level::debug : spdlog::level::trace,
              "CPU {:.2f}, host {:.2f}, uplink {:.2f}, served fraction {:.2f}; serves {:.1f} of {:.1f} Mbit/s, and has "
              "shed {} of {}",
              load.cpu_utilization, load.host_utilization, load.uplink_utilization, load.served_fraction,
              served_load_.to_mbps(), capacity_.to_mbps(), shed_count_, subscriptions_.size());
  for (const PeerId peer : apply_limit()) changed_peers.push_back(peer);
  return changed_peers;
}

// Fixed costs are extrapolated too, so the estimate is too low until the load is near it.
void LoadShedder::estimate_capacity(Instant now, const WorkerLoad& load) {
  const double elapsed = to_seconds(std::min<Duration>(now - std::exchange(sample_time_, now), kEdgeReportInterval));
  const double weight = 1 - std::exp(-elapsed / to_seconds(kAveragingTime));
  has_lag_ = load.has_lag;
  is_busy_ = load.cpu_utilization >= kSaturatedUtilization;
  has_gateway_shortage_ = load.has_gateway_shortage;
  mean_utilization_ += (load.cpu_utilization - mean_utilization_) * weight;
  mean_load_ += (served_load_ - mean_load_) * weight;
  mean_sent_load_ += (served_load_ * load.send_ratio - mean_sent_load_) * weight;
  // Catch-up takes whatever CPU time is left, and ends. So does an interruption of the feeds, which must resume nobody.
  const DataRate measured_load = std::clamp(mean_load_, mean_sent_load_ * (1 / kRepairFactor),
                                            shed_count_ > 0 ? mean_sent_load_ * kRepairFactor : kUnlimitedRate);
  const double cost = (mean_utilization_ + kPriorUtilization) / (measured_load + prior_load_).bytes_per_second;
  peak_cost_ = std::clamp(cost + (peak_cost_ - cost) * std::exp(-elapsed / to_seconds(kPeakCostMemory)), cost,
                          cost * kMaxCostSwing);
  const DataRate cpu_capacity = DataRate{(kSaturatedUtilization + kPriorUtilization) / peak_cost_} - prior_load_;
  const bool has_uplink_sample = load.uplink_utilization > 0 && !served_counts_.empty();
  const DataRate uplink_capacity =
      has_uplink_sample ? served_load_ * (kSaturatedUtilization / load.uplink_utilization) : kUnlimitedRate;
  capacity_ = load.is_overloaded() ? DataRate{} : std::min(cpu_capacity, uplink_capacity);
  estimate_host_capacity(elapsed, load.host_utilization);
  const bool is_uplink_limited = load.is_overloaded() ? load.is_uplink_limited : uplink_capacity < cpu_capacity;
  if (load.is_overloaded() && is_uplink_limited) uplink_overload_time_ = now;
  bottleneck_ = is_uplink_limited || now - uplink_overload_time_ < kUplinkProbeTime ? Denial::kUplinkSaturated
                                                                                    : Denial::kCpuSaturated;
}

// The other processes are taken to grow with this one.
void LoadShedder::estimate_host_capacity(double elapsed_seconds, double host_utilization) {
  const auto extrapolate_load = [this](DataRate load, double utilization) {
    return (load + prior_load_) * (kMaxHostUtilization / utilization) - prior_load_;
  };
  const double weight = 1 - std::exp(-elapsed_seconds / to_seconds(kHostAveragingTime));
  past_host_utilization_ += (host_utilization - past_host_utilization_) * weight;
  past_load_ += (served_load_ - past_load_) * weight;
  host_capacity_ = host_utilization > 0 ? extrapolate_load(mean_load_, host_utilization) : kUnlimitedRate;
  if (past_host_utilization_ > kBusyHostUtilization)
    host_capacity_ = std::min(host_capacity_, extrapolate_load(past_load_, past_host_utilization_));
}

void LoadShedder::adjust_limit(Instant now, const WorkerLoad& load) {
  if (now < (load.is_overloaded() ? cut_time_ + kSettleTime : std::max(cut_time_, raise_time_) + kAveragingTime / 2))
    return;
  if (load.is_overloaded()) {
    limit_ = find_limit(load);
    spdlog::log(served_counts_.empty() || shed_count_ > 0 ? spdlog::level::debug : spdlog::level::warn,
                "the node is overloaded ({}), and reduces its load from {:.0f} to {:.0f} Mbit/s",
                get_reason_name(bottleneck_), served_load_.to_mbps(), limit_.to_mbps());
    // A worker that is always busy has measured the cost of what it served, and not of what it was asked for.
    if (!load.is_uplink_limited) {
      mean_utilization_ = 1;
      mean_sent_load_ = mean_load_ = limit_ * (1 / kRetainedFraction);
    }
    cut_time_ = now;
  } else if (shed_count_ == 0) {
    limit_ = kUnlimitedRate;
  } else if (load.served_fraction != WorkerLoad::kNotMeasured && load.has_lag) {
    // Nobody lacks a packet yet, so the limit follows the measurement until the floor, and not only its dips.
    if (!load.is_at_floor) limit_ = std::max(limit_, find_limit(load));
    if (!load.is_at_floor) cut_time_ = now;
  } else if (capacity_ > limit_) {
    raise_limit();
    raise_time_ = now;
  }
}

// The load of the first subscriptions that fit the measured capacity together with their feeds.
DataRate LoadShedder::find_limit(const WorkerLoad& load) const {
  const double feed_cost = has_feed_costs_ ? load.feed_cost : 0;
  std::vector<std::pair<DataRate, DataRate>> prefixes;  // The load, and the bitrate of its feeds.
  std::set<FeedKey> feeds;
  std::pair<DataRate, DataRate> total;
  DataRate capacity;
  for (const auto& [key, subscription] : subscriptions_) {
    total.first += subscription.bitrate;
    if (feeds.insert(subscription.feed).second) total.second += subscription.bitrate;
    prefixes.push_back(total);
    if (subscription.is_served) capacity = (total.first + total.second * feed_cost) * load.served_fraction;
  }
  DataRate limit;
  for (const auto& [prefix_load, feed_load] : prefixes) {
    if (prefix_load * (1 / kRetainedFraction) + feed_load * feed_cost <= capacity) limit = prefix_load;
  }
  // One byte per second absorbs rounding.
  return limit + DataRate{1};
}

void LoadShedder::shed_from(ServiceRank rank) {
  DataRate load{1};
  for (auto entry = subscriptions_.begin(); entry != subscriptions_.lower_bound({rank}); ++entry)
    load += entry->second.bitrate;
  limit_ = std::min(limit_, load);
}

void LoadShedder::raise_limit() {
  DataRate room = capacity_ - served_load_;
  DataRate load = served_load_;
  std::set<FeedKey> opened_feeds;
  for (const auto& [key, subscription] : subscriptions_) {
    if (subscription.is_served) continue;
    room -= opened_feeds.insert(subscription.feed).second ? get_cost(subscription.feed, subscription.bitrate)
                                                          : subscription.bitrate;
    // An idle edge has no estimate, and has to try.
    if (room < DataRate{} && load >= subscription.bitrate * 0.5) break;
    load += subscription.bitrate;
  }
  // One byte per second absorbs rounding.
  if (load > served_load_) limit_ = std::max(limit_, load + DataRate{1});
}

std::vector<PeerId> LoadShedder::apply_limit() {
  displaceable_rank_.reset();
  if (limit_ >= kUnlimitedRate) return {};
  std::vector<PeerId> changed_peers;
  const DataRate displaceable_load = std::min(limit_, served_load_) * (1 - kDisplaceableFraction);
  DataRate load;
  for (auto& [key, subscription] : subscriptions_) {
    load += subscription.bitrate;
    if (load <= displaceable_load) displaceable_rank_ = key.rank;
    if (subscription.is_served == (load <= limit_)) continue;
    set_served(subscription, load <= limit_);
    changed_peers.push_back(key.peer);
  }
  FEEDRELAY_CHECK(
      std::ranges::is_partitioned(subscriptions_, [](const auto& entry) { return entry.second.is_served; }));
  return changed_peers;
}

}  // namespace feedrelay
