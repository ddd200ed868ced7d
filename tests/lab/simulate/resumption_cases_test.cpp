// Resumed sessions between real relays and subscribers.
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

TEST(ResumptionCaseTest, NoEdgeVerifiesASubscribersCertificateAtAJoinOrAfterARestart) {
  const Plan plan = SmallNetwork{.access_links = "rtt_ms = 30",
                                 .subscription_count = 0,
                                 .events = R"({at_s = 2, action = "join", count = 6, regions = [1]},
                                              {at_s = 6, action = "kill", target = "edge:1:0", duration_s = 1},
                                              {at_s = 12, action = "kill", target = "edge:1:1"})"}
                        .make_plan();
  Simulation simulation(plan);
  // An edge also counts its dial to each of its region's two gateways.
  const auto expect_resumed = [&](Duration time, const char* edge) {
    simulation.run_until(time);
    const EndpointCounters counters = simulation.get_status(find_node(plan, edge)).endpoint;
    EXPECT_GE(counters.resumed_handshakes, 6) << edge;
    EXPECT_EQ(counters.completed_handshakes - counters.resumed_handshakes, 2) << edge;
  };
  expect_resumed(5900ms, "edge:1:1");
  expect_resumed(15s, "edge:1:0");
  expect_pass(simulation.finish());
}

}  // namespace
}  // namespace feedrelay::lab
