// A feed with a standby publisher that receives the same stream.
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

SmallNetwork make_network(double duration_s, std::string events) {
  SmallNetwork network{.duration_s = duration_s, .events = std::move(events)};
  network.topology += ", archives = 2";
  network.feed += ", publishers_per_feed = 2";
  return network;
}

void expect_nothing_missed(const Report& report) {
  expect_pass(report);
  EXPECT_GT(report["packets"]["owed"], 0);
  EXPECT_EQ(report["packets"]["on_time"], report["packets"]["owed"]);
}

class StandbyFaultTest : public testing::TestWithParam<const char*> {};

INSTANTIATE_TEST_SUITE_P(Faults, StandbyFaultTest,
                         testing::Values(R"(action = "kill", power_loss = true)", R"(action = "wipe_disk")",
                                         R"(action = "pause")", R"(action = "mute")", R"(action = "cut")",
                                         R"(action = "cut", direction = "forward")",
                                         R"(action = "cut", direction = "reverse")",
                                         R"(action = "impair", loss_percent = 70)",
                                         R"(action = "impair", rate_mbps = 0.3)"));

TEST_P(StandbyFaultTest, EachPublisherTakesOverFromTheOther) {
  expect_nothing_missed(make_network(20, fmt::format(R"({{at_s = 3, duration_s = 4, target = "publisher:0:0", {0}}},)"
                                                     R"({{at_s = 13, duration_s = 4, target = "publisher:0:1", {0}}})",
                                                     GetParam()))
                            .simulate());
}

TEST(StandbyTest, ReplacesPacketsThatTheDeadPublisherHadNotRepaired) {
  expect_nothing_missed(make_network(8,
                                     R"({at_s = 2.8, action = "impair", target = "publisher:0:0", loss_percent = 50},)"
                                     R"({at_s = 3, action = "wipe_disk", target = "publisher:0:0"})")
                            .simulate());
}

TEST(StandbyTest, TakesOverFromAPublisherThatRestartsAtOnce) {
  expect_nothing_missed(
      make_network(8, R"({at_s = 3, duration_s = 0.1, action = "kill", target = "publisher:0:0"})").simulate());
}

TEST(StandbyTest, TakesOverWhenAnIngestDiesWithThePublisher) {
  for (const int ingest : {0, 1}) {
    expect_nothing_missed(make_network(8, fmt::format(R"({{at_s = 3, action = "kill", target = "publisher:0:0"}},)"
                                                      R"({{at_s = 3, action = "kill", target = "ingest:0:{}"}})",
                                                      ingest))
                              .simulate());
  }
}

TEST(StandbyTest, AReplacedPublisherDoesNotUploadWhatTheStandbyHasSaved) {
  SmallNetwork network = make_network(16, R"({at_s = 3, duration_s = 8, action = "cut", target = "publisher:0:0"})");
  const Report report = network.simulate();
  expect_nothing_missed(report);
  network.events.clear();
  // Its backlog is half of the feed.
  EXPECT_LT(report["backbone_overhead"].get<double>(), network.simulate()["backbone_overhead"].get<double>() + 0.25);
}

TEST(StandbyTest, ReplaysDuringATakeoverFromAnIncompleteInputReturnEverySavedPacket) {
  std::string events = R"({at_s = 3, duration_s = 0.3, action = "mute", target = "publisher:0:0"})";
  for (int time_ms = 3300; time_ms < 4800; time_ms += 50)
    events += fmt::format(R"(, {{at_s = {}, action = "replay", count = 1}})", time_ms / 1000.0);
  expect_nothing_missed(make_network(8, events).simulate());
}

TEST(StandbyTest, TheCheckerFailsARunInWhichBothPublishersAreDown) {
  const Report report =
      make_network(10, R"({at_s = 3, duration_s = 2, action = "kill", target = "publisher:0"})").simulate();
  EXPECT_GT(report["packets"]["missed"], 0);
  expect_failure(report, "not returned by the replay");
}

TEST(StandbyTest, ResumesAfterBothPublishersWereDown) {
  const Report report =
      make_network(14, R"({at_s = 3, duration_s = 2, action = "kill", target = "publisher:0", gaps_allowed = true})")
          .simulate();
  expect_pass(report);
  EXPECT_GT(report["packets"]["excused"], 0);
}

}  // namespace
}  // namespace feedrelay::lab
