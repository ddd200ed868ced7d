#include "control/admission/directory/active_edges.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

// Of 200 edges with uplinks of 30 Mbit/s, each of which reports `edge_load` and 1 Mbit/s of room.
size_t count_active_edges(DataRate edge_load, DataRate region_load) {
  const Instant now{1h};
  NetworkConfig config;
  for (int index = 0; index < 200; ++index) {
    config.nodes.push_back({.name = "edge-" + std::to_string(index), .role = Role::kEdge, .region = "eu"});
  }
  RegionView region;
  region.set_config(now, config, "eu");
  uint64_t peer_count = 0;
  for (EdgeView& edge : region.get_edges()) {
    region.apply_report(
        now, edge, PeerId{++peer_count},
        {.sequence = 1, .uplink_rate = DataRate::from_mbps(30), .load = edge_load, .room = DataRate::from_mbps(1)});
  }
  activate_edges(now, region, region_load);
  return region.get_active_indexes().size();
}

TEST(ActiveEdges, AnEmptyEdgeCountsWithItsUplink) {
  EXPECT_EQ(count_active_edges({}, DataRate::from_mbps(30 * kTargetFill * 99.5)), 100);
}

TEST(ActiveEdges, ALoadedEdgeCountsWithItsMeasuredRoom) {
  EXPECT_EQ(count_active_edges(DataRate::from_mbps(1), DataRate::from_mbps(149.5)), 150);
}

}  // namespace
}  // namespace feedrelay
