#include "control/routing/node_ranking.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <string>

namespace feedrelay {
namespace {

TEST(NodeRankingTest, GivesNoGatewayMoreThanOneFeedAboveItsShare) {
  for (const std::string prefix : {"feed-", "eu-stadium-0-camera-", "x"}) {
    NetworkConfig config;
    config.nodes.resize(12);
    std::vector<const NodeConfig*> nodes;
    for (NodeConfig& node : config.nodes) {
      node.name = "gateway-" + std::to_string(nodes.size());
      node.role = Role::kGateway;
      nodes.push_back(&node);
    }
    for (int index = 0; index < 64; ++index)
      config.feeds.push_back({prefix + std::to_string(index), "venue", DataRate::from_mbps(25)});
    const NodeRanking ranking(config);
    std::ranges::reverse(config.feeds);
    const NodeRanking reversed_ranking(config);

    std::vector<int> feed_counts(nodes.size());
    for (const FeedConfig& feed : config.feeds) {
      const std::vector<uint32_t> ranks = ranking.rank_nodes(nodes, feed.name);
      EXPECT_EQ(ranks, reversed_ranking.rank_nodes(nodes, feed.name));
      ASSERT_EQ(std::ranges::count(ranks, 0U), 1);
      ++feed_counts[static_cast<size_t>(std::ranges::find(ranks, 0U) - ranks.begin())];
    }
    EXPECT_LE(std::ranges::max(feed_counts), 6) << prefix;
  }
}

void add_nodes(NetworkConfig& config, Role role, const std::string& region, int count) {
  for (int index = 0; index < count; ++index)
    config.nodes.push_back({region + std::string(get_role_name(role)) + std::to_string(index), role, region, region});
}

TEST(NodeRankingTest, BalancesTheCopiesForOtherRegions) {
  for (const std::string prefix : {"feed-", "camera-", "x", "y"}) {
    NetworkConfig config;
    for (const std::string region : {"a", "b", "c"}) {
      add_nodes(config, Role::kGateway, region, 6);
      add_nodes(config, Role::kIngest, region, 1);
      for (int index = 0; index < 21; ++index)
        config.feeds.push_back({region + prefix + std::to_string(index), region, DataRate::from_mbps(25)});
    }
    const NodeRanking ranking(config);
    std::map<std::string, int> copy_counts;
    for (const FeedConfig& feed : config.feeds) {
      const NodeConfig archive{"archive", Role::kArchive, "a"};
      copy_counts[ranking.order_gateways(config, archive, feed.name).front()->name] += feed.venue == "a" ? 4 : 2;
    }
    // The mean is 28.
    for (const auto& [gateway, copy_count] : copy_counts) EXPECT_LE(copy_count, 32) << prefix << gateway;
  }
}

TEST(NodeRankingTest, SpreadsTheEdgesOfOneFeedOverGateways) {
  for (const auto& [edge_count, max_group_size] : {std::pair(16, 16), std::pair(40, 16), std::pair(300, 25)}) {
    NetworkConfig config;
    add_nodes(config, Role::kGateway, "a", 12);
    add_nodes(config, Role::kEdge, "a", edge_count);
    const NodeRanking ranking(config);
    const NodeConfig* first = ranking.order_gateways(config, {"archive", Role::kArchive, "a"}, "feed").front();
    std::map<const NodeConfig*, int> group_sizes;
    for (const NodeConfig& edge : config.nodes) {
      if (edge.role != Role::kEdge) continue;
      const std::vector<const NodeConfig*> gateways = ranking.order_gateways(config, edge, "feed");
      ASSERT_EQ(gateways.size(), 12);
      EXPECT_TRUE(gateways[0] == first || gateways[1] == first);
      ++group_sizes[gateways[0]];
    }
    EXPECT_EQ(group_sizes[first], max_group_size);
    for (const auto& [gateway, group_size] : group_sizes) EXPECT_LE(group_size, max_group_size);
  }
}

}  // namespace
}  // namespace feedrelay
