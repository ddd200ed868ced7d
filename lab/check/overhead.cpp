#include "lab/check/overhead.h"

#include <algorithm>
#include <numeric>

#include "archive/protocol/replica_placement.h"

namespace feedrelay::lab {
namespace {

constexpr size_t kWindowIntervals = 2s / kMeterInterval;

// For each feed and region, the change in its number of subscribers and archives in each meter interval.
using DemandChanges = std::vector<std::vector<std::vector<int>>>;

DemandChanges list_demand_changes(const Plan& plan, size_t interval_count,
                                  const std::vector<SubscriptionOutcome>& outcomes) {
  DemandChanges changes(plan.scenario.feeds.count,
                        std::vector(plan.scenario.topology.regions, std::vector<int>(interval_count + 1)));
  const auto get_interval = [&](Duration time) {
    return std::min<size_t>(std::max(time, Duration{}) / kMeterInterval, interval_count);
  };
  for (const SubscriptionOutcome& outcome : outcomes) {
    if (outcome.accept_time == kForever) continue;
    const PlannedSubscription& subscription = plan.subscriptions[outcome.index];
    const bool was_delayed = outcome.was_queued || !outcome.refusal_reason.empty();
    std::vector<int>& region_changes = changes[subscription.feed][subscription.region];
    ++region_changes[get_interval(was_delayed ? outcome.accept_time : subscription.request_time)];
    --region_changes[get_interval(outcome.leave_time)];
  }
  const NetworkConfig config = plan.make_network_config();
  std::vector<const NodeConfig*> archives;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kArchive) archives.push_back(&node);
  }
  for (size_t feed = 0; feed < changes.size(); ++feed) {
    for (const NodeConfig* replica : select_replicas(plan.feeds[feed].name, archives)) {
      ++changes[feed][plan.nodes[replica - config.nodes.data()].region][0];
    }
  }
  return changes;
}

std::vector<double> count_required_bytes(const Plan& plan, const PublicationRecord& record, size_t interval_count,
                                         const std::vector<SubscriptionOutcome>& outcomes) {
  const DemandChanges changes = list_demand_changes(plan, interval_count, outcomes);
  std::vector<double> required_bytes(interval_count);
  for (size_t feed = 0; feed < changes.size(); ++feed) {
    std::vector<double> payload_bytes(interval_count);
    for (const PublishedPacket& packet : record.get_feed(feed).get_packets()) {
      payload_bytes[std::min<size_t>(packet.time / kMeterInterval, interval_count - 1)] += packet.payload_bytes;
    }
    for (size_t region = 0; region < changes[feed].size(); ++region) {
      int demand = 0;
      for (size_t interval = 0; interval < interval_count && region != plan.feeds[feed].region; ++interval) {
        demand += changes[feed][region][interval];
        if (demand > 0) required_bytes[interval] += payload_bytes[interval];
      }
    }
  }
  return required_bytes;
}

}  // namespace

Overhead compute_overhead(const Plan& plan, const PublicationRecord& record, TrafficMeter meter,
                          const std::vector<SubscriptionOutcome>& outcomes) {
  const std::vector<double> required_bytes = count_required_bytes(plan, record, meter.size(), outcomes);
  Overhead overhead;
  std::vector<double> sent_bytes;
  for (const MeterInterval& interval : meter) {
    sent_bytes.push_back(static_cast<double>(interval.live_bytes));
    overhead.bulk_bytes += interval.bulk_bytes;
  }
  const auto get_ratio = [&](size_t begin, size_t count) {
    const double required = std::reduce(&required_bytes[begin], &required_bytes[begin] + count);
    return required > 0 ? std::reduce(&sent_bytes[begin], &sent_bytes[begin] + count) / required : 0;
  };
  overhead.total = get_ratio(0, meter.size());

  // Windows lie within the time in which publishers run.
  const size_t interval_count = std::max<size_t>(1, plan.scenario.duration / kMeterInterval);
  const size_t window_size = std::min(kWindowIntervals, interval_count);
  for (size_t begin = 0; begin + window_size <= interval_count; ++begin) {
    if (const double ratio = get_ratio(begin, window_size); ratio > overhead.worst_window) {
      overhead.worst_window = ratio;
      overhead.worst_window_time = kMeterInterval * begin;
    }
  }
  constexpr size_t kSecondIntervals = 1s / kMeterInterval;
  for (size_t begin = 0; begin + kSecondIntervals <= interval_count; begin += kSecondIntervals)
    overhead.by_second.push_back(get_ratio(begin, kSecondIntervals));
  return overhead;
}

double compute_access_overhead(TrafficMeter meter, const CheckTotals& totals) {
  double sent_bytes = 0;
  for (const MeterInterval& interval : meter) sent_bytes += static_cast<double>(interval.access_bytes);
  const uint64_t stream_bytes =
      totals.delivered_payload_bytes + totals.undelivered_payload_bytes - totals.repeated_payload_bytes;
  return stream_bytes > 0 ? sent_bytes / static_cast<double>(stream_bytes) : 0;
}

double compute_access_drop_percent(TrafficMeter meter) {
  double sent_bytes = 0;
  double arrived_bytes = 0;
  for (const MeterInterval& interval : meter) {
    sent_bytes += static_cast<double>(interval.access_bytes);
    arrived_bytes += static_cast<double>(interval.access_arrived_bytes);
  }
  return sent_bytes > arrived_bytes ? 100 * (1 - arrived_bytes / sent_bytes) : 0;
}

std::optional<double> compute_relay_amplification(const Plan& plan, TrafficMeter meter) {
  const auto get_mean_bytes = [&](size_t end) {
    const size_t count = std::min(end, kWindowIntervals);
    double bytes = 0;
    for (const MeterInterval& interval : meter.subspan(end - count, count))
      bytes += static_cast<double>(interval.relay_bytes);
    return count > 0 ? bytes / static_cast<double>(count) : 0;
  };
  Duration fault_time = plan.scenario.duration;
  for (const PlannedEvent& event : plan.events) {
    if (event.action != Action::kLeave) fault_time = std::min(fault_time, event.time);
  }
  const double reference_bytes = get_mean_bytes(fault_time / kMeterInterval);
  if (reference_bytes == 0) return std::nullopt;
  double worst_bytes = reference_bytes;
  // The last interval has no fixed length.
  for (size_t end = kWindowIntervals; end < meter.size(); ++end)
    worst_bytes = std::max(worst_bytes, get_mean_bytes(end));
  return worst_bytes / reference_bytes;
}

}  // namespace feedrelay::lab
