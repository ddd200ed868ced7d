// Links that silently drop full-size datagrams, with no other way round.
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

class SmallMtuTest : public testing::TestWithParam<const char*> {};

INSTANTIATE_TEST_SUITE_P(Links, SmallMtuTest,
                         testing::Values("publisher:*", "venue_link:*:*", "gateway:*:*", "path:*", "access:*"));

TEST_P(SmallMtuTest, DeliversEveryPacketInParts) {
  for (const auto& [start_s, mtu_bytes] : {std::pair{0, 1280}, {4, 1280}, {4, 576}}) {
    const std::string event = fmt::format(R"({{at_s = {}, action = "impair", target = "{}", mtu_bytes = {}}})", start_s,
                                          GetParam(), mtu_bytes);
    SCOPED_TRACE(event);
    const Report report = SmallNetwork{.duration_s = 12, .events = event}.simulate();
    expect_pass(report);
    EXPECT_LT(report["access_overhead"], 2);
  }
}

// No idle link can find the MTU in place of the busy one.
TEST_P(SmallMtuTest, DeliversEveryPacketOnTheOnlyChain) {
  expect_pass(SmallNetwork{
      .duration_s = 12,
      .topology = "ingests_per_venue = 1, gateways_per_region = 1, edges_per_region = 1",
      .paths = "{rtt_ms = 150, loss_percent = 1}",
      .events = fmt::format(R"({{at_s = 4, action = "impair", target = "{}", mtu_bytes = 1280}})", GetParam())}
                  .simulate());
}

TEST(SmallMtuStatusTest, ABusyLinkNamesItsSmallMtu) {
  const Plan plan = SmallNetwork{.topology = "ingests_per_venue = 1, gateways_per_region = 1, edges_per_region = 1",
                                 .events = R"({at_s = 4, action = "impair", target = "publisher:*", mtu_bytes = 1280})"}
                        .make_plan();
  Simulation simulation(plan);
  simulation.run_until(9s);
  const std::vector<LinkStatus> links = simulation.get_status(find_node(plan, "ingest:0:0")).links;
  const auto publisher = std::ranges::find_if(links, &LinkStatus::is_upstream);
  ASSERT_NE(publisher, links.end());
  EXPECT_EQ(publisher->paths.at(0).state, PathState::kSmallMtu);
}

TEST(SmallMtuArchiveTest, SavesAndReplaysEveryPacket) {
  SmallNetwork network{.duration_s = 10,
                       .events = R"({at_s = 0, action = "impair", target = "archive:0", mtu_bytes = 1280},
                                    {at_s = 4, action = "impair", target = "archive:1", mtu_bytes = 1000})"};
  network.topology += ", archives = 2";
  const Report report = network.simulate();
  expect_pass(report);
  EXPECT_GT(report["archive"]["saved_packets"], 0);
  EXPECT_EQ(report["archive"]["unsaved_packets"], 0);
}

}  // namespace
}  // namespace feedrelay::lab
