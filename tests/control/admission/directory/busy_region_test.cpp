// A region without spare CPU time gets no burst of handshakes or reports.
#include <gtest/gtest.h>

#include "tests/control/admission/fake_region.h"

namespace feedrelay {
namespace {

constexpr size_t kEdgeCount = 48;
constexpr size_t kServedCount = 100;
constexpr size_t kQueuedCount = 200;

class BusyRegionTest : public testing::Test {
 protected:
  BusyRegionTest() {
    region_.add_subscribers(kServedCount, 1s, 8);
    region_.run_for(4s);
    set_utilization(1);
    region_.run_for(7s);
  }

  void set_utilization(double utilization) {
    for (size_t index = 0; index < kEdgeCount; ++index) region_.get_edge(index).utilization = utilization;
  }
  void fill_queue() {
    region_.add_subscribers(kQueuedCount, 1s, 8);
    region_.run_for(6s);
    ASSERT_EQ(region_.count_accepted(), kServedCount);
  }
  // Returns the most handshakes in any of the next `second_count` seconds.
  size_t measure_handshake_peak(int second_count) {
    size_t peak_count = 0;
    for (int second = 0; second < second_count; ++second) {
      const size_t previous_count = region_.count_handshakes();
      region_.run_for(1s);
      peak_count = std::max(peak_count, region_.count_handshakes() - previous_count);
    }
    return peak_count;
  }
  size_t measure_edge_bytes(Duration duration) {
    for (size_t index = 0; index < kEdgeCount; ++index) region_.get_edge(index).sent_bytes = 0;
    region_.run_for(duration);
    size_t byte_count = 0;
    for (size_t index = 0; index < kEdgeCount; ++index) byte_count += region_.get_edge(index).sent_bytes;
    return byte_count;
  }

  FakeRegion region_{{.edge_count = kEdgeCount}};
};

TEST_F(BusyRegionTest, AFewIdleEdgesDoNotGetTheWholeQueueAtOnce) {
  fill_queue();
  for (size_t index = 0; index < kEdgeCount / 4; ++index) region_.get_edge(index).utilization = 0;
  // A join takes two handshakes.
  EXPECT_LT(measure_handshake_peak(12), kQueuedCount / 2);
  EXPECT_EQ(region_.count_accepted(), kServedCount + kQueuedCount);
}

TEST_F(BusyRegionTest, TheQueueIsAdmittedWithinSecondsOfTheShortage) {
  fill_queue();
  set_utilization(0);
  region_.run_for(5s);
  EXPECT_EQ(region_.count_accepted(), kServedCount + kQueuedCount);
}

TEST_F(BusyRegionTest, AQueueCausesNoFurtherEdgeReports) {
  const size_t idle_bytes = measure_edge_bytes(5s);
  fill_queue();
  EXPECT_LT(measure_edge_bytes(5s), idle_bytes * 5 / 4);
}

TEST_F(BusyRegionTest, TheQueueOfAFailedGatewayMovesOverSeconds) {
  fill_queue();
  region_.kill_host(region_.get_gateway(0));
  EXPECT_LT(measure_handshake_peak(11), kQueuedCount / 5);
  EXPECT_EQ(region_.get_gateway(1).get_status().queue_length, kQueuedCount);
}

TEST_F(BusyRegionTest, StandbysAreReplacedOverSeconds) {
  const size_t previous_count = region_.count_handshakes();
  region_.kill_host(*region_.get_subscribers().front()->find_pulled_edge());
  const size_t peak_count = measure_handshake_peak(15);
  EXPECT_LT(2 * peak_count, region_.count_handshakes() - previous_count);
  EXPECT_LT(region_.get_longest_outage(), 1s);
  for (const FakeHost* subscriber : region_.get_subscribers()) EXPECT_EQ(subscriber->count_links(Role::kEdge), 2);
}

TEST_F(BusyRegionTest, ADrainingEdgeDoesNotWaitForDeferredStandbys) {
  const FakeHost& subscriber = *region_.get_subscribers().front();
  region_.kill_host(*subscriber.find_pulled_edge());
  region_.run_for(1s);
  const FakeHost* edge = subscriber.find_pulled_edge();
  const size_t dial_count = subscriber.dial_count;
  region_.set_draining(*edge, true);
  region_.run_for(1200ms);
  EXPECT_GT(subscriber.dial_count, dial_count);
}

TEST_F(BusyRegionTest, ALateSubscriberLeavesTheOnlyEdgeThatReportsNoGatewayShortage) {
  FakeHost& subscriber = *region_.get_subscribers().front();
  FakeHost* edge = subscriber.find_pulled_edge();
  for (size_t index = 0; index < kEdgeCount; ++index) region_.get_edge(index).has_gateway_shortage = true;
  region_.run_for(3s);
  subscriber.margin = subscriber.get_delay() / 3;
  region_.run_for(1s);
  const auto get_first_edge = [&] {
    return subscriber.links.at(dynamic_cast<EdgeSelector&>(*subscriber.service).get_edges().front()).remote;
  };
  EXPECT_EQ(get_first_edge(), edge);
  edge->has_gateway_shortage = false;
  region_.run_for(300ms);
  EXPECT_NE(get_first_edge(), edge);
}

}  // namespace
}  // namespace feedrelay
