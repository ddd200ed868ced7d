#include "lab/check/checker.h"

#include "tests/lab/check/test_subscription.h"

namespace feedrelay::lab {
namespace {

TEST(CheckerTest, PassesACompleteStreamAtTheLimitsOfTheTolerance) {
  TestSubscription test;
  test.accept();
  test.release_packets(0, 500, -20ms);
  test.release_packets(500, test.packets.size(), 20ms);
  const Report report = test.finish();
  expect_pass(report);
  EXPECT_EQ(report["packets"]["owed"], test.packets.size());
  EXPECT_EQ(report["packets"]["on_time"], test.packets.size());
  EXPECT_EQ(report["release_error_ms"]["p50"], 20);
  EXPECT_EQ(report["subscriptions"]["admitted"], 1);
  EXPECT_NEAR(report["delivered_gbps"].get<double>(), 0.002, 1e-5);
}

TEST(CheckerTest, FailsOnADroppedPacketAndNamesIt) {
  TestSubscription test;
  test.accept();
  test.release_packets(0, 500);
  test.release_rest(501);
  const Report report = test.finish();
  expect_failure(report, "subscription 0 (feed-0, region 1): epoch #0 sequences 1500 to 1500");
  EXPECT_EQ(report["packets"]["missed"], 1);
  EXPECT_EQ(report["packets"]["unreported"], 1);
  EXPECT_EQ(report["initial_subscriptions"],
            (Report{{"owed", test.packets.size()}, {"on_time", test.packets.size() - 1}}));
  EXPECT_EQ(report["on_time_by_second"][3], test.find_index(1500ms) - test.find_index(500ms));
}

TEST(CheckerTest, CountsAReportedGapAsMissedUpToTheExpectedLimit) {
  for (const int limit : {1, 2}) {
    TestSubscription test("", kCheckerScenario + fmt::format("[expect]\nmax_missed_packets = {}\n", limit));
    test.accept();
    test.release_packets(0, 500);
    test.report_gap(500, 502);
    test.release_rest(502);
    const Report report = test.finish();
    EXPECT_EQ(report["passed"], limit == 2);
    EXPECT_EQ(report["packets"]["missed"], 2);
    EXPECT_EQ(report["packets"]["unreported"], 0);
  }
}

TEST(CheckerTest, FailsOnALateOrEarlyPacket) {
  for (const auto& [error, kind] : {std::pair{21ms, "late"}, std::pair{-21ms, "early"}}) {
    TestSubscription test;
    test.accept();
    test.release_packets(0, 500);
    test.release_packets(500, 501, error);
    test.release_rest(501);
    const Report report = test.finish();
    expect_failure(report, kind);
    EXPECT_EQ(report["packets"][kind], 1);
  }
}

TEST(CheckerTest, FailsOnARepeatedPacket) {
  TestSubscription test;
  test.accept();
  test.release_packets(0, 501);
  test.release_rest(500);
  const Report report = test.finish();
  expect_failure(report, "duplicate");
  EXPECT_EQ(report["packets"]["duplicate"], 1);
}

TEST(CheckerTest, FailsOnPacketsReorderedWithinARun) {
  TestSubscription test;
  test.fill_cache(100);
  std::swap(test.packets[5], test.packets[6]);
  test.accept();
  test.release_rest(0);
  const Report report = test.finish();
  expect_failure(report, "out_of_order");
  EXPECT_EQ(report["packets"]["out_of_order"], 1);
}

TEST(CheckerTest, FailsOnAChangedPayloadTimestampOrMarkerEvenAfterTheGenuinePacket) {
  for (int change = 0; change < 4; ++change) {
    TestSubscription test;
    test.fill_cache(100);
    PacketHeader header = test.get_header(5);
    if (change == 0) test.payloads[5].back() ^= 1;
    if (change == 1) test.payloads[5].pop_back();
    if (change == 2) header.timestamp += 1ns;
    if (change == 3) header.is_keyframe = true;
    test.packets[5] = Packet::seal(header, test.payloads[5], test.key);
    test.accept();
    test.release_rest(0);
    const Report report = test.finish();
    expect_failure(report, "corrupt");
    EXPECT_EQ(report["packets"]["corrupt"], 1);
  }
}

TEST(CheckerTest, FailsOnAWrongKeyEvenAfterTheRightOne) {
  TestSubscription test;
  test.fill_cache(100);
  test.key = MediaKey::generate();
  test.accept();
  test.release_packets(0, 100);
  EXPECT_EQ(test.finish()["packets"]["corrupt"], 100);
}

TEST(CheckerTest, FailsOnAnAcceptedSubscriptionThatStaysSilent) {
  TestSubscription test;
  test.accept();
  const Report report = test.finish();
  expect_failure(report, "nothing was released");
  EXPECT_EQ(report["packets"]["missed"], test.packets.size() - test.find_index(2s));
  EXPECT_EQ(report["subscriptions"]["admitted"], 0);
}

TEST(CheckerTest, FailsOnAStreamThatStopsEarly) {
  TestSubscription test;
  test.accept();
  test.release_packets(0, test.packets.size() - 1);
  EXPECT_EQ(test.finish()["packets"]["missed"], 1);
}

TEST(CheckerTest, RequiresATimelyKeyframeAtTheStart) {
  for (const auto& [start, expected] :
       {std::pair{2000ms, ""}, {3000ms, "was due at 5.000 s"}, {1500ms, "no keyframe"}}) {
    TestSubscription test;
    test.accept();
    test.release_rest(test.find_index(start));
    const Report report = test.finish();
    *expected == '\0' ? expect_pass(report) : expect_failure(report, expected);
  }
}

TEST(CheckerTest, FailsOnAGapThatIsRepeatedOrWasNeverPublished) {
  for (const SequenceRange range : {SequenceRange{1499, 1500}, SequenceRange{900'000, 900'001}}) {
    TestSubscription test;
    test.accept();
    test.release_packets(0, 500);
    test.subscription.on_gap(test.get_slot(500), kFirstEpoch, range);
    test.release_rest(500);
    expect_failure(test.finish(), "invalid_gap");
  }
}

TEST(CheckerTest, JudgesBarePayloadsOfAnySize) {
  for (const char* sizes : {"1316", "[1, 12]"}) {
    TestSubscription test("", replace_text(kCheckerScenario, "bitrate_mbps = 2",
                                           fmt::format("bitrate_mbps = 0.01\npayload_bytes = {}", sizes)));
    test.accept();
    for (size_t index = 0; index < test.packets.size(); ++index) {
      if (index != 7) test.subscription.on_payload(test.get_slot(index), test.payloads[index]);
    }
    const Report report = test.finish();
    EXPECT_EQ(report["packets"]["missed"], 1);
    EXPECT_EQ(report["packets"]["on_time"], test.packets.size() - 1);
  }
}

const std::string kBlackout =
    R"({at_s = 10, action = "cut", target = "venue_link:0:*", duration_s = 3, gaps_allowed = true})";

TEST(CheckerTest, ExcusesOnlyReportedPacketsInTheWindow) {
  TestSubscription exact(kBlackout);
  exact.skip_interval(7500ms, 12500ms);
  const Report report = exact.finish();
  expect_pass(report);
  EXPECT_EQ(report["packets"]["excused"], exact.find_index(12500ms) - exact.find_index(7500ms));

  TestSubscription longer(kBlackout);
  longer.skip_interval(10s, 12600ms);
  expect_failure(longer.finish(), "reported as a gap");

  TestSubscription silent(kBlackout);
  silent.accept();
  silent.release_packets(0, silent.find_index(11s));
  silent.release_rest(silent.find_index(11s) + 1);
  expect_failure(silent.finish(), "unreported");
}

TEST(CheckerTest, RequiresSignalLostWithinASecondOfABlackout) {
  TestSubscription test(kBlackout);
  test.skip_interval(10s, 13s, 1100ms);
  expect_failure(test.finish(), "no signal_lost by 13.520 s");
}

TEST(CheckerTest, RequiresAnEpochChangeInPlaceOfADeadPublishersTail) {
  for (const bool is_signalled : {true, false}) {
    TestSubscription test(
        R"({at_s = 10, action = "kill", target = "publisher:0", duration_s = 2, gaps_allowed = true})");
    test.accept();
    test.release_packets(0, test.find_index(9900ms));
    if (is_signalled) test.subscription.on_epoch_changed(14s);
    test.release_rest(test.find_index(12s));
    const Report report = test.finish();
    is_signalled ? expect_pass(report) : expect_failure(report, "without epoch_changed");
  }
}

TEST(CheckerTest, AnEpochChangeStandsForADeadPublishersTailIfTheSubscriptionLeavesBeforeTheNextPacket) {
  for (const bool is_excused : {true, false}) {
    TestSubscription test(
        R"({at_s = 10, action = "kill", target = "publisher:0", duration_s = 2, gaps_allowed = true})");
    test.accept();
    test.release_packets(0, test.find_index(is_excused ? 9900ms : 7s));
    test.subscription.on_signal_changed(10s, false);
    test.subscription.on_epoch_changed(14s);
    const Report report = test.finish(14100ms);
    is_excused ? expect_pass(report) : expect_failure(report, "neither released nor reported");
  }
}

TEST(CheckerTest, RequiresAnAnswerWithinTwoSecondsAndAQueueToResolve) {
  TestSubscription unanswered;
  const Report report = unanswered.finish();
  expect_failure(report, "no answer");
  EXPECT_EQ(report["subscriptions"]["unanswered"], 1);

  TestSubscription late;
  late.accept(2100ms);
  late.release_rest(0);
  expect_failure(late.finish(), "no answer");

  TestSubscription queued("", replace_text(kCheckerScenario, "duration_s = 20", "duration_s = 29"));
  queued.subscription.on_verdict(1s, {Decision::kQueued, "region_full"});
  expect_failure(queued.finish(), "queue_timeout");
}

TEST(CheckerTest, AllowsARefusalOnlyWhenTheRegionIsFull) {
  // Three of the four edges must carry 1.25 times 2 Mbit/s.
  for (const auto& [uplink, is_full] : {std::pair{"0.8", true}, std::pair{"0.9", false}}) {
    TestSubscription test("",
                          replace_text(kCheckerScenario, "archives = 3", fmt::format("edge_uplink_mbps = {}", uplink)));
    test.subscription.on_verdict(1s, {Decision::kRefused, "region_full", 5s});
    const Report report = test.finish();
    is_full ? expect_pass(report) : expect_failure(report, "untrue_refusal");
    EXPECT_EQ(report["subscriptions"]["refused"]["region_full"], 1);
  }
}

TEST(CheckerTest, AFullRegionDoesNotExcuseAnUntrueReason) {
  for (const char* reason : {"edge_unreachable", "gateway_unreachable", "no_edge_available", "cpu_saturated"}) {
    TestSubscription test("", replace_text(kCheckerScenario, "archives = 3", "edge_uplink_mbps = 0.8"));
    test.subscription.on_verdict(1s, {Decision::kRefused, reason, 5s});
    expect_failure(test.finish(), "wrong_reason");
  }
}

TEST(CheckerTest, DividesBackboneBytesByThePayloadThatHadToCross) {
  const std::string expect = "[expect]\nmax_backbone_overhead = 1.3\nmax_backbone_overhead_2s = 1.5\n";
  TestSubscription test("", replace_text(kCheckerScenario, "archives = 3", "") + expect);
  test.accept();
  test.release_rest(0);
  for (size_t index = 0; index < test.packets.size(); ++index) {
    const Duration time = test.get_time(index);
    test.meter[time / kMeterInterval].live_bytes += test.payloads[index].size() * (time >= 4s && time < 6s ? 3 : 1);
  }
  const Report report = test.finish();
  EXPECT_NEAR(report["backbone_overhead"].get<double>(), 1.2, 0.01);
  EXPECT_NEAR(report["backbone_overhead_2s"].get<double>(), 3, 0.01);
  expect_failure(report, "in the 2 s from 4.0 s");
  EXPECT_EQ(report["failures"].size(), 1);
}

TEST(CheckerTest, ComparesRelayAndAccessBytesWithTheirLimits) {
  TestSubscription test(R"({at_s = 5, action = "cut", target = "path:0"})",
                        kCheckerScenario + "[expect]\nmax_relay_amplification = 1.4\nmax_access_overhead = 1.1\n");
  test.accept();
  test.release_rest(0);
  for (const Buffer& payload : test.payloads) test.meter[0].access_bytes += payload.size() * 5 / 4;
  for (size_t index = 30; index < 200; ++index) test.meter[index].relay_bytes = index / 10 == 8 ? 200 : 100;
  const Report report = test.finish();
  EXPECT_EQ(report["relay_amplification"], 1.5);
  EXPECT_EQ(report["access_overhead"], 1.25);
  expect_failure(report, "max_relay_amplification");
  expect_failure(report, "max_access_overhead");
}

}  // namespace
}  // namespace feedrelay::lab
