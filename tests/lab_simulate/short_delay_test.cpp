// Delays that leave one repair round on the backbone, or none.
#include "tests/lab_simulate/test_simulation.h"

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

}  // namespace
}  // namespace feedrelay::lab
