#include "daemon/worker_tuner.h"

#include "transport/timing.h"

namespace feedrelay {
namespace {

// A small edge spends more on wake-ups than on its datagrams. The longer interval adds at most half of itself to the
// error of a first clock offset.
constexpr Duration kSmallEdgeBatchingInterval = 10ms;
// Among hundreds of edges on one host, this interval saves a quarter of their CPU time if it applies to timers too.
constexpr Duration kSharedHostBatchingInterval = 20ms;
constexpr double kSharedHostRunQueueFraction = 0.03;
constexpr Duration kSharedHostMemory = 10s;
// So few fit in any socket buffer.
constexpr double kMaxDatagramsPerLongInterval = 20;
// A drop may mean that the host's limit for socket buffers is too low for a long interval.
constexpr Duration kDropMemory = 1min;
// /proc/stat counts in steps of 10 ms.
constexpr Duration kHostSampleInterval = 400ms;
// The kernel leaves the rest of the time idle even while threads wait for cores.
constexpr double kFullHostLoad = 0.955;
// Below this it is read less often, because hundreds of edges may share a host.
constexpr double kModerateHostLoad = 0.7;

}  // namespace

void WorkerTuner::set_delay(Duration delay) {
  delay_ = delay;
  update_batching_interval();
}

void WorkerTuner::apply_sample(const NodeSample& sample) {
  if (role_ == Role::kEdge && worker_index_ == 0 && sample.time >= host_sample_time_) {
    const double load = host_load_.measure_load(read_scheduler_times(), read_cpu_ticks);
    relay_.set_host_load(load / kFullHostLoad);
    if (host_load_.get_run_queue_fraction() > kSharedHostRunQueueFraction)
      contention_end_ = sample.time + kSharedHostMemory;
    host_sample_time_ = sample.time + kHostSampleInterval * (load > 0 && load < kModerateHostLoad ? 3 : 1);
  }
  relay_.set_utilization(worker_index_, sample.busy_fractions.front());
  if (std::exchange(drop_count_, sample.udp.receive_drops) != sample.udp.receive_drops) drop_time_ = sample.time;
  const uint64_t received_count =
      sample.udp.received_datagrams - std::exchange(received_count_, sample.udp.received_datagrams);
  received_per_second_ =
      static_cast<double>(received_count) / to_seconds(sample.time - std::exchange(sample_time_, sample.time));
  update_batching_interval();
}

Duration WorkerTuner::get_shortest_interval() const { return std::min<Duration>(delay_ / 320, 1ms); }

Duration WorkerTuner::choose_batching_interval() const {
  if (delay_ <= kLongDelay || sample_time_ - drop_time_ < kDropMemory) return get_shortest_interval();
  // The other workers receive their packets from worker 0, and would answer every claim an interval later.
  const bool is_small_edge =
      role_ == Role::kEdge && worker_index_ == 0 &&
      received_per_second_ * to_seconds(kSmallEdgeBatchingInterval) < kMaxDatagramsPerLongInterval;
  if (!is_small_edge) return kLongDelayBatchingInterval;
  return sample_time_ < contention_end_ ? kSharedHostBatchingInterval : kSmallEdgeBatchingInterval;
}

void WorkerTuner::update_batching_interval() {
  const Duration interval = choose_batching_interval();
  const Duration slack = interval == kSmallEdgeBatchingInterval ? kLongDelayBatchingInterval : interval;
  // The timers of an edge pace last miles with short queues.
  const Duration pacing_slack = role_ == Role::kEdge ? 0ms : get_shortest_interval();
  loop_.set_batching_interval(interval, [this, slack, pacing_slack] {
    return delay_ <= kLongDelay || relay_.is_pacing(worker_index_) ? pacing_slack : slack;
  });
}

}  // namespace feedrelay
