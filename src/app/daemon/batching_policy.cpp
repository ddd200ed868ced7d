#include "app/daemon/batching_policy.h"

#include "transport/link/timing.h"

namespace feedrelay {
namespace {

// A small edge spends more on wake-ups than on its datagrams.
constexpr Duration kSmallEdgeInterval = 10ms;
// So few fit in any socket buffer.
constexpr double kMaxSmallEdgeDatagramCount = 20;
// Of a socket buffer, by the mean input of one interval. The rest is for keyframes.
constexpr double kMaxBufferFill = 0.125;
// The scheduler of a busier worker would take a longer interval for a lack of CPU time.
constexpr double kMaxSpareBusyFraction = 0.7;
// Of the fresh packets. A healthy link loses at most half as many.
constexpr uint64_t kMaxRepairPercent = 10;

Duration get_max_interval(const WorkerConditions& worker) {
  // An edge gains nothing more.
  if (worker.role == Role::kEdge || !worker.has_spare_slack) return kLongDelayBatchingInterval;
  // An ingest has few feeds, so wake-ups are the largest part of its work.
  return std::min<Duration>(worker.delay, 2560ms) / (worker.role == Role::kIngest ? 160 : 320);
}

}  // namespace

bool SlackMonitor::add_sample(Instant now, Duration delay, const NodeStatus& status, double busy_fraction) {
  const SendCounters previous = std::exchange(sent_, status.sent);
  const bool has_many_repairs = 100 * (sent_.repair_packets - previous.repair_packets) >
                                kMaxRepairPercent * (sent_.fresh_packets - previous.fresh_packets);
  const bool has_lag = std::ranges::any_of(
      status.feeds, [&](const FeedStatus& feed) { return feed.has_signal && feed.margin < delay * 2 / 3; });
  const bool has_spare = !has_many_repairs && !has_lag && busy_fraction <= kMaxSpareBusyFraction;
  spare_since_ = has_spare ? std::min(spare_since_, now) : kNever;
  return has_spare && now - spare_since_ >= delay;
}

BatchingPolicy choose_batching_policy(const WorkerConditions& worker) {
  const Duration short_interval = std::min<Duration>(worker.delay / 320, 1ms);
  // The timers of an edge pace last miles with short queues.
  const Duration pacing_slack = worker.role == Role::kEdge ? 0ms : short_interval;
  if (worker.delay <= kLongDelay) return {short_interval, pacing_slack, pacing_slack};
  // The other workers receive their packets from worker 0, and would answer every claim an interval later.
  const bool is_small_edge = worker.role == Role::kEdge && worker.worker_index == 0 &&
                             worker.received_per_second * to_seconds(kSmallEdgeInterval) < kMaxSmallEdgeDatagramCount;
  const DataRate input_rate{std::max(worker.received_per_second, 1.0) * kFullPacketBytes};
  const Duration fill_time = input_rate.get_duration(static_cast<double>(worker.receive_buffer_bytes) * kMaxBufferFill);
  // Among hundreds of edges on one host, each wake-up finds cold caches. Subscribers are served only at the ticks, so
  // one more wake-up between two of them is for joins and failovers. The timers of SRT do not follow the ticks.
  if (is_small_edge && worker.competes_for_cores && !worker.serves_srt) {
    const Duration interval = std::clamp(fill_time, kSmallEdgeInterval, get_edge_tick_period(worker.delay) / 2);
    return {interval, interval, pacing_slack, true};
  }
  if (is_small_edge) return {kSmallEdgeInterval, kLongDelayBatchingInterval, pacing_slack};
  const Duration interval = std::clamp(fill_time, short_interval, get_max_interval(worker));
  return {interval, interval, pacing_slack};
}

}  // namespace feedrelay
