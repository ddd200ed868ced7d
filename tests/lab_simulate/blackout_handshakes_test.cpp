// Subscribers whose edges answer, and deliver nothing because the backbone is cut.
#include "tests/lab_simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

TEST(BlackoutHandshakesTest, SubscribersDoNotSearchTheRegionsEdges) {
  constexpr size_t kEdgeCount = 20;
  constexpr size_t kSubscriptionCount = 200;
  const Plan plan =
      SmallNetwork{
          .duration_s = 45,
          .topology = fmt::format("ingests_per_venue = 2, gateways_per_region = 2, edges_per_region = {}", kEdgeCount),
          .feed = "bitrate_mbps = 0.1, gop_ms = 1000",
          .subscription_count = 0,
          .events = fmt::format(R"({{at_s = 1, action = "join", count = {}, regions = [1]}},
                       {{at_s = 10, action = "cut", target = "path:*", duration_s = 30, gaps_allowed = true}})",
                                kSubscriptionCount)}
          .make_plan();
  Simulation simulation(plan);
  const auto count_handshakes = [&](Duration time) {
    simulation.run_until(time);
    uint64_t count = 0;
    for (size_t index = 0; index < kEdgeCount; ++index) {
      const EndpointCounters counters =
          simulation.get_status(find_node(plan, fmt::format("edge:1:{}", index))).endpoint;
      count += counters.completed_handshakes + counters.failed_handshakes + counters.dropped_handshakes;
    }
    return count;
  };
  const uint64_t initial_count = count_handshakes(10s);
  EXPECT_GE(initial_count, kSubscriptionCount);
  EXPECT_LT(count_handshakes(12s) - initial_count, 10);
  EXPECT_LT(count_handshakes(40s) - initial_count, 3 * kSubscriptionCount);
  expect_pass(simulation.finish());
}

}  // namespace
}  // namespace feedrelay::lab
