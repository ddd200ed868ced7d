#include "roles/relay/shard_map.h"

#include <gmock/gmock.h>

#include <set>

#include "core/wire/datagram.h"

namespace feedrelay {
namespace {

using testing::ElementsAre;

std::string get_feed_name(size_t index) { return fmt::format("feed-{}", index); }

NetworkConfig create_config(size_t feed_count, size_t venue_count = 1) {
  NetworkConfig config;
  for (size_t index = 0; index < feed_count; ++index)
    config.feeds.push_back(
        {get_feed_name(index), fmt::format("venue-{}", index % venue_count), DataRate::from_mbps(30)});
  return config;
}

std::vector<size_t> count_feeds(const ShardMap& map, const NetworkConfig& config) {
  std::vector<size_t> counts(map.get_shard_count());
  for (const FeedConfig& feed : config.feeds) {
    if (const std::optional<size_t> index = map.find_shard(feed.name)) ++counts.at(*index);
  }
  return counts;
}

ShardMap create_map(Role role, size_t worker_count) {
  return {role, worker_count, [](size_t /*shard_index*/) {}};
}

TEST(ShardMapTest, AGatewayUsesOnlyTheShardsThatItsFeedsNeed) {
  for (const auto& [feed_count, worker_count, expected_counts] :
       std::vector<std::tuple<size_t, size_t, std::vector<size_t>>>{{0, 8, {0}},
                                                                    {64, 8, {64}},
                                                                    {66, 2, {33, 33}},
                                                                    {66, 8, {0, 33, 33}},
                                                                    {400, 1, {400}},
                                                                    {400, 4, {100, 100, 100, 100}}}) {
    ShardMap map = create_map(Role::kGateway, worker_count);
    const NetworkConfig config = create_config(feed_count);
    map.set_config(config);
    EXPECT_EQ(count_feeds(map, config), expected_counts);
  }
}

TEST(ShardMapTest, AGatewayKeepsTheFeedsOfAVenueTogether) {
  ShardMap map = create_map(Role::kGateway, 8);
  const NetworkConfig config = create_config(400, 36);
  map.set_config(config);
  std::set<std::pair<std::string, std::optional<size_t>>> venue_shards;
  for (const FeedConfig& feed : config.feeds) venue_shards.emplace(feed.venue, map.find_shard(feed.name));
  EXPECT_EQ(map.get_shard_count(), 8);
  EXPECT_LT(venue_shards.size(), 36 + 7);
}

TEST(ShardMapTest, AFastFeedCountsByItsBitrate) {
  ShardMap map = create_map(Role::kGateway, 8);
  NetworkConfig config = create_config(101);
  config.feeds.back().bitrate = DataRate::from_mbps(1500);
  map.set_config(config);
  EXPECT_THAT(count_feeds(map, config), ElementsAre(0, 6, 48, 47));
}

TEST(ShardMapTest, AReloadMovesNoFeedAndAddsShardsForNewOnes) {
  std::vector<size_t> added_indexes;
  ShardMap map(Role::kGateway, 3, [&](size_t index) { added_indexes.push_back(index); });
  map.set_config(create_config(60));
  const NetworkConfig config = create_config(150);
  map.set_config(config);
  for (size_t index = 0; index < 60; ++index) EXPECT_EQ(map.find_shard(get_feed_name(index)), 0);
  EXPECT_THAT(count_feeds(map, config), ElementsAre(60, 50, 40));
  EXPECT_THAT(added_indexes, ElementsAre(1, 2));
  const size_t shard_index = map.acquire_feed("feed-149");
  map.set_config(create_config(1));
  EXPECT_EQ(map.acquire_feed("feed-149"), shard_index);
}

TEST(ShardMapTest, AnEdgeStartsAShardBeforeItAssignsAFeedToIt) {
  ShardMap map = create_map(Role::kEdge, 2);
  const NetworkConfig config = create_config(400);
  map.set_config(config);
  for (size_t index = 0; index < 200; ++index) {
    EXPECT_EQ(map.get_shard_count(), index < 48 ? 1 : 2);
    const size_t shard_index = map.acquire_feed(get_feed_name(index));
    EXPECT_TRUE(index >= 128 || shard_index == index / 64) << index;
  }
  EXPECT_THAT(count_feeds(map, config), ElementsAre(100, 100));
}

TEST(ShardMapTest, AnEdgeCountsOnlyTheFeedsThatAreInUse) {
  ShardMap map = create_map(Role::kEdge, 8);
  map.set_config(create_config(400));
  for (size_t index = 0; index < 400; ++index) {
    EXPECT_EQ(map.acquire_feed(get_feed_name(index)), 0);
    if (index >= 8) map.release_feed(get_feed_name(index - 8));
  }
  EXPECT_EQ(map.get_shard_count(), 1);
}

TEST(ShardMapTest, TheWorkerByteIdentifiesTheShard) {
  for (size_t index = 0; index < 64; ++index) {
    for (const bool is_gateway : {true, false})
      EXPECT_EQ(get_shard_index("node", is_gateway, get_shard_worker_byte("node", is_gateway, index)), index);
    EXPECT_EQ(select_worker(get_shard_worker_byte("node", true, index), 64), index);
  }
}

}  // namespace
}  // namespace feedrelay
