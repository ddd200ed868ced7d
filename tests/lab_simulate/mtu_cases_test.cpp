// Links that silently drop full-size datagrams, with no other way round.
#include "tests/lab_simulate/test_simulation.h"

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
