#include "operations/monitoring/uplink_report.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

using Strings = std::vector<std::string>;
constexpr PathStatus kDown{PathState::kDown};
constexpr PathStatus kUp{PathState::kHealthy};

Strings list_problems(const std::vector<LinkStatus>& links, const Strings& interfaces) {
  StatusReport report;
  write_uplink_status(links, interfaces, report);
  return report.get_problems();
}

TEST(UplinkReport, NamesAnInterfaceThroughWhichNoNodeAnswers) {
  EXPECT_EQ(list_problems({{.paths = {kUp, kDown, kUp, kDown}}, {.paths = {kUp}}}, {"eth0", "wwan0"}),
            Strings{"uplink wwan0 reaches no node in use"});
  EXPECT_EQ(list_problems({{.paths = {kUp, kDown, kDown, kUp}}, {.paths = {kDown, kDown}}}, {"eth0", "wwan0"}),
            Strings{});
}

TEST(UplinkReport, IgnoresAnIdleLinkWhileAnotherCarriesTheFeed) {
  const LinkStatus idle_link{.paths = {kUp, kUp}};
  EXPECT_EQ(list_problems({{.feed_count = 1, .paths = {kUp, kDown}}, idle_link}, {"eth0", "wwan0"}),
            Strings{"uplink wwan0 reaches no node in use"});
  EXPECT_EQ(list_problems({{.feed_count = 1, .paths = {kDown, kDown}}, idle_link}, {"eth0", "wwan0"}), Strings{});
}

TEST(UplinkReport, NamesADeadPathOnlyOfANodeThatAnswers) {
  EXPECT_EQ(list_problems({{.peer = "first", .paths = {kDown, kUp}}, {.peer = "second", .paths = {kDown}}}, {}),
            Strings{"path 0 to first is down"});
}

}  // namespace
}  // namespace feedrelay
