#include "operations/records/join_tracker.h"

#include <algorithm>
#include <map>
#include <utility>

namespace feedrelay {
namespace {

// Between the reloads of two peers. Those that are still silent after it are down.
constexpr Duration kReloadTimeout = 30s;

}  // namespace

void JoinTracker::record_contact(Instant now, const std::string& node) {
  if (heard_nodes_.insert(node).second) first_contact_time_ = now;
}

void JoinTracker::record_heartbeat(Instant now, const Heartbeat& heartbeat) {
  // The whole network is starting.
  if (!std::exchange(has_received_heartbeat_, true) && heartbeat.run_age < kNodeTimeout) is_joining_ = false;
  // The sender knew this gateway before its start, so a cut link, and no missing reload, has kept the two apart.
  if (heartbeat.gateway_list_age > now - start_time_) is_joining_ = false;
}

void JoinTracker::update(Instant now, const NetworkConfig& config, const NodeConfig& self, bool is_isolated) {
  if (heard_nodes_.empty()) {
    // Without another gateway, nobody would record the region meanwhile.
    const auto is_other_gateway = [&](const NodeConfig& node) {
      return node.role == Role::kGateway && node.region == self.region && node.name != self.name;
    };
    is_joining_ = is_isolated && std::ranges::any_of(config.nodes, is_other_gateway);
  } else if (is_joining_) {
    is_joining_ = now - first_contact_time_ < kReloadTimeout && !has_heard_all_peers(config, self);
  }
}

// Each node of its own region, and a gateway of each other one.
bool JoinTracker::has_heard_all_peers(const NetworkConfig& config, const NodeConfig& self) const {
  std::map<std::string_view, bool> is_region_heard;
  for (const NodeConfig& node : config.nodes) {
    const bool is_heard = node.name == self.name || heard_nodes_.contains(node.name);
    if (node.region == self.region && !is_heard) return false;
    if (node.role == Role::kGateway) is_region_heard[node.region] |= is_heard;
  }
  return std::ranges::all_of(is_region_heard, [](const auto& entry) { return entry.second; });
}

}  // namespace feedrelay
