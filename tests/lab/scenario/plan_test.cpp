#include <gtest/gtest.h>

#include <algorithm>

#include "lab/scenario/event_driver.h"
#include "tests/support/test_plan.h"

namespace feedrelay::lab {
namespace {

class RecordingHost final : public EventHost {
 public:
  void stop_process(Host host, const PlannedEvent&) override { add_call("stop", host.index); }
  void restart_process(Host host) override { add_call("restart", host.index); }
  void set_paused(Host host, bool is_paused) override { add_call(is_paused ? "pause" : "resume", host.index); }
  void step_clock(Host host, Duration offset) override { add_call(fmt::format("step {}", offset / 1ms), host.index); }
  // Every node uses one core until 4 s, and two from then on.
  Duration read_cpu_time(Host) override { return now_ + std::max<Duration>(now_ - 4s, 0s); }
  void set_cpu_limit(Host host, std::optional<double> cores, Duration) override {
    add_call(fmt::format("limit {}", cores.value_or(-1)), host.index);
  }
  void request_subscription(size_t) override { ++request_count; }
  bool is_admitted(size_t index) const override { return index < 10; }
  void add_subscription_event(size_t index, const PlannedEvent&) override { members.push_back(index); }
  void start_replay(const PlannedReplay& replay) override { add_call("replay", replay.feed); }

  void run_plan(const Plan& plan) {
    EventDriver driver(plan, *this);
    while (now_ != kForever) now_ = driver.run_due_steps(now_);
  }

  std::vector<std::string> calls;
  std::vector<size_t> members;
  size_t request_count = 0;

 private:
  void add_call(std::string_view name, size_t index) {
    calls.push_back(fmt::format("{} s {} {}", now_ / 1s, name, index));
  }

  Duration now_{};
};

TEST(PlanTest, DrawsPairsPerItemFromTheSeed) {
  const std::string text = replace_text(kTestScenario, "bitrate_mbps = 2", "bitrate_mbps = [20, 35]");
  const Plan plan = make_test_plan(text);
  EXPECT_EQ(plan.feeds[0].bitrate, make_test_plan(text).feeds[0].bitrate);
  EXPECT_NE(plan.feeds[0].bitrate, make_test_plan("seed = 1\n" + text).feeds[0].bitrate);
  EXPECT_NE(plan.feeds[0].bitrate, plan.feeds[1].bitrate);
  for (const PlannedFeed& feed : plan.feeds) EXPECT_NEAR(feed.bitrate.to_mbps(), 27.5, 7.5);
}

TEST(PlanTest, ChoosesFeedsByZipfPopularity) {
  const Plan plan =
      make_test_plan(replace_text(kTestScenario, "subscriptions = 30", "subscriptions = 11000\nzipf_exponent = 1"));
  std::array<int, 3> counts{};
  for (const PlannedSubscription& subscription : plan.subscriptions) ++counts[subscription.feed];
  EXPECT_NEAR(counts[0], 6000, 200);
  EXPECT_NEAR(counts[1], 3000, 200);
  EXPECT_NEAR(counts[2], 2000, 200);
}

TEST(PlanTest, SpreadsJoinsOverTheirIntervalFeedsAndRegions) {
  const Plan plan =
      make_test_plan(add_events(R"({at_s = 4, action = "join", count = 4, over_s = 2, feeds = [2], regions = [1]})"));
  ASSERT_EQ(plan.subscriptions.size(), 34);
  EXPECT_EQ(plan.subscriptions.back().request_time, 5500ms);
  EXPECT_EQ(plan.subscriptions.back().feed, 2);
  EXPECT_EQ(plan.subscriptions.back().region, 1);
}

TEST(PlanTest, DrawsAShareOfTheRunningEdges) {
  const Plan plan = make_test_plan(add_events(
      R"({at_s = 1, action = "kill", target = "edge:1:50%"}, {at_s = 2, action = "pause", target = "edge:1:100%"})"));
  ASSERT_EQ(plan.events[0].nodes.size(), 2);
  ASSERT_EQ(plan.events[1].nodes.size(), 2);
  for (const size_t node : plan.events[1].nodes) {
    EXPECT_EQ(plan.nodes[node].region, 1);
    EXPECT_FALSE(plan.events[0].targets_node(node));
  }
}

TEST(PlanTest, ConvertsBetweenTrueAndWrongTime) {
  const ClockError clock{.offset = -2s, .drift = 100e-6};
  EXPECT_EQ(clock.to_local(10'000s), 9999s);
  for (const Duration local : {Duration{-7s}, Duration{123'456'789ns}, Duration{3h}}) {
    EXPECT_GE(clock.to_local(clock.to_true(local)), local);
    EXPECT_LE(clock.to_local(clock.to_true(local)), local + 10ns);
  }
}

TEST(EventDriverTest, UndoesOverlappingEventsWhenTheLastEnds) {
  RecordingHost host;
  host.run_plan(make_test_plan(add_events(R"(
      {at_s = 1, action = "kill", target = "ingest:0:0", duration_s = 3},
      {at_s = 2, action = "kill", target = "ingest:0:0", duration_s = 3},
      {at_s = 3, action = "pause", target = "ingest:0:0", duration_s = 4},
      {at_s = 8, action = "clock_step", target = "ingest:0:1", duration_s = 1, offset_ms = 40})")));
  const std::vector<std::string> expected{"1 s stop 0",   "2 s stop 0",    "5 s restart 0", "5 s pause 0",
                                          "7 s resume 0", "8 s step 40 1", "9 s step -40 1"};
  EXPECT_EQ(host.calls, expected);
  EXPECT_EQ(host.request_count, 30);
}

TEST(EventDriverTest, DrawsEachLeaverOnceAmongTheAdmitted) {
  RecordingHost host;
  host.run_plan(make_test_plan(add_events(R"({at_s = 1, action = "leave", count = 12, over_s = 1})")));
  std::sort(host.members.begin(), host.members.end());
  EXPECT_EQ(host.members, (std::vector<size_t>{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}));
}

TEST(EventDriverTest, ThrottlesToAShareOfTheLastTwoSecondsAndAppliesTheLowestOfOverlappingLimits) {
  RecordingHost host;
  host.run_plan(make_test_plan(
      add_events(R"({at_s = 5, action = "throttle_cpu", target = "ingest:0:1", percent = 50, duration_s = 4},
      {at_s = 7, action = "throttle_cpu", target = "ingest:0:1", percent = 80, duration_s = 4})")));
  EXPECT_EQ(host.calls,
            (std::vector<std::string>{"5 s limit 0.75 1", "7 s limit 0.75 1", "9 s limit 1.6 1", "11 s limit -1 1"}));
}

}  // namespace
}  // namespace feedrelay::lab
