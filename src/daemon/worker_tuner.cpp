#include "daemon/worker_tuner.h"

namespace feedrelay {
namespace {

constexpr double kSharedHostRunQueueFraction = 0.03;
constexpr Duration kSharedHostMemory = 10s;
constexpr Duration kDropMemory = 1min;
// /proc/stat counts in steps of 10 ms.
constexpr Duration kHostSampleInterval = 400ms;
// The kernel leaves the rest of the time idle even while threads wait for cores.
constexpr double kFullHostLoad = 0.955;
// Below this it is read less often, because hundreds of edges may share a host.
constexpr double kModerateHostLoad = 0.7;

}  // namespace

void WorkerTuner::set_delay(Duration delay) {
  worker_.delay = delay;
  update_batching_interval();
}

void WorkerTuner::apply_sample(const NodeSample& sample) {
  if (worker_.role == Role::kEdge && worker_.worker_index == 0 && sample.time >= host_sample_time_) {
    const double load = host_load_.measure_load(read_scheduler_times(), read_cpu_ticks);
    relay_.set_host_load(load / kFullHostLoad);
    if (host_load_.get_run_queue_fraction() > kSharedHostRunQueueFraction) contention_time_ = sample.time;
    host_sample_time_ = sample.time + kHostSampleInterval * (load > 0 && load < kModerateHostLoad ? 3 : 1);
  }
  relay_.set_utilization(worker_.worker_index, sample.busy_fractions.front());
  const UdpCounters previous = std::exchange(udp_counters_, sample.udp);
  if (sample.udp.receive_drops != previous.receive_drops) drop_time_ = sample.time;
  worker_.received_per_second = static_cast<double>(sample.udp.received_datagrams - previous.received_datagrams) /
                                to_seconds(sample.time - std::exchange(sample_time_, sample.time));
  worker_.has_recent_drops = sample.time - drop_time_ < kDropMemory;
  worker_.waits_for_cores = sample.time - contention_time_ < kSharedHostMemory;
  update_batching_interval();
}

void WorkerTuner::update_batching_interval() {
  const BatchingPolicy policy = choose_batching_policy(worker_);
  loop_.set_batching_interval(policy.interval, [this, policy] {
    return relay_.is_pacing(worker_.worker_index) ? policy.pacing_timer_slack : policy.timer_slack;
  });
}

}  // namespace feedrelay
