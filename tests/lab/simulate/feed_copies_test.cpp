// Faults do not multiply the copies of a feed on a region's edges.
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

size_t count_copies(const Plan& plan, Simulation& simulation, Role role, Duration time) {
  simulation.run_until(time);
  size_t copy_count = 0;
  for (size_t index = 0; index < plan.nodes.size(); ++index) {
    if (plan.nodes[index].role == role) copy_count += simulation.get_status({Host::Kind::kNode, index}).feeds.size();
  }
  return copy_count;
}

Plan make_busy_region_plan(const std::string& events) {
  return make_test_plan(R"(
name = "feed-copies"
seed = 1
duration_s = 42
topology = {venues = 1, ingests_per_venue = 2, regions = 1, gateways_per_region = 7, edges_per_region = 10, edge_uplink_mbps = 20}
feeds = {count = 40, bitrate_mbps = [0.15, 0.25], gop_ms = [1000, 2000], keyframe_ratio = 4}
access_links = {rtt_ms = 10, jitter_ms = 2, loss_percent = 1}
subscribers = {rights_holders = 40, subscriptions = 10, zipf_exponent = 1}
events = [{at_s = 1, action = "join", count = 350, over_s = 5}, )" +
                        events + "]\n");
}

TEST(FeedCopiesTest, TwoCrashesOfEdgesLeaveAsManyCopiesAsBefore) {
  const Plan plan = make_busy_region_plan(R"({at_s = 10, action = "kill", target = "edge:0:20%", duration_s = 4},)"
                                          R"({at_s = 17, action = "kill", target = "edge:0:20%", duration_s = 4})");
  Simulation simulation(plan);
  const size_t copy_count = count_copies(plan, simulation, Role::kEdge, 9s);
  EXPECT_LE(count_copies(plan, simulation, Role::kEdge, 41s), copy_count * 11 / 10);
  expect_pass(simulation.finish());
}

}  // namespace
}  // namespace feedrelay::lab
