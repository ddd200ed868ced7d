// Several edges of a region are impaired, and still answer. Some subscribers have both their primary and their standby
// among them.
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

class ImpairedEdgesTest : public testing::TestWithParam<const char*> {};

INSTANTIATE_TEST_SUITE_P(Faults, ImpairedEdgesTest,
                         testing::Values(R"(action = "impair", mtu_bytes = 1000)",
                                         R"(action = "impair", loss_percent = 50)",
                                         R"(action = "impair", rate_mbps = 1, queue_ms = 800)",
                                         R"(action = "flap", period_ms = 300)"));

TEST_P(ImpairedEdgesTest, SubscribersFindAThirdEdge) {
  expect_pass(SmallNetwork{.duration_s = 10,
                           .topology = "ingests_per_venue = 2, gateways_per_region = 2, edges_per_region = 3",
                           .subscription_count = 18,
                           .events = fmt::format(R"({{at_s = 5, target = "edge:*:0", {0}}},)"
                                                 R"({{at_s = 5, target = "edge:*:1", {0}}})",
                                                 GetParam())}
                  .simulate());
}

}  // namespace
}  // namespace feedrelay::lab
