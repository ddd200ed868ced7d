// Faults do not multiply the copies of a feed on a region's edges or gateways.
#include <gtest/gtest-spi.h>

#include <numeric>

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

TEST(FeedCopiesTest, CopiesMergeAfterAnOutageAlthoughTheGatewaysKeepStalling) {
  const Report report = Simulation(make_test_plan(R"(
name = "stalls-and-cut"
seed = 2
duration_s = 36
topology = {venues = 2, ingests_per_venue = 2, regions = 2, gateways_per_region = 5, edges_per_region = 6, edge_uplink_mbps = 6}
feeds = {count = 10, bitrate_mbps = [0.15, 0.25], gop_ms = [1000, 2000], keyframe_ratio = 4}
paths = [{rtt_ms = 150, jitter_ms = 3, loss_percent = 1}]
venue_links = {rtt_ms = 10, loss_percent = 0.3}
access_links = {rtt_ms = 10, jitter_ms = 2, loss_percent = 1}
subscribers = {rights_holders = 40, subscriptions = 130, zipf_exponent = 0.8}
events = [
  {at_s = 6.2, action = "steal", target = "gateway:*:*", percent = 7, period_ms = 5000, duration_s = 30},
  {at_s = 10, action = "pause", target = "gateway:*:1", duration_s = 3},
  {at_s = 19, action = "cut", target = "path:*", duration_s = 1.7, gaps_allowed = true},
]
)"))
                            .finish();
  expect_pass(report);
  // The mean from the end of the cut on, relative to the count before the first stall.
  const auto get_mean_growth = [&](const char* role) {
    const auto counts = report["simulation"]["feed_copies"][role].get<std::vector<double>>();
    return std::accumulate(counts.end() - 6, counts.end(), 0.0) / 6 / counts[1];
  };
  EXPECT_LT(get_mean_growth("gateway"), 1.8);
  EXPECT_LT(get_mean_growth("edge"), 1.2);
}

// An open bug: two stalls within one delay exceed what a healthy path may have, and move the edges to a sibling.
TEST(FeedCopiesTest, RecurringStallsOfGatewaysAddFewCopies) {
  const Report simulation = simulate_busy_region(
      R"({at_s = 9, action = "steal", target = "gateway:*:*", percent = 12, period_ms = 3000, duration_s = 15})");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_copy_growth(simulation, "gateway"), 1.1), "get_copy_growth");
}

}  // namespace
}  // namespace feedrelay::lab
