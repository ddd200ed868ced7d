#include <gtest/gtest.h>

#include <filesystem>

#include "tests/support/test_plan.h"

namespace feedrelay::lab {
namespace {

void expect_error(const std::string& text, const std::string& expected_part) {
  const Result<Scenario> scenario = parse_scenario(text, "test.toml");
  ASSERT_FALSE(scenario) << "expected an error with: " << expected_part;
  EXPECT_NE(scenario.error().message.find(expected_part), std::string::npos) << scenario.error().message;
}

TEST(ScenarioTest, LoadsEveryShippedScenario) {
  size_t file_count = 0;
  for (const auto& file : std::filesystem::recursive_directory_iterator("scenarios")) {
    if (file.path().extension() != ".toml") continue;
    const Result<Scenario> scenario = load_scenario(file.path());
    ASSERT_TRUE(scenario) << scenario.error().message;
    EXPECT_EQ(scenario->name, file.path().stem());
    EXPECT_FALSE(make_plan(*scenario).nodes.empty());
    ++file_count;
  }
  EXPECT_GE(file_count, 15);
}

TEST(ScenarioTest, ReadsFractionalTimesAndPairs) {
  const Scenario scenario =
      make_test_plan(
          add_events(
              R"({at_s = 1.25, action = "impair", target = "path:1", duration_s = 0.4, regions = [2, 0], direction = "reverse", loss_percent = [1, 2.5]})"))
          .scenario;
  const Event& event = scenario.events.at(0);
  EXPECT_EQ(event.time, 1250ms);
  EXPECT_EQ(event.get_end_time(), 1650ms);
  EXPECT_EQ(event.direction, Direction::kReverse);
  EXPECT_TRUE(event.covers_regions(0, 2));
  EXPECT_FALSE(event.covers_regions(0, 1));
  EXPECT_EQ(event.link[kLossPercent]->maximum, 2.5);
  EXPECT_FALSE(event.link[kRttMs]);
  EXPECT_EQ(scenario.delay, 2500ms);
}

TEST(ScenarioTest, APublisherTargetTakesTheIndexOrTheNameOfItsFeed) {
  for (const std::string target :
       {"publisher:1", "publisher:feed-1", "Publisher:1", "publisher:feed-1:0", "publisher:1:*"}) {
    const Plan plan = make_test_plan(add_events(R"({at_s = 1, action = "kill", target = ")" + target + "\"}"));
    EXPECT_EQ(plan.events.at(0).publishers, std::vector<size_t>{1}) << target;
  }
  expect_error(add_events(R"({at_s = 1, action = "kill", target = "publisher:feed-99"})"), "feed-99");
}

TEST(ScenarioTest, AListOfFeedsTakesIndexesAndNames) {
  const Plan plan = make_test_plan(add_events(R"({at_s = 1, action = "join", count = 1, feeds = [2, "feed-1"]})"));
  EXPECT_EQ(plan.scenario.events.at(0).feeds, (std::vector<size_t>{2, 1}));
  expect_error(add_events(R"({at_s = 1, action = "replay", count = 1, feeds = ["feed-9"]})"), "no synthetic feed");
}

TEST(ScenarioTest, RejectsADelayThatNodesWouldReject) { expect_error("delay_ms = 5\n" + kTestScenario, "10 to 60000"); }

TEST(ScenarioTest, NamesTheFileAndLineOfAnUnknownKey) {
  expect_error(replace_text(kTestScenario, "rtt_ms = 120", "rtt = 120"), "test.toml:19");
  expect_error(kTestScenario + "[expect]\nmax_late_packets = 0\n", "max_late_packets");
  expect_error(kTestScenario + "[weather]\n", "weather");
}

TEST(ScenarioTest, RejectsImpossibleValues) {
  expect_error(replace_text(kTestScenario, "rtt_ms = 120", "rtt_ms = [9, 3]"), "min exceeds");
  expect_error(replace_text(kTestScenario, "rtt_ms = 120", "rtt_ms = [1, 2, 3]"), "pair");
  expect_error(replace_text(kTestScenario, "rtt_ms = 120", "loss_percent = 101"), "loss_percent");
  expect_error(replace_text(kTestScenario, "rtt_ms = 120", "rtt_ms = nan"), "rtt_ms");
  expect_error(replace_text(kTestScenario, "regions = 3", "regions = 0"), "regions");
  expect_error(replace_text(kTestScenario, "duration_s = 20", ""), "duration_s");
  expect_error(kTestScenario + "[[external_feeds]]\nname = \"feed-1\"\nvenue = 0\nbitrate_mbps = 1\n", "another feed");
}

TEST(ScenarioTest, RejectsFeedsThatAPublisherWouldReject) {
  const auto replace_bitrate = [](const char* keys) { return replace_text(kTestScenario, "bitrate_mbps = 2", keys); };
  expect_error(replace_bitrate("bitrate_mbps = 0.2\npayload_bytes = 1"), "after a burst of 16.8 MB");
  expect_error(replace_bitrate("bitrate_mbps = 1000"), "need 21.1 MB");
  expect_error("delay_ms = 60000\n" + replace_bitrate("bitrate_mbps = 300"), "packets within delay_ms");
}

TEST(ScenarioTest, RejectsEventsThatCouldNotTakeEffect) {
  const std::pair<std::string, std::string> cases[] = {
      {R"(action = "explode", target = "path:0")", "action"},
      {R"(action = "cut", target = "cable:0")", "unknown target"},
      {R"(action = "cut", target = "path:2")", "from 0 to 1"},
      {R"(action = "cut", target = "gateway:0")", "gateway:REGION:N"},
      {R"(action = "kill", target = "gateway:0:50%")", "position"},
      {R"(action = "cut", target = "access:150%")", "percentage"},
      {R"(action = "cut")", "target"},
      {R"(action = "kill", target = "path:0")", "does not apply"},
      {R"(action = "cut", target = "path:0", period_ms = 5)", "period_ms"},
      {R"(action = "cut", target = "path:0", regions = [1, 1])", "different regions"},
      {R"(action = "cut", target = "edge:0:0", regions = [0, 1])", "regions"},
      {R"(action = "impair", target = "path:0")", "needs a link key"},
      {R"(action = "impair", target = "path:0", host_rate_mbps = 5)", "must be an ingest"},
      {R"(action = "throttle_cpu", target = "path:0", percent = 50)", "does not apply"},
      {R"(action = "throttle_cpu", target = "edge:0:0")", "percent"},
      {R"(action = "kill", target = "publisher:0:1")", "from 0 to 0"},
      {R"(action = "flap", target = "path:0")", "period_ms"},
      {R"(action = "bitrate", target = "publisher:0", percent = 0)", "percent"},
      {R"(action = "join", count = 1, feeds = [3])", "feeds"},
      {R"(action = "join", count = 1, target = "edge:0:0")", "target"},
  };
  for (const auto& [keys, expected_part] : cases) expect_error(add_events("{at_s = 1, " + keys + "}"), expected_part);
  expect_error(add_events(R"({at_s = 60, action = "cut", target = "path:0"})"), "after the end");
}

}  // namespace
}  // namespace feedrelay::lab
