#include "daemon/batching_policy.h"

#include "link/timing.h"

namespace feedrelay {
namespace {

// A small edge spends more on wake-ups than on its datagrams. The longer interval adds at most half of itself to the
// error of a first clock offset.
constexpr Duration kSmallEdgeInterval = 10ms;
// Among hundreds of edges on one host, this interval saves a quarter of their CPU time if it applies to timers too.
constexpr Duration kSharedHostInterval = 20ms;
// So few fit in any socket buffer.
constexpr double kMaxSmallEdgeDatagramCount = 20;

}  // namespace

BatchingPolicy choose_batching_policy(const WorkerConditions& worker) {
  const Duration short_interval = std::min<Duration>(worker.delay / 320, 1ms);
  // The timers of an edge pace last miles with short queues.
  const Duration pacing_slack = worker.role == Role::kEdge ? 0ms : short_interval;
  // A drop may mean that the host's limit for socket buffers is too low for a longer interval.
  if (worker.delay <= kLongDelay || worker.has_recent_drops) return {short_interval, pacing_slack, pacing_slack};
  // The other workers receive their packets from worker 0, and would answer every claim an interval later.
  const bool is_small_edge = worker.role == Role::kEdge && worker.worker_index == 0 &&
                             worker.received_per_second * to_seconds(kSmallEdgeInterval) < kMaxSmallEdgeDatagramCount;
  if (is_small_edge && worker.waits_for_cores) return {kSharedHostInterval, kSharedHostInterval, pacing_slack};
  return {is_small_edge ? kSmallEdgeInterval : kLongDelayBatchingInterval, kLongDelayBatchingInterval, pacing_slack};
}

}  // namespace feedrelay
