// The region's budget while its edges disagree about the coordinator.
#include <gtest/gtest.h>

#include "tests/control/admission/subscriber_group.h"

namespace feedrelay {
namespace {

// The first gateway still hears 90% of the edges, and stays their coordinator. The last edge uses the second.
TEST(Coordinators, GatewayThatDoesNotHearAnEdgeGivesAwayNoReserve) {
  FakeRegion region({.edge_count = 10, .uplink_mbps = 100});
  add_group(region, 60);
  region.get_edge(9).unreachable_hosts = {&region.get_gateway(0)};
  region.run_for(5s);
  add_group(region, 24);
  region.run_for(10s);
  EXPECT_EQ(region.count_accepted(), 72);
}

TEST(Coordinators, BurstAtTwoCoordinatorsMeetsOneBudget) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    FakeRegion region({.edge_count = 4, .uplink_mbps = 100, .seed = seed});
    region.run_for(4s);
    for (size_t index = 0; index < 2; ++index) region.get_edge(index).unreachable_hosts = {&region.get_gateway(0)};
    region.add_subscribers(60, 600ms, 8);
    region.run_for(10s);
    EXPECT_EQ(region.count_accepted(), 24) << "seed " << seed;
  }
}

}  // namespace
}  // namespace feedrelay
