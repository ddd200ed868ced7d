// Faults of clocks and counters that users of comparable systems have reported.
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

const std::string kWrongClocks = "clocks = {offset_ms = [-2000, 2000], drift_ppm = [-100, 100]}";

TEST(TimeCaseTest, IsUnaffectedByCountersThatWrapDuringLossAndJoins) {
  for (const uint64_t wrap : {uint64_t{1} << 16, uint64_t{1} << 31, uint64_t{1} << 32, uint64_t{1} << 63}) {
    SmallNetwork network{.duration_s = 10, .access_links = "rtt_ms = 30, loss_percent = 5"};
    network.feed += fmt::format(", start_sequence = {}", wrap - 1000);
    network.events =
        R"({at_s = 4, action = "join", count = 6, over_s = 3}, {at_s = 5, action = "cut", target = "path:*", duration_s = 0.4})";
    expect_pass(network.simulate());
  }
}

// Without tracking, 100 ppm would be 90 ms after these 15 minutes. scenarios/three-hour-match.toml idles for longer.
TEST(TimeCaseTest, ReleasesTheFirstPacketOnTimeAfterAFeedAndABackupPathWereIdle) {
  expect_pass(SmallNetwork{.duration_s = 915,
                           .top_level = "bonding = \"backup\"\nclocks = {drift_ppm = 100}",
                           .topology = "ingests_per_venue = 1, gateways_per_region = 1, edges_per_region = 1",
                           .subscription_count = 2,
                           .events = R"({at_s = 5, action = "mute", target = "publisher:0", duration_s = 900},
                                        {at_s = 905, action = "cut", target = "path:0"})"}
                  .simulate());
}

TEST(TimeCaseTest, StaysOnTimeWhenOneDirectionGains100Ms) {
  for (const char* link : {R"("path:0", rtt_ms = 350)", R"("path:*", rtt_ms = 350)", R"("access:*", rtt_ms = 230)"}) {
    for (const char* direction : {"forward", "reverse"}) {
      const std::string event =
          fmt::format(R"({{at_s = 10, action = "impair", direction = "{}", target = {}}})", direction, link);
      SCOPED_TRACE(event);
      expect_pass(SmallNetwork{.duration_s = 60,
                               .top_level = kWrongClocks,
                               .feed = "bitrate_mbps = 0.5",
                               .subscription_count = 2,
                               .events = event}
                      .simulate());
    }
  }
}

TEST(TimeCaseTest, ReleasesAtTheSameInstantWhateverTheRoundTrip) {
  for (const int rtt_ms : {5, 150, 300}) {
    const Report report = SmallNetwork{.duration_s = 10,
                                       .top_level = kWrongClocks + "\ndelay_ms = 3000",
                                       .access_links = fmt::format("rtt_ms = {}", rtt_ms)}
                              .simulate();
    EXPECT_EQ(report["packets"]["missed"], 0) << format_verdict(report);
    EXPECT_EQ(report["subscriptions"]["admitted"], 4);
    EXPECT_LT(get_max_release_error_ms(report), 2);
  }
}

// Every release is within 2 ms of its slot, so the spacing of any two is within 4 ms of their spacing at the source.
TEST(TimeCaseTest, KeepsTheInputSpacingThroughRepairAndFailover) {
  const Report report = SmallNetwork{.top_level = kWrongClocks,
                                     .access_links = "rtt_ms = 30, loss_percent = 5, loss_burst_packets = 4",
                                     .events = R"({at_s = 4, action = "cut", target = "path:0", duration_s = 5},
                                                  {at_s = 6, action = "kill", target = "edge:*:0", duration_s = 2},
                                                  {at_s = 10, action = "kill", target = "gateway:*:0"},
                                                  {at_s = 14, action = "kill", target = "edge:*:1"})"}
                            .simulate();
  expect_pass(report);
  EXPECT_LT(get_max_release_error_ms(report), 2);
}

}  // namespace
}  // namespace feedrelay::lab
