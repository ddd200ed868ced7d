// A directory's status tells what its region would admit, and who waits.
#include <gtest/gtest.h>

#include "tests/control/admission/fake_region.h"

namespace feedrelay {
namespace {

class RegionStatusTest : public testing::Test {
 protected:
  RegionStatusTest() { region_.run_for(4s); }

  double get_headroom_mbps() { return region_.get_gateway(0).get_status().region_headroom.to_mbps(); }
  // The distinct requesters at all running gateways.
  size_t count_waiting_requesters(Denial reason) {
    std::set<uint32_t> ids;
    for (const size_t index : {0U, 1U}) {
      for (const WaitingRequests& requests : region_.get_gateway(index).get_status().waiting_requests) {
        if (requests.reason == reason) ids.insert(requests.requester_ids.begin(), requests.requester_ids.end());
      }
    }
    return ids.size();
  }

  FakeRegion region_{{.edge_count = 3, .uplink_mbps = 100}};  // Its budget takes 16 subscriptions.
};

TEST_F(RegionStatusTest, TheHeadroomIsWhatTheRegionThenAdmits) {
  region_.add_subscribers(6, 1s, 8);
  region_.run_for(3s);
  EXPECT_NEAR(get_headroom_mbps(), 100, 1);
  region_.add_subscribers(20, 1s, 8);
  region_.run_for(5s);
  EXPECT_EQ(region_.count_accepted(), 16);
  EXPECT_EQ(get_headroom_mbps(), 0);
}

TEST_F(RegionStatusTest, EdgesWithoutCpuTimeLeaveNoHeadroom) {
  region_.add_subscribers(6, 1s, 8);
  region_.run_for(3s);
  for (size_t index = 0; index < 3; ++index) region_.get_edge(index).utilization = 1;
  region_.run_for(3s);
  EXPECT_EQ(get_headroom_mbps(), 0);
  region_.add_subscribers(5, 1s, 8);
  region_.run_for(3s);
  EXPECT_EQ(count_waiting_requesters(Denial::kCpuSaturated), 5);
}

TEST_F(RegionStatusTest, EachRequesterCountsOnceThroughItsRetriesUntilItLeaves) {
  region_.add_subscribers(26, 1s, 8);
  region_.run_for(4s);
  for (int second = 0; second < 60; ++second) {
    region_.run_for(1s);
    ASSERT_EQ(count_waiting_requesters(Denial::kRegionFull), 10) << second;
  }
  for (FakeHost* subscriber : std::vector(region_.get_subscribers())) region_.remove_subscriber(*subscriber);
  region_.run_for(1s);
  EXPECT_EQ(count_waiting_requesters(Denial::kRegionFull), 0);
}

TEST_F(RegionStatusTest, RequestersCountWhileTheRegionHasNoEdge) {
  for (size_t index = 0; index < 3; ++index) region_.kill_host(region_.get_edge(index));
  region_.run_for(3s);
  region_.add_subscribers(7, 1s, 8);
  for (int second = 0; second < 30; ++second) {
    region_.run_for(1s);
    ASSERT_EQ(count_waiting_requesters(Denial::kNoEdgeAvailable), 7) << second;
  }
}

}  // namespace
}  // namespace feedrelay
