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

}  // namespace
}  // namespace feedrelay::lab
