#include "tests/lab_check/test_subscription.h"

namespace feedrelay::lab {
namespace {

const std::string kTolerantScenario = kCheckerScenario + "[expect]\nmax_suspended_percent = 100\n";

std::string make_fault(const std::string& keys) { return "{at_s = 5, duration_s = 5, " + keys + "},"; }

const std::string kThrottledEdges = make_fault(R"(action = "throttle_cpu", target = "edge:1:*", percent = 50)");

// Suspends the slots from 6 s to `end_slot`.
Report check_suspension(const std::string& events, Duration end_slot = 14s,
                        const std::string& text = kTolerantScenario) {
  TestSubscription test(events, text);
  test.accept();
  test.release_with_suspension(test.subscription, 0, 6s, end_slot);
  return test.finish();
}

TEST(SuspensionCheckTest, CountsPacketsAsSuspendedWhileTheRegionHasNoRoom) {
  for (const std::string& events :
       {kThrottledEdges, make_fault(R"(action = "impair", target = "edge:1:*", host_rate_mbps = 0.5)"),
        make_fault(R"(action = "throttle_cpu", target = "gateway:1:*", percent = 50)")}) {
    const Report report = check_suspension(events);
    expect_pass(report);
    const Report& packets = report["packets"];
    EXPECT_NEAR(packets["suspended"].get<double>(), 8 * 2e6 / 8 / 1316, 2);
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
    test.release_with_suspension(test.subscription, 0, 6s, suspends_older ? 14s : 6s);
    test.release_with_suspension(newer, test.find_index(1s), 6s, suspends_older ? 6s : 14s);
    newer.finish(test.plan.get_end_time());
    const Report report = test.finish();
    EXPECT_EQ(report["subscriptions"]["max_suspended_percent"], 50);
    suspends_older ? expect_failure(report, "newer subscriptions") : expect_pass(report);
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
