#include "routing/node_ranking.h"

#include <gtest/gtest.h>

#include <algorithm>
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

}  // namespace
}  // namespace feedrelay
