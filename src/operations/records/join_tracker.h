// Detects that a gateway has been added to a running network whose nodes have not all reloaded their configuration.
#pragma once

#include <set>
#include <string>

#include "core/config/network_config.h"
#include "operations/records/record_messages.h"

namespace feedrelay {

// Such a gateway hears nobody at first, and then one node after another. The silence of the rest proves no outage.
class JoinTracker {
 public:
  explicit JoinTracker(Instant start_time) : start_time_(start_time) {}

  void record_contact(Instant now, const std::string& node);
  void record_heartbeat(Instant now, const Heartbeat& heartbeat);
  void update(Instant now, const NetworkConfig& config, const NodeConfig& self, bool is_isolated);
  void end_join() { is_joining_ = false; }
  bool is_joining() const { return is_joining_; }

 private:
  bool has_heard_all_peers(const NetworkConfig& config, const NodeConfig& self) const;

  Instant start_time_;
  std::set<std::string> heard_nodes_;
  Instant first_contact_time_;  // With the node that was last added to heard_nodes_.
  bool has_received_heartbeat_ = false;
  bool is_joining_ = false;
};

}  // namespace feedrelay
