// A region that is short of CPU time spends its room on subscriptions, not on further copies of feeds.
#include <gtest/gtest.h>

#include "control/admission/directory/placement.h"

namespace feedrelay {
namespace {

constexpr FeedKey kCarriedFeed = 1;
constexpr FeedKey kOtherCarriedFeed = 2;
constexpr FeedKey kNewFeed = 3;
constexpr DataRate kBitrate = DataRate::from_mbps(25);

// Both edges serve 400 subscriptions. The carrier has no measured room.
class FeedCopyTest : public testing::Test {
 protected:
  FeedCopyTest() {
    for (uint64_t index = 0; index < 2; ++index) {
      region_.get_edges().push_back({.contact = {"edge-" + std::to_string(index)},
                                     .peer = PeerId{index},
                                     .report = {.uplink_rate = kBitrate * 4000, .load = kBitrate * 400, .room = {}},
                                     .due_time = now_});
    }
    region_.set_active_indexes({0, 1});
    get_carrier().report.feeds = {kCarriedFeed, kOtherCarriedFeed};
  }

  EdgeView& get_carrier() { return region_.get_edges()[0]; }
  EdgeView& get_sibling() { return region_.get_edges()[1]; }
  EdgeView* select_edge(FeedKey feed) { return select_primary_edge(region_, {now_, feed, kBitrate}); }
  Denial explain_denial(FeedKey feed) { return explain_missing_edge(region_, {now_, feed, kBitrate}); }

  Instant now_{1h};
  RegionView region_;
};

TEST_F(FeedCopyTest, AFurtherCopyNeedsTheRoomForItsStart) {
  get_sibling().report.room = kBitrate * (kFeedStartCost - 1);
  EXPECT_EQ(select_edge(kCarriedFeed), nullptr);
  EXPECT_EQ(explain_denial(kCarriedFeed), Denial::kCpuSaturated);
  get_sibling().report.room = kBitrate * (kFeedStartCost + 1);
  EXPECT_EQ(select_edge(kCarriedFeed), &get_sibling());
}

TEST_F(FeedCopyTest, ACopyThatNoReportShowsYetHasTakenItsRoom) {
  get_sibling().report.room = kBitrate * (kFeedStartCost + 5);
  get_sibling().placements.push_back({now_ + 100ms, kCarriedFeed, kBitrate});
  EXPECT_EQ(select_edge(kCarriedFeed), &get_sibling());
  EXPECT_EQ(select_edge(kOtherCarriedFeed), nullptr);
  EXPECT_EQ(explain_denial(kOtherCarriedFeed), Denial::kCapacityUnconfirmed);
}

TEST_F(FeedCopyTest, TheOnlyUsableCopyNeedsTheRoomForOneSubscription) {
  get_sibling().report.room = kBitrate * 2;
  EXPECT_EQ(select_edge(kNewFeed), &get_sibling());
  get_carrier().report.is_draining = true;
  EXPECT_EQ(select_edge(kCarriedFeed), &get_sibling());
}

TEST_F(FeedCopyTest, AnEdgeThatStillHasItsReserveTakesTheSubscription) {
  get_sibling().report.load = kBitrate * 20;
  get_sibling().report.room = kBitrate * 10;
  EXPECT_EQ(select_edge(kCarriedFeed), &get_sibling());
}

}  // namespace
}  // namespace feedrelay
