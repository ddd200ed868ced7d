#include "roles/relay/load_board.h"

#include <numeric>
#include <utility>

namespace feedrelay {
namespace {

// Of a configured uplink. The rest is for control messages and handshakes.
constexpr double kMediaShare = 0.975;
// A configured rate is exact, so it needs no reserve for the error of a measurement.
constexpr double kConfiguredRateFactor = 1.05;
// As long as a sample of the CPU utilization.
constexpr Duration kSendRateWindow = 250ms;

}  // namespace

LoadBoard::Totals LoadBoard::publish(Instant now, size_t worker_index, const Entry& entry, DataRate configured_rate) {
  const std::lock_guard lock(mutex_);
  WorkerLoad& load = loads_[worker_index];
  const double cpu_utilization = load.cpu_utilization;
  load = entry.load;
  load.cpu_utilization = cpu_utilization;
  // The worker has its shard's share of the node's feeds, and a worker's share of their streams.
  load.feed_cost *= static_cast<double>(loads_.size()) / static_cast<double>(shard_count_);
  const UplinkSample previous = std::exchange(uplink_samples_[worker_index], entry.uplink);
  if (const double elapsed = to_seconds(entry.uplink.time - previous.time); elapsed > 0) {
    const DataRate rate{(entry.uplink.sent_bytes - previous.sent_bytes) / elapsed};
    const DataRate spare_rate{(entry.uplink.spare_bytes - previous.spare_bytes) / elapsed};
    const double weight = std::min(1.0, elapsed / to_seconds(kSendRateWindow));
    send_rates_[worker_index] += (rate - send_rates_[worker_index]) * weight;
    guaranteed_rates_[worker_index] += (rate - spare_rate - guaranteed_rates_[worker_index]) * weight;
  }
  stream_rates_[worker_index] = entry.stream_rate;
  meter_.update(now, uplink_samples_);
  demand_ = {};
  for (const UplinkSample& sample : uplink_samples_) demand_ += sample.demand;
  totals_.stream_rate = std::accumulate(stream_rates_.begin(), stream_rates_.end(), DataRate{});
  totals_.uplink_rate =
      std::min(meter_.get_limit(), configured_rate * (configured_rate < kUnlimitedRate ? kMediaShare : 1));
  totals_.is_uplink_measured = meter_.get_limit() < configured_rate;
  totals_.is_experiment = meter_.is_experiment() && totals_.is_uplink_measured;
  totals_.last_reference_site = totals_.is_experiment ? meter_.find_last_reference_site() : std::nullopt;
  totals_.cut_time = meter_.get_cut_time();
  totals_.is_full =
      demand_ * kRepairFactor > meter_.get_limit() || meter_.has_common_loss() ||
      std::ranges::any_of(uplink_samples_, [](const UplinkSample& sample) { return sample.waiting_count > 0; });
  totals_.confirmation_count = meter_.get_confirmation_count();
  // What a measured limit gains goes to the catch-up of the served subscriptions before any other resumes.
  const DataRate guaranteed_rate = std::accumulate(guaranteed_rates_.begin(), guaranteed_rates_.end(), DataRate{});
  uplink_utilization_ = std::max(demand_ / (configured_rate * kConfiguredRateFactor),
                                 std::max(demand_, guaranteed_rate * (1 / kRepairFactor)) / meter_.get_limit());
  send_rate_ = std::accumulate(send_rates_.begin(), send_rates_.end(), DataRate{});
  return totals_;
}

std::optional<DataRate> LoadBoard::exchange_probe_loss(double loss) {
  const std::lock_guard lock(mutex_);
  meter_.set_probe_loss(loss);
  return meter_.needs_probes() ? std::optional(demand_) : std::nullopt;
}

void LoadBoard::set_utilization(size_t worker_index, double busy_fraction) {
  const std::lock_guard lock(mutex_);
  loads_[worker_index].cpu_utilization = busy_fraction;
}

void LoadBoard::set_host_utilization(double busy_fraction, bool is_competing) {
  const std::lock_guard lock(mutex_);
  host_utilization_ = busy_fraction;
  totals_.is_competing = is_competing;
}

void LoadBoard::set_shard_count(size_t shard_count) {
  const std::lock_guard lock(mutex_);
  shard_count_ = shard_count;
}

WorkerLoad LoadBoard::get_load() const {
  const std::lock_guard lock(mutex_);
  WorkerLoad total{.uplink_utilization = uplink_utilization_,
                   .send_ratio = demand_ > DataRate{} ? send_rate_ / demand_ : 1,
                   .host_utilization = host_utilization_};
  // A limit that is only an experiment moves no subscription.
  for (WorkerLoad load : loads_) {
    if (meter_.is_experiment() && load.is_uplink_limited) load.served_fraction = WorkerLoad::kNotMeasured;
    total.merge(load);
  }
  // Links that lose packets have no time to wait until the workers are late as well.
  if (meter_.is_confirmed() && demand_ > meter_.get_limit() && send_rate_ * kRepairFactor > meter_.get_limit())
    total.merge({.served_fraction = meter_.get_limit() / (demand_ * kRepairFactor), .is_uplink_limited = true});
  return total;
}

DataRate LoadBoard::get_stream_rate() const {
  const std::lock_guard lock(mutex_);
  return totals_.stream_rate;
}

}  // namespace feedrelay
