// What an edge sends to a subscriber that joins a feed which the edge carries.
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

// The joins are spread over one keyframe interval, so that every phase occurs.
TEST(JoinTest, TheBacklogBeforeTheFirstKeyframeIsNotSent) {
  constexpr uint64_t kJoinCount = 20;
  const Plan plan =
      SmallNetwork{.duration_s = 10,
                   .topology = "ingests_per_venue = 1, gateways_per_region = 1, edges_per_region = 1",
                   .access_links = "rtt_ms = 30",
                   .subscription_count = 2,
                   .events = fmt::format(R"({{at_s = 5, action = "join", count = {}, over_s = 1}})", kJoinCount)}
          .make_plan();
  Simulation simulation(plan);
  simulation.run_until(11s);
  uint64_t sent_count = 0;
  for (const char* edge : {"edge:0:0", "edge:1:0"})
    sent_count += simulation.get_status(find_node(plan, edge)).sent.fresh_packets;
  const Report report = simulation.finish();
  expect_pass(report);
  // Without skipping, the mean is half of a keyframe interval.
  const double max_unreleased_count = plan.feeds.front().bitrate.get_bytes(200ms) / 1316 * kJoinCount;
  EXPECT_LT(static_cast<double>(sent_count) - report["packets"]["on_time"].get<double>(), max_unreleased_count);
}

}  // namespace
}  // namespace feedrelay::lab
