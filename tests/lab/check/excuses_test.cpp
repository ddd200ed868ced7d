#include "lab/check/excuses.h"

#include <gtest/gtest.h>

#include "tests/support/test_plan.h"

namespace feedrelay::lab {
namespace {

// For each feed, one digit per region: the number of its excuse windows.
std::string count_excuses(const std::string& keys, const std::string& other_events = "") {
  const Plan plan =
      make_test_plan(add_events("{at_s = 10, duration_s = 3, gaps_allowed = true, " + keys + "}," + other_events));
  std::string counts;
  for (size_t feed = 0; feed < 3; ++feed) {
    if (feed > 0) counts += ' ';
    for (size_t region = 0; region < 3; ++region)
      counts += std::to_string(find_network_excuses(plan, feed, region).size());
  }
  return counts;
}

TEST(ExcusesTest, ExcusesNobodyWhileAPathRemains) {
  EXPECT_EQ(count_excuses(R"(action = "kill", target = "ingest:*:0")"), "000 000 000");
  EXPECT_EQ(count_excuses(R"(action = "cut", target = "path:0")"), "000 000 000");
  EXPECT_EQ(count_excuses(R"(action = "cut", target = "path:*", regions = [0, 1])"), "000 000 000");
  EXPECT_EQ(count_excuses(R"(action = "impair", target = "path:*", loss_percent = 5)"), "000 000 000");
}

TEST(ExcusesTest, ExcusesOnlyThoseBehindTheFault) {
  EXPECT_EQ(count_excuses(R"(action = "kill", target = "ingest:1:*")"), "000 111 000");
  EXPECT_EQ(count_excuses(R"(action = "pause", target = "publisher:2")"), "000 000 111");
  EXPECT_EQ(count_excuses(R"(action = "kill", target = "edge:2:*")"), "001 001 001");
  EXPECT_EQ(count_excuses(R"(action = "kill", target = "gateway:0:*")"), "111 100 100");
  for (const std::string fault : {R"("cut")", R"("impair", loss_percent = 6)", R"("impair", mtu_bytes = 1000)",
                                  R"("impair", rate_mbps = 1)", R"("impair", rtt_ms = 500)"}) {
    EXPECT_EQ(count_excuses(R"(target = "path:*", action = )" + fault), "011 101 110") << fault;
  }
}

TEST(ExcusesTest, CombinesAnEventWithOthersThatOverlapIt) {
  const std::string fault = R"(action = "kill", target = "ingest:0:0")";
  EXPECT_EQ(count_excuses(fault, R"({at_s = 12, action = "cut", target = "venue_link:0:1"})"), "111 000 000");
  EXPECT_EQ(count_excuses(fault, R"({at_s = 18, action = "cut", target = "venue_link:0:1"})"), "000 000 000");
  EXPECT_EQ(count_excuses(fault, R"({at_s = 11, action = "cut", target = "venue_link:1:*", gaps_allowed = true})"),
            "000 111 000");
}

TEST(ExcusesTest, ExtendsTheWindowByTheDelayAndAfterARestart) {
  const Plan plan = make_test_plan(
      add_events(R"({at_s = 10, duration_s = 3, gaps_allowed = true, action = "kill", target = "ingest:0:*"})"));
  const ExcuseWindow window = find_network_excuses(plan, 0, 0).at(0);
  EXPECT_EQ(window.begin, 7500ms);
  EXPECT_EQ(window.end, 15s);
}

TEST(ExcusesTest, EndsEarlierAfterACutAsFarAsThePathIsHealthy) {
  const auto get_tail = [](const std::string& top_level, const std::string& other_events) {
    const std::string cut = R"({at_s = 10, duration_s = 3, gaps_allowed = true, action = "cut", target = "path:*"},)";
    return find_network_excuses(make_test_plan(top_level + add_events(cut + other_events)), 0, 1).at(0).healthy_tail;
  };
  EXPECT_EQ(get_tail("", ""), 500ms);
  EXPECT_EQ(get_tail("delay_ms = 500\n", ""), 0ms);
  EXPECT_EQ(get_tail("", R"({at_s = 14, duration_s = 0.2, action = "pause", target = "gateway:1:*"})"), 0ms);
  EXPECT_EQ(get_tail("", R"({at_s = 14, duration_s = 0.2, action = "pause", target = "gateway:1:0"})"), 500ms);
  EXPECT_TRUE(is_packet_excused({{1s, 3s, 500ms}}, 2500ms));
  EXPECT_FALSE(is_packet_excused({{1s, 3s, 500ms}}, 2501ms));
}

}  // namespace
}  // namespace feedrelay::lab
