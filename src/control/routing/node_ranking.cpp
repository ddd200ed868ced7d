#include "control/routing/node_ranking.h"

#include <algorithm>
#include <map>

#include "control/routing/feed_key.h"

namespace feedrelay {
namespace {

// A gateway sends one feed to at most this many edges, while the region has enough gateways for that. With fewer, the
// copies between gateways cost more than they spread: journal/fan-out.md.
constexpr size_t kEdgesPerGateway = 16;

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
  std::map<std::string_view, std::string_view> venue_regions;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kIngest) venue_regions[node.venue] = node.region;
  }
  for (auto& [region, gateways] : regions) {
    // A gateway sends a feed to an edge and an archive, and a feed of its own region to each other region too. The
    // order in the file must not matter.
    std::map<std::string_view, DataRate> feeds;
    DataRate total_rate;
    DataRate max_rate;
    for (const FeedConfig& feed : config.feeds) {
      const size_t copy_count = 2 + (venue_regions[feed.venue] == region ? regions.size() - 1 : 0);
      const DataRate rate = feeds[feed.name] = feed.bitrate * static_cast<double>(copy_count);
      total_rate += rate;
      max_rate = std::max(max_rate, feed.bitrate * 2);
    }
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

std::vector<const NodeConfig*> NodeRanking::order_gateways(const NetworkConfig& config, const NodeConfig& node,
                                                           std::string_view feed) const {
  const FeedKey feed_key = get_feed_key(feed);
  const uint64_t own_key = get_edge_order_key(node.name, feed_key);
  std::vector<const NodeConfig*> gateways;
  size_t edge_count = 0;
  size_t edge_index = 0;
  for (const NodeConfig& other : config.nodes) {
    if (other.region != node.region) continue;
    if (other.role == Role::kGateway) gateways.push_back(&other);
    if (other.role != Role::kEdge || node.role != Role::kEdge) continue;
    ++edge_count;
    edge_index += get_edge_order_key(other.name, feed_key) < own_key ? 1 : 0;
  }
  if (gateways.empty()) return gateways;
  std::vector<const NodeConfig*> ordered(gateways.size());
  for (size_t index = 0; const uint32_t rank : rank_nodes(gateways, feed)) ordered[rank] = gateways[index++];
  const size_t group_size = std::max(kEdgesPerGateway, (edge_count + gateways.size() - 1) / gateways.size());
  const auto first = ordered.begin() + static_cast<ptrdiff_t>(edge_index / group_size);
  std::rotate(ordered.begin(), first, first + 1);
  return ordered;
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
