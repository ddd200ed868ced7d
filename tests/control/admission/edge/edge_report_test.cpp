// The reports of a large region are rare while it is calm, and frequent when that matters.
#include <gtest/gtest.h>

#include <algorithm>

#include "tests/control/admission/edge/edge_fixture.h"
#include "tests/control/admission/fake_region.h"

namespace feedrelay {
namespace {

constexpr size_t kEdgeCount = 160;

size_t count_live_edges(const FakeHost& gateway) {
  return static_cast<size_t>(std::ranges::count(gateway.get_status().edges, true, &EdgeLoadStatus::is_live));
}

size_t measure_idle_gateway_bytes(size_t edge_count) {
  FakeRegion region({.edge_count = edge_count, .loss_fraction = 0.01});
  region.run_for(10s);
  const size_t sent_bytes = region.get_gateway(0).sent_bytes;
  region.run_for(20s);
  EXPECT_EQ(count_live_edges(region.get_gateway(0)), edge_count);
  return region.get_gateway(0).sent_bytes - sent_bytes;
}

TEST(EdgeReports, TenTimesTheEdgesCostAGatewayLessThanTwiceTheTraffic) {
  EXPECT_LT(measure_idle_gateway_bytes(kEdgeCount), 2 * measure_idle_gateway_bytes(kEdgeCount / 10));
}

class CalmRegionTest : public testing::Test {
 protected:
  CalmRegionTest() { region.run_for(15s); }

  FakeRegion region{{.edge_count = kEdgeCount}};
};

TEST_F(CalmRegionTest, FailureOfManyEdgesIsNoticedWithoutSubscribers) {
  for (size_t index = 0; index < 40; ++index) region.kill_host(region.get_edge(index));
  region.run_for(1500ms);
  EXPECT_EQ(count_live_edges(region.get_gateway(0)), kEdgeCount - 40);
}

TEST_F(CalmRegionTest, FailedEdgeIsNoticedSoonAfterAPlacementOnIt) {
  const FakeHost& subscriber = region.add_subscriber("feed-0");
  region.run_for(500ms);
  region.kill_host(*subscriber.find_pulled_edge());
  region.add_subscribers(10, 10ms, 1);
  region.run_for(1300ms);
  EXPECT_EQ(region.count_accepted(), 11);
  EXPECT_EQ(count_live_edges(region.get_gateway(0)), kEdgeCount - 1);
}

TEST_F(CalmRegionTest, SaturationIsReportedWithoutWaitingForTheInterval) {
  const FakeHost& subscriber = region.add_subscriber("feed-0");
  region.run_for(500ms);
  subscriber.find_pulled_edge()->utilization = 0.95;
  region.run_for(1300ms);
  EXPECT_EQ(std::ranges::count(region.get_gateway(0).get_status().edges, true, &EdgeLoadStatus::is_saturated), 1);
}

TEST_F(CalmRegionTest, EdgeThatResumesIsLiveAgainWithinASecond) {
  region.get_edge(0).is_paused = true;
  region.run_for(9s);
  EXPECT_EQ(count_live_edges(region.get_gateway(0)), kEdgeCount - 1);
  region.get_edge(0).is_paused = false;
  region.run_for(1s);
  EXPECT_EQ(count_live_edges(region.get_gateway(0)), kEdgeCount);
}

}  // namespace
}  // namespace feedrelay
