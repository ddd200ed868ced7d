// The order of preference among a region's gateways, or a venue's ingests, for each feed. Every node computes it alike.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "core/config/network_config.h"

namespace feedrelay {

// Rendezvous hashing with bounded loads: losing a node moves only that node's feeds, and no gateway is first for much
// more than its share of the bytes to send, whatever the names. The first gateway fetches a feed for its whole region.
class NodeRanking {
 public:
  NodeRanking() = default;
  explicit NodeRanking(const NetworkConfig& config);

  // The position of each of `nodes` among those of the same role, region and venue.
  std::vector<uint32_t> rank_nodes(const std::vector<const NodeConfig*>& nodes, std::string_view feed) const;
  // The gateways from which `node`, an edge or an archive, takes `feed`, best first. That is the order of their ranks,
  // except that each gateway is first for only a share of a large region's edges. So a feed that every edge carries
  // is sent by several gateways, which copy it from the first one, and a feed on a few edges takes no extra hop.
  std::vector<const NodeConfig*> order_gateways(const NetworkConfig& config, const NodeConfig& node,
                                                std::string_view feed) const;

 private:
  absl::flat_hash_set<uint64_t> first_weights_;  // The hashes of each feed with its first gateway in each region.
};

}  // namespace feedrelay
