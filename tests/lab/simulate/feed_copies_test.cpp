// Faults do not multiply the copies of a feed on a region's edges.
#include <gtest/gtest-spi.h>

#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

Report simulate_busy_region(const std::string& events) {
  const std::string text = R"(
name = "feed-copies"
seed = 1
duration_s = 24
topology = {venues = 1, ingests_per_venue = 2, regions = 1, gateways_per_region = 7, edges_per_region = 10, edge_uplink_mbps = 20}
feeds = {count = 40, bitrate_mbps = [0.15, 0.25], gop_ms = [1000, 2000], keyframe_ratio = 4}
access_links = {rtt_ms = 10, jitter_ms = 2, loss_percent = 1}
subscribers = {rights_holders = 40, subscriptions = 10, zipf_exponent = 1}
events = [{at_s = 1, action = "join", count = 350, over_s = 5}, )";
  const Report report = Simulation(make_test_plan(text + events + "]\n")).finish();
  expect_pass(report);
  return report["simulation"];
}

// The most copies from 18 s on, relative to those at 8 s.
double get_copy_growth(const Report& simulation, const char* role) {
  const Report& counts = simulation["feed_copies"][role];
  return std::max_element(counts.begin() + 8, counts.end())->get<double>() / counts[3].get<double>();
}

TEST(FeedCopiesTest, ACrashOfEdgesAddsFewCopiesAndFewCertificateHandshakes) {
  const Report simulation = simulate_busy_region(R"({at_s = 10, action = "kill", target = "edge:0:20%"})");
  EXPECT_LT(get_copy_growth(simulation, "edge"), 1.15);
  // Each edge takes 14 steps to connect to the gateways.
  EXPECT_LT(simulation["cpu_operations"]["edge"]["certificate_steps"].get<uint64_t>(), 180);
}

// An open bug: each stall moves the edges to a sibling, which opens the feed, and they return only after 15 s.
TEST(FeedCopiesTest, RecurringStallsOfGatewaysAddFewCopies) {
  const Report simulation = simulate_busy_region(
      R"({at_s = 9, action = "steal", target = "gateway:*:*", percent = 12, period_ms = 3000, duration_s = 15})");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_copy_growth(simulation, "gateway"), 1.1), "get_copy_growth");
}

}  // namespace
}  // namespace feedrelay::lab
