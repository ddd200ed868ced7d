#include "daemon/worker_tuner.h"

#include "runtime/host_load.h"

namespace feedrelay {
namespace {

constexpr double kSharedHostRunQueueFraction = 0.03;
constexpr Duration kSharedHostMemory = 10s;

}  // namespace

void WorkerTuner::set_delay(Duration delay) {
  worker_.delay = delay;
  update_batching_interval();
}

void WorkerTuner::apply_sample(const NodeSample& sample) {
  relay_.set_utilization(worker_.worker_index, sample.busy_fractions.front());
  const Duration elapsed = sample.time - std::exchange(sample_time_, sample.time);
  const uint64_t previous_count = std::exchange(received_count_, sample.udp.received_datagrams);
  worker_.received_per_second = static_cast<double>(received_count_ - previous_count) / to_seconds(elapsed);
  if (worker_.role == Role::kEdge && worker_.worker_index == 0) {
    const Duration previous_time = std::exchange(run_queue_time_, read_run_queue_time());
    if (run_queue_time_ - previous_time > scale_duration(elapsed, kSharedHostRunQueueFraction))
      contention_time_ = sample.time;
  }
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
