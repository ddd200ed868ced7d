#include "tests/operations/monitoring/record_network.h"

namespace feedrelay::records_test {
namespace {

TEST_F(DeliveryRecordsTest, BackboneTrafficDoesNotGrowWithSubscriptions) {
  const auto measure_backbone_bytes = [&](size_t subscription_count) {
    while (subscribers_.size() < subscription_count) add_subscriber("holder", "b-edge");
    run_for(10s);
    backbone_bytes_ = 0;
    run_for(60s);
    EXPECT_EQ(create_view().counts.get_count(Outcome::kOnAir), subscription_count);
    return static_cast<double>(backbone_bytes_);
  };
  const double first_bytes = measure_backbone_bytes(100);
  EXPECT_LT(measure_backbone_bytes(1000), first_bytes * 1.2);
}

TEST_F(DeliveryRecordsTest, ABacklogCrossesEachPairOfRegionsOnce) {
  backbone_bytes_ = 0;
  while (subscribers_.size() < 10'000) add_subscriber("holder", "b-edge");
  run_for(8s);
  ASSERT_EQ(create_view().counts.total, 10'000);
  const size_t record_bytes = encode_records(keepers_.at("a-gateway-1").get_ledger().select_records({})).size();
  // From b to a and to c, and between those two in both directions.
  EXPECT_LT(backbone_bytes_, 4.2 * static_cast<double>(record_bytes));
}

TEST_F(DeliveryRecordsTest, LossRaisesNoAlarm) {
  loss_fraction_ = 0.05;
  while (subscribers_.size() < 1000) add_subscriber("holder", "b-edge");
  run_for(120s);
  EXPECT_EQ(create_view().counts.get_count(Outcome::kOnAir), 1000);
  EXPECT_THAT(seen_outages_, IsEmpty());
  EXPECT_TRUE(create_view().is_current);
}

TEST_F(DeliveryRecordsTest, ASilentSubscriberStaysAffectedThroughRestartsOfItsGateways) {
  subscribers_[1].is_reporting = false;
  run_for(5s);
  for (const char* name : {"b-gateway-0", "b-gateway-1", "a-gateway-1"}) start_node(name);
  EXPECT_FALSE(create_view().is_current);
  run_for(60s);
  EXPECT_THAT(list_outages(), ElementsAre("unreported: far"));
  EXPECT_LT(create_report({.client = "far"})["clients"][0]["availability"], 0.2);
}

TEST_F(DeliveryRecordsTest, ANewSubscriptionEndsTheSilenceOfOneOldOne) {
  add_subscriber("far", "b-edge");
  run_for(5s);
  subscribers_[1].is_reporting = subscribers_[2].is_reporting = false;
  run_for(20s);
  add_subscriber("far", "b-edge");
  run_for(5s);
  EXPECT_EQ(create_view().indeterminate.value().subscription_count, 1);
  add_subscriber("far", "b-edge");
  run_for(5s);
  EXPECT_THAT(list_outages(), IsEmpty());
  EXPECT_FALSE(create_view().indeterminate);
  const json totals = create_report({.client = "far"})["clients"][0];
  EXPECT_NEAR(totals["gap_seconds"], 20 + 20, 2);
  EXPECT_NEAR(totals["unknown_seconds"], 5, 1);
}

TEST_F(DeliveryRecordsTest, ASilentDuplicateOnAHostThatStillReportsStaysInTheTotal) {
  add_subscriber("far", "b-edge");
  subscribers_[1].host_id = subscribers_[2].host_id = 7;
  run_for(5s);
  subscribers_[1].is_reporting = false;
  run_for(1min);
  EXPECT_THAT(seen_outages_, IsEmpty());
  EXPECT_THAT(create_view().indeterminate.value().clients, ElementsAre("far"));
  EXPECT_EQ(create_view().counts.total, 3);
  EXPECT_EQ(create_view().counts.silent, 1);
  const json totals = create_report({.client = "far"})["clients"][0];
  EXPECT_EQ(totals["availability"], 1);
  EXPECT_NEAR(totals["unknown_seconds"], 60.5, 0.6);

  // It was only frozen.
  start_span(subscribers_[1], DeliveryState::kHost);
  subscribers_[1].is_reporting = true;
  run_for(5s);
  EXPECT_THAT(list_outages(), ElementsAre("host: far"));
  EXPECT_EQ(create_report({.client = "far"})["clients"][0]["unknown_seconds"], 0);
}

TEST_F(DeliveryRecordsTest, ARestartIsAGapOnlyWithoutAnotherSubscription) {
  add_subscriber("far", "b-edge");
  for (Subscriber& subscriber : subscribers_) subscriber.host_id = 7;
  run_for(5s);
  subscribers_[0].is_reporting = subscribers_[1].is_reporting = false;
  for (const auto& [client, edge, downtime] : {std::tuple{"far", "b-edge", 2s}, {"near", "a-edge", 10s}}) {
    run_for(downtime);
    add_subscriber(client, edge);
    subscribers_.back().host_id = 7;
  }
  run_for(10s);
  const json clients = create_report({})["clients"];
  EXPECT_EQ(clients[0]["gaps"], 0);
  EXPECT_NEAR(clients[0]["unknown_seconds"], 2.5, 0.6);
  EXPECT_NEAR(clients[1]["gap_seconds_by_cause"]["unreported"], 12.5, 0.6);
  EXPECT_EQ(clients[1]["unknown_seconds"], 0);
}

TEST_F(DeliveryRecordsTest, TheStoredSpansOfAKilledProcessDoNotEraseItsDowntime) {
  subscribers_[1].is_reporting = false;
  run_for(20s);
  EXPECT_TRUE(create_report({.from = kStart + 15s, .client = "far"})["clients"][0]["provisional"]);
  add_subscriber("far", "b-edge");
  run_for(2s);
  const DeliverySpan span{0, DeliveryState::kDelivering, 0s, 12s, "b-edge", 1, 12'000};
  const DeliveryReport stored{.subscription_id = 1,
                              .feed = "feed",
                              .age = 32s,
                              .is_final = true,
                              .spans = {span, span},
                              .is_interrupted = true};
  for (int count = 0; count < 2; ++count) {
    forward_report(subscribers_[1], encode_message(stored));
    run_for(5s);
    EXPECT_NEAR(create_report({.client = "far"})["clients"][0]["gap_seconds_by_cause"]["unreported"], 18, 0.2);
  }
}

TEST_F(DeliveryRecordsTest, ASilentDuplicateOnAnotherHostStaysUnknown) {
  add_subscriber("far", "b-edge");
  subscribers_[1].host_id = 7;
  subscribers_[2].host_id = 8;
  run_for(5s);
  subscribers_[1].is_reporting = false;
  run_for(1min);
  EXPECT_THAT(seen_outages_, IsEmpty());
  EXPECT_THAT(create_view().indeterminate.value().clients, ElementsAre("far"));
  const json totals = create_report({.client = "far"})["clients"][0];
  EXPECT_EQ(totals["gaps"], 0);
  EXPECT_NEAR(totals["unknown_seconds"], 60.5, 0.6);
}

TEST_F(DeliveryRecordsTest, TwoSubscriptionsOfACutOffHostAreBothAffected) {
  add_subscriber("far", "b-edge");
  subscribers_[1].host_id = subscribers_[2].host_id = 7;
  run_for(5s);
  subscribers_[1].is_reporting = false;
  run_for(900ms);
  subscribers_[2].is_reporting = false;
  run_for(30s);
  EXPECT_EQ(create_view().counts.affected, 2);
}

TEST_F(DeliveryRecordsTest, TheShareOfASpanIsProvisionalUntilItEndsAndThenEqualAtEveryNode) {
  const RecordQuery query{kStart + 2s, kStart + 5s, "far"};
  EXPECT_TRUE(create_report(query)["clients"][0]["provisional"]);
  // The last report reaches the first gateway 100 ms later than the second.
  add_subscriber("late", "b-edge");
  subscribers_.back().is_reporting = false;
  const DeliveryReport report{
      2, "feed", 9s, true, {{0, DeliveryState::kDelivering, 0s, 9s, "b-edge", 9000, 9'000'000}}};
  const Buffer batch = encode_message(ReportBatch{{{PeerId{2}, "late", 0s, encode_message(report)}}});
  keepers_.at("b-gateway-1").receive_message(get_time(), "b-edge", batch);
  keepers_.at("b-gateway-0").receive_message({now_, get_time().wall_time + 100ms}, "b-edge", batch);
  run_for(5s);
  std::set<json> totals;
  for (const char* viewer : {"b-gateway-0", "b-gateway-1", "c-gateway-0"}) {
    viewer_ = viewer;
    totals.insert(create_report({.to = kStart + 5s, .client = "late"})["clients"][0]);
  }
  ASSERT_EQ(totals.size(), 1);
  EXPECT_FALSE(totals.begin()->at("provisional"));
}

TEST_F(DeliveryRecordsTest, ADeadRegionIsOneOutageOfTheNetwork) {
  std::erase_if(keepers_, [](const auto& entry) { return entry.first[0] == 'b'; });
  run_for(60s);
  EXPECT_THAT(seen_outages_, ElementsAre("network: far"));
  EXPECT_THAT(list_outages(), ElementsAre("network: far"));
  EXPECT_THAT(list_causes("far"), ElementsAre("network"));
}

TEST_F(DeliveryRecordsTest, CutDirectPathsAreNoOutageAndExplainNoSubscribersFault) {
  is_cut_ = [](const std::string& from, const std::string& to) { return from[0] == 'a' && to[0] == 'b'; };
  run_for(20s);
  EXPECT_THAT(seen_outages_, IsEmpty());
  subscribers_[1].is_reporting = false;
  run_for(10s);
  EXPECT_THAT(list_causes("far"), ElementsAre("unreported"));
}

TEST_F(DeliveryRecordsTest, ACutOfOnePathIsOneEvent) {
  const std::vector<PathStatus> paths{{PathState::kHealthy}, {PathState::kDown}};
  links_["a-gateway-0"] = {{"b-gateway-0", true, true, 0, paths}, {"b-gateway-1", true}};
  links_["b-gateway-0"] = {{"a-gateway-0", true, true, 0, paths}};
  // A path that is down on only one link indicates that gateway.
  links_["c-gateway-0"] = {{"a-gateway-0", true, true, 0, paths}, {"a-gateway-1", true, true, 0, {paths[0], paths[0]}}};
  run_for(10s);
  links_.clear();
  run_for(5s);
  const json events = create_report({})["events"];
  ASSERT_EQ(events.size(), 1) << events;
  EXPECT_EQ(events[0]["detail"], "path 1 between a and b is down");
  EXPECT_EQ(events[0]["start"], format_utc_time(kStart + 10s));
  EXPECT_EQ(events[0]["end"], format_utc_time(kStart + 20s));
}

TEST_F(DeliveryRecordsTest, AnEdgesFailureBeforeOrAfterASubscribersDoesNotExplainIt) {
  start_node("b-edge");
  run_for(3s);
  subscribers_[1].is_reporting = false;
  run_for(10s);
  keepers_.erase("b-edge");
  run_for(10s);
  EXPECT_THAT(seen_outages_, ElementsAre("unreported: far"));
  EXPECT_THAT(list_causes("far"), ElementsAre("unreported"));
}

TEST_F(DeliveryRecordsTest, AnIsolatedLeaderBlamesNobody) {
  is_cut_ = [](const std::string& from, const std::string&) { return from == "b-gateway-0"; };
  run_for(20s);
  is_cut_ = [](auto&, auto&) { return false; };
  run_for(10s);
  EXPECT_THAT(seen_outages_, IsEmpty());
  const json events = create_report({})["events"];
  ASSERT_EQ(events.size(), 1) << events;
  EXPECT_EQ(events[0]["detail"], "b-gateway-0 is unreachable from b-gateway-1");
  EXPECT_FALSE(events[0]["end"].is_null());
}

TEST_F(DeliveryRecordsTest, ALeaderThatLosesAnEdgeReliesOnItsSibling) {
  is_cut_ = [](const std::string& from, const std::string& to) { return from == "b-gateway-0" && to == "b-edge"; };
  run_for(6s);
  seen_outages_.clear();
  run_for(30s);
  EXPECT_THAT(seen_outages_, IsEmpty());
}

TEST_F(DeliveryRecordsTest, AnEdgeThatOnlyTheLeaderHasLostExplainsNoGap) {
  is_cut_ = [](const std::string& from, const std::string& to) { return from == "b-gateway-0" && to == "b-edge"; };
  run_for(12s);
  start_span(subscribers_[1], DeliveryState::kLastMile);
  run_for(10s);
  start_span(subscribers_[1], DeliveryState::kDelivering);
  is_cut_ = [](auto&, auto&) { return false; };
  run_for(10s);
  EXPECT_THAT(seen_outages_, ElementsAre("last_mile: far"));
  EXPECT_THAT(list_causes("far"), ElementsAre("last_mile"));
  const json events = create_report({})["events"];
  ASSERT_EQ(events.size(), 1) << events;
  EXPECT_EQ(events[0]["detail"], "link from b-edge to b-gateway-0 is down");
  EXPECT_FALSE(events[0]["end"].is_null());
}

TEST_F(DeliveryRecordsTest, AnEdgeThatDiesAfterTheLeaderHasLostItExplainsAGap) {
  is_cut_ = [](const std::string& from, const std::string& to) { return from == "b-gateway-0" && to == "b-edge"; };
  run_for(12s);
  keepers_.erase("b-edge");
  run_for(10s);
  EXPECT_THAT(seen_outages_, ElementsAre("network: far"));
}

TEST_F(DeliveryRecordsTest, ASiblingAcknowledgesTheSpansOfAnEdgeThatTheLeaderHasLost) {
  size_t message_count = 0;
  is_cut_ = [](const std::string& from, const std::string& to) { return from == "b-gateway-0" && to == "b-edge"; };
  run_for(5s);
  start_span(subscribers_[1], DeliveryState::kLastMile);
  for (int step = 0; step < 100; ++step) {
    run_for(kStep);
    for (const Message& message : messages_) {
      const auto acknowledgement = decode_message<DeliveryAcknowledgement>(message.bytes);
      if (acknowledgement && acknowledgement->end_index == 1 && message.sender == "b-gateway-1") ++message_count;
    }
  }
  EXPECT_GT(message_count, 0);
}

TEST_F(DeliveryRecordsTest, ARevocationEndsTheGapOfACutOffSubscriberWithoutErasingIt) {
  subscribers_[1].is_reporting = false;
  run_for(10s);
  forward_report(subscribers_[1], {});
  run_for(20s);
  EXPECT_THAT(list_outages(), IsEmpty());
  EXPECT_NEAR(create_report({.client = "far"})["clients"][0]["gap_seconds_by_cause"]["unreported"], 10.5, 0.8);
}

// The subscriber is cut off, its edge and gateways restart, and 30 s have passed.
class RightsEndTest : public DeliveryRecordsTest {
 protected:
  void cut_off_and_restart_region(Duration validity) {
    subscribers_[1].certificate = {.serial = 0x4000'0000'0000'00ab, .expiry = get_time().wall_time + 2s + validity};
    run_for(2s);
    subscribers_[1].is_reporting = false;
    run_for(10s);
    for (const char* node : {"b-edge", "b-gateway-0", "b-gateway-1"}) start_node(node);
    run_for(20s);
    EXPECT_THAT(list_outages(), ElementsAre("unreported: far"));
  }
  void expect_ended_gap(double expected_seconds) {
    run_for(20s);
    EXPECT_THAT(list_outages(), IsEmpty());
    EXPECT_NEAR(create_report({.client = "far"})["clients"][0]["gap_seconds"], expected_seconds + 0.5, 0.8);
  }
};

TEST_F(RightsEndTest, AnExpiryEndsTheGapAfterRestarts) {
  cut_off_and_restart_region(35s);
  expect_ended_gap(35);
}

TEST_F(RightsEndTest, ARevocationEndsTheGapAfterRestarts) {
  cut_off_and_restart_region(1h);
  for (auto& [name, keeper] : keepers_)
    keeper.set_revocation_check([](const Identity& identity) { return identity.name == "far"; });
  expect_ended_gap(30);
}

TEST_F(RightsEndTest, ARevokedSerialOfTheConfigurationEndsTheGapAfterRestarts) {
  cut_off_and_restart_region(1h);
  const auto config = std::make_shared<NetworkConfig>(*config_);
  config->revoked_serials = {"40000000000000ab"};
  for (auto& [name, keeper] : keepers_) keeper.set_config(config);
  expect_ended_gap(30);
}

TEST_F(RightsEndTest, TheExpiryOfAReplacedCertificateEndsNoGap) {
  subscribers_[1].certificate = {.expiry = get_time().wall_time + 10s};
  run_for(5s);
  cut_off_and_restart_region(1h);
}

TEST_F(DeliveryRecordsTest, ARevokedSubscriptionWaitsForItsFinalReportAndHasNoGapWithoutOne) {
  subscribers_[1].is_reporting = false;
  forward_report(subscribers_[1], {});
  run_for(1500ms);
  EXPECT_EQ(create_view().counts.total, 2);
  run_for(5s);
  EXPECT_EQ(create_view().counts.total, 1);
  EXPECT_THAT(seen_outages_, IsEmpty());
  EXPECT_THAT(list_causes("far"), IsEmpty());
}

TEST_F(DeliveryRecordsTest, ARejectionDoesNotEndASubscriptionThatKeepsReporting) {
  forward_report(subscribers_[1], {});
  run_for(10s);
  EXPECT_EQ(create_view().counts.total, 2);
  subscribers_[1].is_reporting = false;
  run_for(10s);
  EXPECT_THAT(list_outages(), ElementsAre("unreported: far"));
}

TEST_F(DeliveryRecordsTest, AnOffAirFeedIsNoOutageWhenItsVenueShutsDownOrItsLeaderDies) {
  publishers_[0].state = PublisherState::kStopped;
  run_for(config_->delay);
  add_subscriber("early", "c-edge");
  subscribers_.back().state = DeliveryState::kNetwork;
  run_for(10s);
  keepers_.erase("a-ingest");
  run_for(10s);
  keepers_.erase("a-gateway-0");
  run_for(kMaxSpanDuration + 10s);
  EXPECT_THAT(seen_outages_, IsEmpty());
  const json early = create_report({.client = "early"})["clients"][0];
  EXPECT_EQ(early["gaps"], 0);
  EXPECT_GT(early["off_air_seconds"], to_seconds(kMaxSpanDuration));
}

TEST_F(DeliveryRecordsTest, OneConnectionCannotFillTheLedger) {
  RecordKeeper& gateway = keepers_.at("a-gateway-1");
  for (uint64_t id = 0; id < 20'000; ++id) {
    const Buffer report = encode_message(DeliveryReport{id, "feed", 1s, true, {{}}});
    gateway.receive_message(get_time(), "a-edge", encode_message(ReportBatch{{{PeerId{99}, "faulty", 0s, report}}}));
  }
  add_subscriber("other", "a-edge");
  run_for(2s);
  EXPECT_LT(gateway.get_ledger().select_records({}).size(), 1100);
  EXPECT_EQ(create_view().counts.total, 3);
}

TEST_F(DeliveryRecordsTest, RemovingAFeedEndsItsSubscriptionsWithoutAGap) {
  config_ = std::make_shared<const NetworkConfig>(NetworkConfig{.nodes = config_->nodes});
  for (auto& [name, keeper] : keepers_) keeper.set_config(config_);
  run_for(20s);
  EXPECT_THAT(list_causes("far"), IsEmpty());
}

TEST_F(DeliveryRecordsTest, APeriodGetsItsShareOfASpan) {
  run_for(100s);
  const json near = create_report({kStart + 20s, kStart + 50s, "near"})["clients"][0];
  EXPECT_EQ(near["on_air_seconds"], 30);
  EXPECT_NEAR(near["released_bytes"], 30 * kBytesPerSecond, 2);
  EXPECT_EQ(near["availability"], 1);
}

TEST(DeliveryReport, OneMissedPacketLowersTheAvailabilityAndNamesStayText) {
  const SeriesKey series{"=A1,\"x\"", 1};
  const Record base{.series = series,
                    .status = RecordStatus::kClosed,
                    .state = DeliveryState::kDelivering,
                    .subject = "1e5",
                    .start = kStart,
                    .duration = 10h};
  Record gap = base;
  gap.index = 1;
  gap.state = DeliveryState::kHost;
  gap.start += std::exchange(gap.duration, 0s);
  gap.gap_packets = 1;
  const json report = create_delivery_report({}, std::vector{base, gap}, {}, kStart + 11h);
  EXPECT_THAT(format_report_text(report), HasSubstr("99.9999%"));
  EXPECT_THAT(format_report_csv(report),
              HasSubstr("\r\n\"'=A1,\"\"x\"\"\",\"1e5\",1,36000.0,0.0,0,0,1,1,0.001,0.999999,"));
}

TEST_F(DeliveryRecordsTest, AnEdgeThatReceivesNothingIsUnreachableAlthoughItCanSend) {
  links_["b-edge"] = {{.peer = "b-gateway-0", .is_upstream = true, .paths = {{.state = PathState::kDown}}}};
  subscribers_[1].is_reporting = false;
  run_for(config_->delay);
  start_span(subscribers_[1], DeliveryState::kLastMile);
  run_for(4s);
  links_.clear();
  subscribers_[1].is_reporting = true;
  run_for(2s);
  start_span(subscribers_[1], DeliveryState::kDelivering);
  run_for(5s);
  EXPECT_THAT(list_causes("far"), ElementsAre("network"));
}

TEST_F(DeliveryRecordsTest, ALostPublisherThatReturnsDuringAGatewayOutageDoesNotExplainThat) {
  publishers_[0].state = PublisherState::kNone;
  run_for(config_->delay);
  start_span(subscribers_[1], DeliveryState::kNetwork);
  run_for(3s);
  viewer_ = "b-gateway-0";
  for (const char* name : {"a-gateway-0", "a-gateway-1"}) keepers_.erase(name);
  run_for(1s);
  publishers_ = {{"feed", PublisherState::kSending, {.run_id = 2}}};
  run_for(20s);
  for (const char* name : {"a-gateway-0", "a-gateway-1"}) start_node(name);
  run_for(3s);
  start_span(subscribers_[1], DeliveryState::kDelivering);
  run_for(10s);
  const json causes = create_report({.client = "far"})["clients"][0]["gap_seconds_by_cause"];
  EXPECT_NEAR(causes["venue"], 6.5, 1.5);
  EXPECT_NEAR(causes["network"], 20.5, 1.5);
}

TEST_F(DeliveryRecordsTest, OtherRegionsKnowThatAPublisherIsHeard) {
  viewer_ = "b-gateway-0";
  for (const PublisherState state : {PublisherState::kSending, PublisherState::kWaiting}) {
    publishers_[0].state = state;
    for (int count = 0; count < 60; ++count) {
      publishers_[0].activity.heard_time = now_;
      run_for(1s);
      if (count > 10) {
        ASSERT_GT(create_view().publisher_times["feed"], get_time().wall_time - 8s);
      }
    }
  }
}

TEST_F(DeliveryRecordsTest, AGatewayRecordsAFinalReportThatReachedNoEdge) {
  keepers_.erase("b-edge");
  run_for(2s);
  const DeliveryReport report{1, "feed", 12s, true, {{0, DeliveryState::kDelivering, 0s, 12s, "b-edge", 900, 9000}}};
  messages_.push_back(
      {"b-gateway-1", "b-gateway-1", encode_message(ReportBatch{{{PeerId{1}, "far", 0s, encode_message(report)}}})});
  run_for(20s);
  const json totals = create_report({.client = "far"})["clients"][0];
  EXPECT_EQ(totals["released_packets"], 900);
  EXPECT_EQ(totals["gaps"], 0);
}

}  // namespace
}  // namespace feedrelay::records_test
