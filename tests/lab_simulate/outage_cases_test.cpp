// The end of a long outage. Packets stamped in its last fifth of the delay have a healthy path.
#include "tests/lab_simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

class OutageEndTest : public testing::TestWithParam<std::tuple<const char*, const char*>> {};

INSTANTIATE_TEST_SUITE_P(Faults, OutageEndTest,
                         testing::Combine(testing::Values("publisher:*", "venue_link:*:*", "gateway:*:*", "path:*",
                                                          "edge:*:*", "access:*"),
                                          testing::Values(R"(action = "cut")", R"(action = "impair", mtu_bytes = 1000)",
                                                          R"(action = "impair", loss_percent = 90)")));

TEST_P(OutageEndTest, DeliversThePacketsStampedInTheLastFifthOfTheDelay) {
  const auto [target, fault] = GetParam();
  const std::string keys = fmt::format(R"(target = "{}", {})", target, fault);
  const Report report = SmallNetwork{.duration_s = 13,
                                     .events = fmt::format("{{at_s = 4, duration_s = 5, gaps_allowed = true, {0}}},"
                                                           "{{at_s = 9, duration_s = 0.5, {0}}}",
                                                           keys)}
                            .simulate();
  expect_pass(report);
  EXPECT_GT(report["packets"]["excused"], 0);
}

}  // namespace
}  // namespace feedrelay::lab
