#include "control/admission/directory/placement.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

constexpr FeedKey kFeed = 7;
constexpr DataRate kBitrate = DataRate::from_mbps(0.5);

// Edge 0 carries the feed. The other three are empty, and their host leaves them no room to start it.
class SharedHostPlacementTest : public testing::Test {
 protected:
  SharedHostPlacementTest() {
    for (uint64_t index = 0; index < 4; ++index) {
      region.get_edges().push_back({.contact = {"edge-" + std::to_string(index)},
                                    .peer = PeerId{index},
                                    .report = {.uplink_rate = DataRate::from_mbps(30), .room = kBitrate * 3},
                                    .due_time = now});
    }
    region.set_active_indexes({0, 1, 2, 3});
    region.get_edges().front().report.feeds = {kFeed};
    region.get_edges().front().report.feed_load = kBitrate;
  }

  bool selects_carrier(double carrier_load_mbps) {
    region.get_edges().front().report.load = DataRate::from_mbps(carrier_load_mbps);
    const EdgeView* edge = select_primary_edge(region, {now, kFeed, kBitrate});
    EXPECT_NE(edge, nullptr);
    return edge == &region.get_edges().front();
  }

  Instant now{1h};
  RegionView region;
};

TEST_F(SharedHostPlacementTest, AFeedOpensOnAnotherEdgeBeforeItsCarriersUplinkIsFull) {
  EXPECT_TRUE(selects_carrier(12));
  EXPECT_FALSE(selects_carrier(18));
}

TEST_F(SharedHostPlacementTest, ALoadedEdgeWithoutRoomToStartTheFeedIsTheLastChoice) {
  for (size_t index = 1; index < 4; ++index) {
    region.get_edges()[index].report.load = DataRate::from_mbps(10);
    region.get_edges()[index].report.feed_load = DataRate::from_mbps(4);
  }
  EXPECT_TRUE(selects_carrier(22));
}

}  // namespace
}  // namespace feedrelay
