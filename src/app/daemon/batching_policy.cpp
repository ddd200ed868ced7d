#include "app/daemon/batching_policy.h"

#include "transport/link/timing.h"

namespace feedrelay {
namespace {

// A small edge spends more on wake-ups than on its datagrams. The longer interval adds at most half of itself to the
// error of a first clock offset.
constexpr Duration kSmallEdgeInterval = 10ms;
// Among hundreds of edges on one host, this interval saves a quarter of their CPU time if it applies to timers too.
constexpr Duration kSharedHostInterval = 20ms;
// So few fit in any socket buffer.
constexpr double kMaxSmallEdgeDatagramCount = 20;
// Of a socket buffer, by the mean input of one interval. The rest is for keyframes.
constexpr double kMaxBufferFill = 0.125;

}  // namespace

BatchingPolicy choose_batching_policy(const WorkerConditions& worker) {
  const Duration short_interval = std::min<Duration>(worker.delay / 320, 1ms);
  // The timers of an edge pace last miles with short queues.
  const Duration pacing_slack = worker.role == Role::kEdge ? 0ms : short_interval;
  if (worker.delay <= kLongDelay) return {short_interval, pacing_slack, pacing_slack};
  // The other workers receive their packets from worker 0, and would answer every claim an interval later.
  const bool is_small_edge = worker.role == Role::kEdge && worker.worker_index == 0 &&
                             worker.received_per_second * to_seconds(kSmallEdgeInterval) < kMaxSmallEdgeDatagramCount;
  if (is_small_edge && worker.waits_for_cores) return {kSharedHostInterval, kSharedHostInterval, pacing_slack};
  if (is_small_edge) return {kSmallEdgeInterval, kLongDelayBatchingInterval, pacing_slack};
  const DataRate input_rate{std::max(worker.received_per_second, 1.0) * kFullPacketBytes};
  const Duration fill_time = input_rate.get_duration(static_cast<double>(worker.receive_buffer_bytes) * kMaxBufferFill);
  const Duration interval = std::clamp(fill_time, short_interval, kLongDelayBatchingInterval);
  return {interval, interval, pacing_slack};
}

}  // namespace feedrelay
