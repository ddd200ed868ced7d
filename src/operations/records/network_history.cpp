#include "operations/records/network_history.h"

namespace feedrelay {

NetworkHistory::NetworkHistory(const NetworkConfig& config, std::span<const Record> events, WallTime now)
    : events_(events), configured_delay_(config.delay), now_(now) {
  for (const NodeConfig& node : config.nodes) regions_.insert(node.region);
  region_outages_ = events_.list_region_outages(regions_);
}

std::span<const Event> NetworkHistory::find_region_outages(const std::string& region) const {
  const auto found = region_outages_.find(region);
  return found != region_outages_.end() ? found->second : std::span<const Event>{};
}

const Event* NetworkHistory::find_ongoing_outage(const std::string& region) const {
  const std::span<const Event> outages = find_region_outages(region);
  return !outages.empty() && outages.back().end == kOngoing ? &outages.back() : nullptr;
}

WallTime NetworkHistory::find_removal_time(const Record& record) const {
  for (const Event& outage : find_region_outages(record.region)) {
    if (record.get_end() >= outage.start + kDetectionTime) continue;
    const bool may_be_outdated = regions_.contains(record.region) && now_ < outage.end + 2 * kMaxCheckpointInterval;
    // An open record that ends long before the outage was not cut short by it.
    return may_be_outdated || outage.start - record.get_end() > 2 * kMaxCheckpointInterval ? record.get_end()
                                                                                           : outage.end;
  }
  return record.get_end();
}

void NetworkHistory::add_edge_windows(const Record& record, Outcome reported, WallTime start,
                                      std::vector<Window>& windows) const {
  const WallTime fault_time = reported != Outcome::kUnreported ? start - get_delay(start) : start;
  const auto add_window = [&](const Event& event) {
    windows.push_back({event.start - kDetectionTime,
                       event.end + get_delay(event.end) + kRecoveryTime,
                       {event.kind == EventKind::kSharedLoss ? Outcome::kUnknown : Outcome::kNetwork, &event,
                        reported != Outcome::kUnreported ? &record : nullptr}});
  };
  for (const Event& event : events_.find_events(EventKind::kNodeUnreachable, record.node)) {
    if (event.start <= fault_time + kDetectionTime && event.end > fault_time) add_window(event);
  }
  for (const Event& event : events_.find_events(EventKind::kEdgeImpaired, record.node)) {
    if (reported == Outcome::kLastMile && event.end > fault_time) add_window(event);
  }
  // The end of an open record is only that of a checkpoint.
  const bool is_checkpoint = reported == Outcome::kUnreported && record.status == RecordStatus::kOpen;
  for (const Event& event : find_region_outages(record.region)) {
    if ((is_checkpoint || event.start <= fault_time + kDetectionTime) && event.end > fault_time) add_window(event);
  }
  // Last, because each of the other events names a party. A site that suspends a feed names itself.
  if (reported != Outcome::kLastMile || !record.reason.empty()) return;
  for (const Event& event : events_.find_events(EventKind::kSharedLoss, record.node)) {
    if (event.end > fault_time) add_window(event);
  }
}

}  // namespace feedrelay
