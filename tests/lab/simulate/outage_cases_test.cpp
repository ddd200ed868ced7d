// The end of a long outage. Packets stamped in its last fifth of the delay have a healthy path.
#include <map>

#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

class OutageEndTest : public testing::TestWithParam<std::tuple<const char*, const char*>> {};

INSTANTIATE_TEST_SUITE_P(Faults, OutageEndTest,
                         testing::Combine(testing::Values("publisher:*", "venue_link:*:*", "gateway:*:*", "path:*",
                                                          "edge:*:*", "access:*"),
                                          testing::Values(R"(action = "cut")", R"(action = "impair", mtu_bytes = 500)",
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

TEST(OutageTest, AFeedThatIsOffTheAirLeavesADrainingGateway) {
  for (const char* gateway : {"gateway:0:0", "gateway:0:1", "gateway:1:0", "gateway:1:1"}) {
    const Plan plan = SmallNetwork{.duration_s = 14,
                                   .events = fmt::format(
                                       R"({{at_s = 4, action = "kill", target = "publisher:0", gaps_allowed = true}},)"
                                       R"({{at_s = 10, action = "drain", target = "{}"}})",
                                       gateway)}
                          .make_plan();
    Simulation simulation(plan);
    simulation.run_until(12s);
    std::string name = gateway;
    std::ranges::replace(name, ':', '-');
    for (const auto& node : plan.nodes) {
      if (node.target_name == gateway) continue;
      for (const FeedStatus& feed : simulation.get_status(find_node(plan, node.target_name)).feeds)
        EXPECT_NE(feed.upstream, name) << node.target_name;
    }
  }
}

TEST(OutageTest, LeavesNoLoopAmongGatewaysWithoutARoute) {
  for (const char* target : {"venue_link:*:*", "path:*"}) {
    const Plan plan =
        SmallNetwork{.duration_s = 12,
                     .events = fmt::format(
                         R"({{at_s = 4, action = "cut", target = "{}", duration_s = 6, gaps_allowed = true}})", target)}
            .make_plan();
    Simulation simulation(plan);
    for (const Duration time : {6s, 7s, 8s, 9s}) {
      simulation.run_until(time);
      std::map<std::string, std::string> upstreams;
      for (const char* gateway : {"gateway:0:0", "gateway:0:1", "gateway:1:0", "gateway:1:1"}) {
        std::string name = gateway;
        std::replace(name.begin(), name.end(), ':', '-');
        for (const FeedStatus& feed : simulation.get_status(find_node(plan, gateway)).feeds)
          upstreams[name] = feed.upstream;
      }
      ASSERT_FALSE(upstreams.empty());
      for (const auto& [start, first_upstream] : upstreams) {
        std::string node = first_upstream;
        for (size_t hop = 0; hop < upstreams.size() && upstreams.contains(node); ++hop) node = upstreams.at(node);
        EXPECT_FALSE(upstreams.contains(node))
            << start << " at " << to_seconds(time) << " s after the cut of " << target;
      }
    }
    expect_pass(simulation.finish());
  }
}

}  // namespace
}  // namespace feedrelay::lab
