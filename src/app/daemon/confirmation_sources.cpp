#include "app/daemon/confirmation_sources.h"

#include <algorithm>

namespace feedrelay {

std::set<std::string> list_confirmation_sources(const NetworkConfig& config, const NodeConfig& self) {
  if (self.role == Role::kEdge) return {};
  const bool has_one_region =
      std::ranges::all_of(config.nodes, [&](const NodeConfig& node) { return node.region == self.region; });
  const auto is_source = [&](const NodeConfig& node) {
    if (self.role != Role::kGateway) return node.role == Role::kGateway && node.region == self.region;
    return has_one_region ? node.name != self.name : node.role == Role::kGateway && node.region != self.region;
  };
  std::set<std::string> names;
  for (const NodeConfig& node : config.nodes) {
    if (is_source(node)) names.insert(node.name);
  }
  return names;
}

}  // namespace feedrelay
