// Paths whose two directions differ in delay, which round trips cannot show.
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

const std::string kWrongClocks = "clocks = {offset_ms = [-2000, 2000], drift_ppm = [-100, 100]}";

TEST(AsymmetryCaseTest, StaysOnTimeWhenOneDirectionLoses50Ms) {
  for (const auto& [target, clocks] : {std::pair{"path:0", kWrongClocks}, std::pair{"path:*", std::string{}}}) {
    for (const char* direction : {"forward", "reverse"}) {
      const std::string event = fmt::format(
          R"({{at_s = 5, action = "impair", direction = "{}", target = "{}", rtt_ms = 50}})", direction, target);
      SCOPED_TRACE(event);
      expect_pass(SmallNetwork{.top_level = clocks, .feed = "bitrate_mbps = 0.5", .events = event}.simulate());
    }
  }
}

TEST(AsymmetryCaseTest, StaysOnTimeBehindADelayThatOneDirectionHasFromTheStart) {
  const std::string event =
      R"({at_s = 0, action = "impair", direction = "forward", target = "access:*", rtt_ms = 230})";
  expect_pass(SmallNetwork{.duration_s = 10, .feed = "bitrate_mbps = 0.5", .events = event}.simulate());
}

// A kill may lose the packets that were about to be sent, so the report need not pass.
void expect_punctual_releases(const std::string& feed, const std::string& direction, const std::string& fault) {
  const std::string events = fmt::format(
      R"({{at_s = 4, action = "impair", direction = "{}", target = "publisher:0", rtt_ms = 300, duration_s = 7}}, {})",
      direction, fault);
  SCOPED_TRACE(events);
  const Report report =
      SmallNetwork{.duration_s = 14, .top_level = kWrongClocks, .feed = feed, .events = events}.simulate();
  EXPECT_LT(get_max_release_error_ms(report), 10);
  EXPECT_GT(report["packets"]["on_time"].get<uint64_t>(), report["packets"]["owed"].get<uint64_t>() * 9 / 10);
}

TEST(AsymmetryCaseTest, StaysOnTimeWhenAPublisherRestartsBehindADelayInOneDirection) {
  for (const char* direction : {"forward", "reverse"}) {
    expect_punctual_releases("bitrate_mbps = 0.5", direction,
                             R"({at_s = 5, action = "kill", target = "publisher:0", duration_s = 0.2})");
  }
}

TEST(AsymmetryCaseTest, StaysOnTimeWhenAStandbyTakesOverBehindADelayInOneDirection) {
  for (const char* direction : {"forward", "reverse"}) {
    expect_punctual_releases("bitrate_mbps = 0.5, publishers_per_feed = 2", direction,
                             R"({at_s = 5, action = "kill", target = "publisher:0:0"})");
  }
}

}  // namespace
}  // namespace feedrelay::lab
