// The network's events, and what follows from them about the delay and about each region and edge.
#pragma once

#include "core/config/network_config.h"
#include "operations/records/finding.h"

namespace feedrelay {

// A gateway learns of a fault, and a subscriber stops reporting, within this time of it.
inline constexpr Duration kDetectionTime = 3s;
// After a fault has ended, delivery needs this long beyond the delay: for connections, and for a keyframe.
inline constexpr Duration kRecoveryTime = 5s;

class NetworkHistory {
 public:
  // `events` are as for EventIndex.
  NetworkHistory(const NetworkConfig& config, std::span<const Record> events, WallTime now);

  const EventIndex& get_events() const { return events_; }
  WallTime get_time() const { return now_; }
  Duration get_delay(WallTime time) const { return events_.find_delay(time).value_or(configured_delay_); }
  std::span<const Event> find_region_outages(const std::string& region) const;
  const Event* find_ongoing_outage(const std::string& region) const;
  // The outage of a region that never returns ends with its removal from the configuration, and leaves its records
  // open. Returns that time, or else the end of `record`.
  WallTime find_removal_time(const Record& record) const;
  // Adds the failures of the edge and region of `record` that were in progress when its gap began at `start`.
  void add_edge_windows(const Record& record, Outcome reported, WallTime start, std::vector<Window>& windows) const;

 private:
  EventIndex events_;
  Duration configured_delay_;
  WallTime now_;
  std::set<std::string> regions_;
  std::map<std::string, std::vector<Event>> region_outages_;
};

}  // namespace feedrelay
