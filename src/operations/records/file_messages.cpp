#include "operations/records/file_messages.h"

namespace feedrelay {
namespace {

const NodeConfig* select_gateway(const NetworkConfig& config, const std::string& region, uint32_t route) {
  std::vector<const NodeConfig*> gateways;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kGateway && node.region == region) gateways.push_back(&node);
  }
  return gateways.empty() ? nullptr : gateways[mix_bits(route ^ hash_text(region)) % gateways.size()];
}

}  // namespace

const NodeConfig* find_next_hop(const NetworkConfig& config, const ArchiveEnvelope& envelope, const std::string& sender,
                                const std::string& node_name) {
  const NodeConfig* source = config.find_node(envelope.source);
  const NodeConfig* target = config.find_node(envelope.target);
  if (source == nullptr || target == nullptr || source->role != Role::kArchive || target->role != Role::kArchive)
    return nullptr;
  std::vector<const NodeConfig*> hops{source, source, select_gateway(config, source->region, envelope.route)};
  if (target->region != source->region) hops.push_back(select_gateway(config, target->region, envelope.route));
  hops.insert(hops.end(), {target, target});
  if (std::ranges::count(hops, nullptr) > 0) return nullptr;
  for (size_t index = 2; index < hops.size(); ++index) {
    if (hops[index - 2]->name == sender && hops[index - 1]->name == node_name) return hops[index];
  }
  return nullptr;
}

}  // namespace feedrelay
