#include "tests/lab/check/test_subscription.h"

namespace feedrelay::lab {
namespace {

const std::string kTolerantScenario = kCheckerScenario + "[expect]\nmax_suspended_percent = 100\n";

std::string make_fault(const std::string& keys) { return "{at_s = 5, duration_s = 5, " + keys + "},"; }

const std::string kThrottledEdges = make_fault(R"(action = "throttle_cpu", target = "edge:1:*", percent = 50)");

// Suspends the slots from 7 s to `end_slot`.
Report check_suspension(const std::string& events, Duration end_slot = 14s, const std::string& text = kTolerantScenario,
                        const std::string& reason = "cpu_saturated") {
  TestSubscription test(events, text);
  test.accept();
  test.release_with_suspension(test.subscription, 0, 7s, end_slot, reason);
  return test.finish();
}

TEST(SuspensionCheckTest, CountsPacketsAsSuspendedWhileTheRegionHasNoRoom) {
  for (const auto& [keys, reason] : std::vector<std::pair<std::string, std::string>>{
           {R"(action = "throttle_cpu", target = "edge:1:*", percent = 50)", "cpu_saturated"},
           {R"(action = "impair", target = "edge:1:*", host_rate_mbps = 0.25)", "uplink_saturated"},
           {R"(action = "throttle_cpu", target = "gateway:1:*", percent = 50)", "cpu_saturated"},
           {R"(action = "steal", target = "gateway:0:*", percent = 50, period_ms = 100)", "cpu_saturated"},
           {R"(action = "throttle_cpu", target = "ingest:0:*", percent = 50)", "cpu_saturated"},
           {R"(action = "impair", target = "venue_link:0:*", rate_mbps = 0.5)", "uplink_saturated"}}) {
    const std::string other_reason = reason == "cpu_saturated" ? "uplink_saturated" : "cpu_saturated";
    expect_failure(check_suspension(make_fault(keys), 14s, kTolerantScenario, other_reason), "is untrue");
    expect_failure(check_suspension(make_fault(keys), 14s, kTolerantScenario, kReceiverReason),
                   "its site has had room");
    const Report report = check_suspension(make_fault(keys), 14s, kTolerantScenario, reason);
    expect_pass(report);
    const Report& packets = report["packets"];
    EXPECT_NEAR(packets["suspended"].get<double>(), 7 * 2e6 / 8 / 1316, 2);
    EXPECT_EQ(packets["owed"], packets["on_time"].get<int>() + packets["suspended"].get<int>());
  }
}

TEST(SuspensionCheckTest, FailsAboveMaxSuspendedPercent) {
  expect_failure(check_suspension(kThrottledEdges, 14s, kCheckerScenario), "max_suspended_percent is 0");
}

TEST(SuspensionCheckTest, CountsPacketsAsMissedWhileTheRegionHasRoom) {
  for (const std::string& events :
       {std::string(), make_fault(R"(action = "throttle_cpu", target = "edge:1:0", percent = 50)"),
        make_fault(R"(action = "throttle_cpu", target = "edge:0:*", percent = 50)"),
        make_fault(R"(action = "throttle_cpu", target = "gateway:2:*", percent = 50)"),
        make_fault(R"(action = "throttle_cpu", target = "ingest:0:0", percent = 50)"),
        make_fault(R"(action = "throttle_cpu", target = "ingest:1:*", percent = 50)"),
        make_fault(R"(action = "impair", target = "access:*", rate_mbps = 1)"),
        make_fault(R"(action = "impair", target = "edge:1:*", host_rate_mbps = 3)")}) {
    const Report report = check_suspension(events);
    expect_failure(report, "has had room");
    EXPECT_EQ(report["packets"]["suspended"], 0) << events;
  }
}

TEST(SuspensionCheckTest, CountsPacketsAsMissedFromTwoDelaysAfterTheCapacityReturns) {
  expect_pass(check_suspension(kThrottledEdges, 15s));
  const Report report = check_suspension(kThrottledEdges, 16s);
  expect_failure(report, "has had room");
  EXPECT_NEAR(report["packets"]["missed"].get<double>(), 2e6 / 8 / 1316, 30);
}

TEST(SuspensionCheckTest, FailsIfAnOlderSubscriptionIsSuspendedWhileANewerOneIsServed) {
  for (const bool suspends_older : {false, true}) {
    TestSubscription test(kThrottledEdges + R"({at_s = 3, action = "join", count = 1, regions = [1]})",
                          kTolerantScenario);
    SubscriptionChecker newer(test.checker, 1, 3s);
    test.accept();
    newer.on_verdict(3100ms, {});
    test.release_with_suspension(test.subscription, 0, 7s, suspends_older ? 14s : 7s);
    test.release_with_suspension(newer, test.find_index(1s), 7s, suspends_older ? 7s : 14s);
    newer.finish(test.plan.get_end_time());
    const Report report = test.finish();
    EXPECT_EQ(report["subscriptions"]["max_suspended_percent"], 50);
    suspends_older ? expect_failure(report, "newer subscriptions") : expect_pass(report);
  }
}

TEST(SuspensionCheckTest, CountsPacketsAsMissedWhileTheDelayCanAbsorbTheShortage) {
  for (const char* target : {"edge:1:*", "gateway:1:*", "ingest:0:*"}) {
    const Report report =
        check_suspension(make_fault(fmt::format(R"(action = "throttle_cpu", target = "{}", percent = 85)", target)));
    expect_failure(report, "could absorb");
    EXPECT_EQ(report["packets"]["suspended"], 0) << target;
  }
}

struct ScriptedSubscription {
  size_t feed = 0;
  Duration request_time{};
  bool is_suspended = false;
};

// Checks scripted suspensions of the slots from 7 s to `end_slot`, in region 0 and on one site if `is_site`.
Report check_subscriptions(const std::string& event, const std::vector<ScriptedSubscription>& subscriptions,
                           bool is_site, Duration end_slot = 13s) {
  std::string events = event;
  for (const ScriptedSubscription& subscription : subscriptions) {
    events += fmt::format(R"({{at_s = {}, action = "join", count = 1, regions = [0], feeds = [{}]}},)",
                          to_seconds(subscription.request_time), subscription.feed);
  }
  std::string text =
      replace_text(kTestScenario, "subscriptions = 30", fmt::format("rights_holders = 1\nshared_sites = {}", is_site));
  text = replace_text(replace_text(text, "gateways_per_region = 2", "gateways_per_region = 1"), "regions = 3",
                      "regions = 1");
  TestFeed test(add_events(events, text + "[expect]\nmax_suspended_percent = 100\n"));
  CheckTotals totals;
  for (size_t index = 0; index < subscriptions.size(); ++index) {
    const ScriptedSubscription& subscription = subscriptions[index];
    SubscriptionOutcome& outcome =
        totals.outcomes.emplace_back(SubscriptionOutcome{.index = index, .accept_time = subscription.request_time});
    if (is_site) outcome.event_ids = {0};
    if (!subscription.is_suspended) continue;
    const FeedRecord& feed = test.record.get_feed(subscription.feed);
    if (feed.get_packets().empty()) {
      SyntheticSource source(test.plan, subscription.feed, test.record.get_feed(subscription.feed), EpochId{7}, 0s);
      while (source.get_next_frame_time() != kForever)
        source.emit_frame(source.get_next_frame_time(), {}, [](Bytes, bool) {});
    }
    const Duration delay = test.plan.scenario.delay;
    const SequenceRange packets{feed.find_first_index(7s - delay), feed.find_first_index(end_slot - delay)};
    outcome.suspensions.push_back(
        {7s, end_slot, {packets}, {{7s, is_site ? kReceiverReason : "cpu_saturated"}}, false});
    totals.packets.suspended += packets.end - packets.begin;
  }
  EXPECT_GT(totals.packets.suspended, 0);
  return make_report(test.plan, test.record, test.meter, {.totals = totals});
}

TEST(SuspensionCheckTest, AGatewaySuspendsWholeFeedsInTheOrderOfTheirOldestSubscriptions) {
  const std::string event = make_fault(R"(action = "throttle_cpu", target = "gateway:0:*", percent = 30)");
  // The served feed has both the oldest and the newest subscription.
  expect_pass(check_subscriptions(event, {{1, 0s, false}, {2, 2100ms, true}, {1, 4500ms, false}}, false));
  expect_failure(check_subscriptions(event, {{1, 0s, true}, {2, 2100ms, false}, {1, 4500ms, true}}, false),
                 "are served");
  expect_failure(check_subscriptions(event, {{1, 0s, false}, {2, 2100ms, true}, {2, 2100ms, false}}, false),
                 "are served");
}

TEST(SuspensionCheckTest, ASiteSuspendsOnlyItsLastFeedsThatDoNotFit) {
  // Two of the three feeds fit, with a quarter to spare.
  const std::string event = make_fault(R"(action = "impair", target = "access:*", rate_mbps = 5.5)");
  expect_pass(check_subscriptions(event, {{2, 0s, false}, {0, 0s, false}, {1, 0s, true}}, true));
  expect_failure(check_subscriptions(event, {{0, 0s, false}, {2, 0s, true}, {1, 0s, true}}, true),
                 "its site has had room");
  const std::string throttle = make_fault(R"(action = "throttle_cpu", target = "subscribers:*", percent = 80)");
  expect_pass(check_subscriptions(throttle, {{0, 0s, false}, {2, 0s, true}, {1, 0s, true}}, true));
  expect_failure(check_subscriptions(throttle, {{0, 0s, false}, {2, 0s, true}, {1, 0s, false}}, true), "a later feed");
}

TEST(SuspensionCheckTest, ASiteIsCompleteOneDelayAndOneKeyframeIntervalAfterItsShortage) {
  const std::string event = make_fault(R"(action = "impair", target = "access:*", rate_mbps = 3)");
  expect_pass(check_subscriptions(event, {{0, 0s, false}, {1, 0s, true}}, true, 13500ms));
  expect_failure(check_subscriptions(event, {{0, 0s, false}, {1, 0s, true}}, true, 13700ms), "its site has had room");
}

TEST(SuspensionCheckTest, ASuspensionByTheSitePostponesTheStartOnlyIfItsLinkIsShort) {
  for (const bool is_short : {true, false}) {
    TestSubscription test(
        fmt::format(R"({{at_s = 0, duration_s = 8, action = "impair", target = "access:*", rate_mbps = {}}})",
                    is_short ? 1 : 10),
        kTolerantScenario);
    test.subscription.add_event(test.plan.events[0]);
    test.accept();
    test.subscription.on_suspended(2s, kReceiverReason);
    test.subscription.on_resumed(9500ms);
    test.release_rest(test.find_index(7s));
    is_short ? expect_pass(test.finish()) : expect_failure(test.finish(), "its site has had room");
  }
}

TEST(SuspensionCheckTest, CountsAGapWithoutTheEventAsMissed) {
  TestSubscription test(kThrottledEdges, kTolerantScenario);
  test.skip_interval(4s, 8s);
  expect_failure(test.finish(), "reported as a gap");
}

TEST(SuspensionCheckTest, FailsOnAMalformedReasonAndOnAMissingResumedEvent) {
  TestSubscription test(kThrottledEdges, kTolerantScenario);
  test.accept();
  test.release_packets(0, 500);
  test.subscription.on_suspended(test.get_slot(500), "Too busy");
  test.release_rest(500);
  const Report report = test.finish();
  expect_failure(report, "is malformed");
  expect_failure(report, "without a resumed event");
}

}  // namespace
}  // namespace feedrelay::lab
