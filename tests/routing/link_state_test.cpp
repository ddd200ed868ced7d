#include "routing/link_state.h"

#include <gtest/gtest.h>

#include "connection/connection.h"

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
  EXPECT_EQ(table.rank_upstreams(feed).front().node->name, "sibling");
  EXPECT_TRUE(table.rank_upstreams(feed).front().cost);
  now += 10ms;
  LinkState last_part = make_part(2);
  last_part.links.pop_back();
  table.update(now, last_part);
  EXPECT_FALSE(table.rank_upstreams(feed).front().cost);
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

}  // namespace
}  // namespace feedrelay
