#include "core/config/edge_activation.h"

namespace feedrelay {

size_t count_edges(const NetworkConfig& config, std::string_view region) {
  return static_cast<size_t>(std::ranges::count_if(
      config.nodes, [&](const NodeConfig& node) { return node.role == Role::kEdge && node.region == region; }));
}

Duration get_first_dial_delay(const NetworkConfig& config, const NodeConfig& node) {
  if (node.role != Role::kEdge) return {};
  const uint64_t key = get_activation_key(node.name);
  const auto position = static_cast<size_t>(std::ranges::count_if(config.nodes, [&](const NodeConfig& other) {
    return other.role == Role::kEdge && other.region == node.region && get_activation_key(other.name) <= key;
  }));
  if (position <= kMinActiveEdgeCount) return {};
  const size_t edge_count = count_edges(config, node.region);
  return get_dormant_spread(edge_count) * static_cast<int64_t>(position - kMinActiveEdgeCount) /
         static_cast<int64_t>(edge_count - kMinActiveEdgeCount);
}

}  // namespace feedrelay
