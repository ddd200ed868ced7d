// Rights-holders that receive all their subscriptions over one access link.
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

Report simulate_sites(std::string_view events, std::string_view feeds, std::string_view access_links,
                      std::string_view subscribers) {
  const Plan plan = make_test_plan(fmt::format(
      "name = \"test\"\nduration_s = 12\n"
      "topology = {{venues = 1, ingests_per_venue = 2, regions = 1, gateways_per_region = 2, edges_per_region = 3}}\n"
      "feeds = {{gop_ms = 1000, keyframe_ratio = 8, {}}}\naccess_links = {{rtt_ms = 30, {}}}\n"
      "subscribers = {{shared_sites = true, {}}}\nevents = [{}]\nexpect = {{min_admitted_percent = 100}}\n",
      feeds, access_links, subscribers, events));
  return Simulation(plan, {}).finish();
}

// Four outputs per site would need 8 Mbit/s if each were transported separately.
Report simulate_one_feed(std::string_view events) {
  return simulate_sites(events, "count = 1, bitrate_mbps = 2", "rate_mbps = 5",
                        "rights_holders = 2, subscriptions = 8");
}

TEST(SharedSitesTest, ReceivesAFeedOnceAndChecksEveryOutput) {
  const Report report = simulate_one_feed("");
  expect_pass(report);
  EXPECT_EQ(report["subscriptions"]["admitted"], 8);
  EXPECT_GT(report["packets"]["on_time"], 8 * 2000);
  EXPECT_GT(report["access_overhead"], 1.0);
  EXPECT_LT(report["access_overhead"], 1.15);
}

TEST(SharedSitesTest, OutputsJoinAndLeaveARunningOrEndedStream) {
  const Report report = simulate_one_feed(
      R"({at_s = 3.3, action = "join", count = 2}, {at_s = 5, action = "leave", count = 10, over_s = 2},
         {at_s = 8, action = "join", count = 4})");
  expect_pass(report);
  EXPECT_EQ(report["subscriptions"]["admitted"], 14);
}

TEST(SharedSitesTest, AFaultTargetsAllOutputsOfASite) {
  const Report report =
      simulate_one_feed(R"({at_s = 4, action = "cut", target = "access:10%", duration_s = 4, gaps_allowed = true})");
  expect_pass(report);
  // One site of two loses at least the 1.5 s by which the cut exceeds the delay.
  const uint64_t excused_count = report["packets"]["excused"];
  EXPECT_EQ(excused_count % 4, 0);
  EXPECT_GT(excused_count, 4 * 280);
  EXPECT_LT(excused_count, 8 * 280);
}

TEST(SharedSitesTest, TheFeedsOfASiteShareItsAccessLink) {
  const Report report =
      simulate_sites("", "count = 4, bitrate_mbps = 2", "rate_mbps = 3.5", "rights_holders = 1, subscriptions = 12");
  EXPECT_GT(report["packets"]["suspended"], 0);
  EXPECT_GT(report["access_drop_percent"], 10);
}

// Many lossy links also look like a full uplink, which would suspend subscriptions.
TEST(SharedSitesTest, BurstsDoNotOverflowAShortQueueThatFeedsShare) {
  const Report report = simulate_sites(R"({at_s = 6, action = "kill", target = "edge:0:0"})",
                                       "count = 6, bitrate_mbps = 27, keyframes_aligned = true",
                                       "rate_mbps = 250, queue_ms = 2", "rights_holders = 5, subscriptions = 50");
  expect_pass(report);
  EXPECT_LT(report["access_overhead"], 1.12);
}

}  // namespace
}  // namespace feedrelay::lab
