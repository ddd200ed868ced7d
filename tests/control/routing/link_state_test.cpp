#include "control/routing/link_state.h"

#include <gtest/gtest.h>

#include <map>
#include <span>

#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

// Two gateways, and more ingests than two parts can list. Ingest i is at venue i.
class LinkStateTest : public testing::Test {
 protected:
  static constexpr size_t kIngestCount = 2 * LinkState::kMaxLinks + 10;
  static constexpr NodeKey kSibling = make_node_key("sibling");

  LinkStateTest() {
    config.nodes = {{"self", Role::kGateway, "region"}, {"sibling", Role::kGateway, "region"}};
    for (size_t index = 0; index < kIngestCount; ++index)
      config.nodes.push_back({get_ingest_name(index), Role::kIngest, "region", std::to_string(index)});
    table.set_nodes(config, config.nodes.front());
    for (uint16_t part_index = 0; part_index < 3; ++part_index) table.update(now, make_part(part_index));
  }

  static std::string get_ingest_name(size_t index) { return "ingest-" + std::to_string(index); }
  LinkState make_part(uint16_t part_index) const {
    LinkState state{kSibling, part_index, WallTime{now.time_since_epoch()}};
    for (size_t index = part_index * LinkState::kMaxLinks;
         index < kIngestCount && state.links.size() < LinkState::kMaxLinks; ++index)
      state.links.push_back({make_node_key(get_ingest_name(index)), DataRate::from_mbps(10'000)});
    return state;
  }
  size_t count_links() const {
    return static_cast<size_t>(std::ranges::count_if(
        config.nodes, [&](const NodeConfig& node) { return table.has_link(make_node_key(node.name), kSibling); }));
  }

  Instant now{1000s};
  NetworkConfig config;
  LinkStateTable table;
};

TEST_F(LinkStateTest, AFullPartFitsOneMessage) { EXPECT_LE(encode_message(make_part(0)).size(), kMaxMessageBytes); }

TEST_F(LinkStateTest, ARouteUsesALinkOfTheLastPart) {
  EXPECT_EQ(count_links(), kIngestCount);
  table.update(now, {make_node_key("self"), 0, WallTime{1s}, {{kSibling}}});
  const FeedConfig feed{"feed", std::to_string(kIngestCount - 1)};
  EXPECT_EQ(table.rank_upstreams(feed, {}).front().node->name, "sibling");
  EXPECT_TRUE(table.rank_upstreams(feed, {}).front().cost);
  now += 10ms;
  LinkState last_part = make_part(2);
  last_part.links.pop_back();
  table.update(now, last_part);
  EXPECT_FALSE(table.rank_upstreams(feed, {}).front().cost);
}

TEST_F(LinkStateTest, APartReplacesOnlyItsOwnOlderVersion) {
  const LinkState old_part = make_part(1);
  now += 10ms;
  const LinkState overtaken_part = make_part(0);
  now += 10ms;
  LinkState new_part = make_part(1);
  new_part.links.clear();
  const uint64_t version = table.get_version();
  EXPECT_TRUE(table.update(now, new_part));
  EXPECT_NE(table.get_version(), version);
  EXPECT_FALSE(table.update(now, new_part));
  EXPECT_FALSE(table.update(now, old_part));
  EXPECT_TRUE(table.update(now, overtaken_part));
  EXPECT_EQ(count_links(), kIngestCount - LinkState::kMaxLinks);
}

TEST_F(LinkStateTest, OnlyThePartsThatAreNotRenewedExpire) {
  for (int round = 0; round < 100; ++round) {
    now += 100ms;
    table.update(now, make_part(1));
    table.expire(now);
  }
  EXPECT_EQ(count_links(), LinkState::kMaxLinks);
}

TEST_F(LinkStateTest, APartIndexBeyondTheNetworksSizeIsIgnored) {
  EXPECT_FALSE(table.update(now, make_part(3)));
  EXPECT_FALSE(table.update(now, make_part(UINT16_MAX)));
}

TEST_F(LinkStateTest, AllPartsOutliveAChangeOfTheConfiguration) {
  config.nodes.erase(config.nodes.begin() + 2);
  table.set_nodes(config, config.nodes.front());
  EXPECT_EQ(count_links(), kIngestCount - 1);
}

NetworkConfig make_gateway_config(size_t gateway_count) {
  NetworkConfig config;
  for (size_t index = 0; index < gateway_count; ++index)
    config.nodes.push_back({"gateway-" + std::to_string(index), Role::kGateway, "region"});
  return config;
}

// The mean number of forwarded copies of a state that all gateways receive while no link is known to be up.
double measure_flood_size(size_t gateway_count) {
  constexpr int kVersionCount = 200;
  const NetworkConfig config = make_gateway_config(gateway_count);
  size_t copy_count = 0;
  for (const NodeConfig& gateway : std::span(config.nodes).subspan(1)) {
    LinkStateTable table;
    table.set_nodes(config, gateway);
    for (int version = 1; version <= kVersionCount; ++version)
      copy_count += table.list_recipients({make_node_key("gateway-0"), 0, WallTime{version * 500ms}}).size();
  }
  return static_cast<double>(copy_count) / kVersionCount;
}

TEST(LinkStateFloodTest, AllGatewaysOfASmallNetworkForward) { EXPECT_EQ(measure_flood_size(12), 11 * 10); }

TEST(LinkStateFloodTest, ALargeNetworkHasAFewForwardersForEachVersion) {
  for (const size_t gateway_count : {42UL, 100UL}) {
    const double forwarder_count = measure_flood_size(gateway_count) / static_cast<double>(gateway_count - 2);
    EXPECT_GT(forwarder_count, 1.5);
    EXPECT_LT(forwarder_count, 3.5);
  }
}

TEST(LinkStateFloodTest, OnlyTheOriginSendsToAGatewayThatHearsIt) {
  const NetworkConfig config = make_gateway_config(4);
  const LinkState state{make_node_key("gateway-0"), 0, WallTime{1s}};
  LinkStateTable table;
  table.set_nodes(config, config.nodes[1]);
  table.update(Instant{1s}, {make_node_key("gateway-2"), 0, WallTime{1s}, {{state.origin}}});
  EXPECT_EQ(table.list_recipients(state), std::vector{&config.nodes[3]});
  table.set_nodes(config, config.nodes[0]);
  EXPECT_EQ(table.list_recipients(state).size(), 3);
}

TEST(LinkStateRouteTest, FeedsWithoutARouteSearchThroughDifferentGateways) {
  NetworkConfig config = make_gateway_config(12);
  for (int index = 0; index < 64; ++index)
    config.feeds.push_back({"feed-" + std::to_string(index), "venue", DataRate::from_mbps(25)});
  const NodeRanking ranking(config);
  LinkStateTable table;
  table.set_nodes(config, config.nodes.back());
  std::map<std::string, int> feed_counts;
  for (const FeedConfig& feed : config.feeds) ++feed_counts[table.rank_upstreams(feed, ranking).front().node->name];
  for (const auto& [gateway, feed_count] : feed_counts) EXPECT_LE(feed_count, 12) << gateway;
}

}  // namespace
}  // namespace feedrelay
