#include "app/daemon/worker_tuner.h"

namespace feedrelay {

void WorkerTuner::set_config(const NetworkConfig& config) {
  worker_.delay = config.delay;
  host_load_.set_peer_count(static_cast<size_t>(std::ranges::count(config.nodes, Role::kEdge, &NodeConfig::role)));
  update_batching_interval();
}

void WorkerTuner::apply_sample(const NodeSample& sample) {
  relay_.set_utilization(worker_.worker_index, sample.busy_fractions.front());
  const Duration elapsed = sample.time - std::exchange(sample_time_, sample.time);
  const uint64_t previous_count = std::exchange(received_count_, sample.udp.received_datagrams);
  worker_.received_per_second = static_cast<double>(received_count_ - previous_count) / to_seconds(elapsed);
  if (worker_.role == Role::kEdge && worker_.worker_index == 0) {
    const double host_load = host_load_.measure_load(read_thread_times(sample.time), read_cpu_ticks);
    relay_.set_host_utilization(std::max(host_load, quota_ ? quota_->measure_usage(sample.time) : 0),
                                host_load_.is_competing());
  }
  worker_.competes_for_cores = host_load_.is_competing();
  worker_.has_spare_slack = slack_.add_sample(sample.time, worker_.delay, sample.status, sample.busy_fractions.front());
  update_batching_interval();
}

void WorkerTuner::update_batching_interval() {
  const BatchingPolicy policy = choose_batching_policy(worker_);
  network_.set_batching_interval(policy.interval);
  loop_.set_batching_interval(policy.interval, [this, policy](Instant deadline) {
    if (relay_.is_pacing(worker_.worker_index)) return policy.pacing_timer_slack;
    if (!policy.has_exact_ticks) return policy.timer_slack;
    return std::min(policy.timer_slack, relay_.get_tick_time(worker_.worker_index, deadline) - deadline);
  });
}

}  // namespace feedrelay
