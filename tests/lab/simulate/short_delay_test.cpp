// Delays that leave one repair round on the backbone, or none.
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

class ShortDelayTest : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Milliseconds, ShortDelayTest, testing::Values(170, 250, 320, 450));

TEST_P(ShortDelayTest, MissesNothingWhileEachLossyPathIsCutInTurn) {
  const SmallNetwork network{.duration_s = 12,
                             .top_level = fmt::format("delay_ms = {}", GetParam()),
                             .feed = "bitrate_mbps = 8, gop_ms = 1000, keyframe_ratio = 8, payload_bytes = [188, 1316]",
                             .paths = "{rtt_ms = 150, loss_percent = 3}, {rtt_ms = 156, loss_percent = 3}",
                             .events = R"({at_s = 4, action = "cut", target = "path:0", duration_s = 2},
                                          {at_s = 9, action = "cut", target = "path:1", duration_s = 2})"};
  expect_pass(network.simulate());
}

TEST_P(ShortDelayTest, MissesNothingWithBurstsOfLossWhileAPathIsCut) {
  const SmallNetwork network{.duration_s = 7,
                             .top_level = fmt::format("delay_ms = {}", GetParam()),
                             .feed = "bitrate_mbps = 25, gop_ms = 1000, keyframe_ratio = 8",
                             .paths = R"({rtt_ms = 150, loss_percent = 3, loss_burst_packets = 10},
                                         {rtt_ms = 150, loss_percent = 3, loss_burst_packets = 10})",
                             .subscription_count = 2,
                             .events = R"({at_s = 4, action = "cut", target = "path:0", duration_s = 2})"};
  expect_pass(network.simulate());
}

// Standby pulls make more relays fetch the feed, which a host that is short of CPU time never recovers from.
TEST(ShortDelayLoadTest, RepairRoundsOnALateBackboneInvolveNoOtherRelay) {
  const Plan plan = SmallNetwork{.duration_s = 8,
                                 .top_level = "delay_ms = 320",
                                 .topology = "ingests_per_venue = 2, gateways_per_region = 2, edges_per_region = 1",
                                 .feed = "bitrate_mbps = 20, gop_ms = 1000, keyframe_ratio = 8",
                                 .paths = "{rtt_ms = 150, loss_percent = 3}, {rtt_ms = 150, loss_percent = 3}",
                                 .events = R"({at_s = 4, action = "impair", target = "path:*", rtt_ms = 170})"}
                        .make_plan();
  Simulation simulation(plan);
  const size_t expected_count = 5;  // One ingest, and one gateway and edge per region.
  for (Duration time = 2s; time < 8s; time += 50ms) {
    simulation.run_until(time);
    size_t feed_count = 0;
    for (size_t index = 0; index < plan.nodes.size(); ++index)
      feed_count += simulation.get_status({Host::Kind::kNode, index}).feeds.size();
    ASSERT_EQ(feed_count, expected_count) << "at " << to_seconds(time) << " s";
  }
  expect_pass(simulation.finish());
}

}  // namespace
}  // namespace feedrelay::lab
