#include "operations/monitoring/version_view.h"

#include <nlohmann/json.hpp>
#include <set>

#include "core/security/protocol_version.h"

namespace feedrelay {
namespace {

using nlohmann::json;

json create_entry(const PeerVersion& version) {
  return {{"name", version.name},
          {"release", version.release.empty() ? json() : json(version.release)},
          {"protocol", version.protocol},
          {"state", version.protocol == kProtocolVersion ? "connected" : "refused"}};
}

}  // namespace

json create_version_view(const NetworkConfig& config, const NodeSummaries& summaries) {
  std::set<PeerVersion> clients;
  std::map<std::string_view, const PeerVersion*> nodes;
  for (const auto& [name, summary] : summaries) {
    for (const PeerVersion& version : summary.versions) {
      if (!version.is_node) {
        clients.insert(version);
      } else if (version.name == name || !nodes.contains(version.name)) {
        nodes[version.name] = &version;  // A node's own answer is newer than a refusal.
      }
    }
  }
  json view{{"nodes", json::array()}, {"clients", json::array()}};
  for (const NodeConfig& node : config.nodes) {
    const auto found = nodes.find(node.name);
    view["nodes"].push_back(
        found != nodes.end()
            ? create_entry(*found->second)
            : json{{"name", node.name}, {"release", nullptr}, {"protocol", nullptr}, {"state", "unreachable"}});
    view["nodes"].back()["role"] = get_role_name(node.role);
  }
  for (const PeerVersion& client : clients) view["clients"].push_back(create_entry(client));
  return view;
}

}  // namespace feedrelay
