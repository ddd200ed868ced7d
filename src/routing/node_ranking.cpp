#include "routing/node_ranking.h"

#include <algorithm>
#include <map>

#include "base/random.h"

namespace feedrelay {
namespace {

uint64_t get_weight(const NodeConfig& node, std::string_view feed) { return hash_text(node.name, hash_text(feed)); }

}  // namespace

NodeRanking::NodeRanking(const NetworkConfig& config) {
  struct Gateway {
    const NodeConfig* node;
    DataRate load;
  };
  std::map<std::string_view, std::vector<Gateway>> regions;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kGateway) regions[node.region].push_back({&node, {}});
  }
  // The order in the file must not matter.
  std::map<std::string_view, DataRate> feeds;
  DataRate total_rate;
  DataRate max_rate;
  for (const FeedConfig& feed : config.feeds) feeds[feed.name] = feed.bitrate;
  for (const auto& [name, bitrate] : feeds) {
    total_rate += bitrate;
    max_rate = std::max(max_rate, bitrate);
  }
  for (auto& [region, gateways] : regions) {
    // A few feeds are no burden, so those of a small network never move for the sake of balance.
    const DataRate share = std::max(total_rate * (1.0 / static_cast<double>(gateways.size())), max_rate * 3);
    for (const auto& feed : feeds) {
      Gateway& first = *std::ranges::max_element(gateways, {}, [&](const Gateway& gateway) {
        return std::pair(gateway.load <= share, get_weight(*gateway.node, feed.first));
      });
      first.load += feed.second;
      first_weights_.insert(get_weight(*first.node, feed.first));
    }
  }
}

std::vector<uint32_t> NodeRanking::rank_nodes(const std::vector<const NodeConfig*>& nodes,
                                              std::string_view feed) const {
  std::vector<uint64_t> weights;
  weights.reserve(nodes.size());
  for (const NodeConfig* node : nodes) {
    const uint64_t weight = get_weight(*node, feed);
    weights.push_back(first_weights_.contains(weight) ? UINT64_MAX : weight);
  }
  std::vector<uint32_t> ranks(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    const NodeConfig& node = *nodes[index];
    for (size_t other = 0; other < nodes.size(); ++other) {
      if (weights[other] > weights[index] && nodes[other]->role == node.role && nodes[other]->region == node.region &&
          nodes[other]->venue == node.venue)
        ++ranks[index];
    }
  }
  return ranks;
}

}  // namespace feedrelay
