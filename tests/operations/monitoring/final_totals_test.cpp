// Totals that are not provisional do not change, and those that cannot change are not provisional.
#include <gtest/gtest-spi.h>

#include "tests/operations/monitoring/record_network.h"

namespace feedrelay::records_test {
namespace {

class FinalTotalsTest : public DeliveryRecordsTest {
 protected:
  void SetUp() override {
    DeliveryRecordsTest::SetUp();
    subscribers_[1].certificate = {.serial = 1, .expiry = kStart + 48h};
    run_for(5s);
  }
  void receive_acknowledgement(const DeliveryAcknowledgement& acknowledgement) override {
    Subscriber& subscriber = subscribers_[acknowledgement.subscription_id];
    if (subscriber.is_reporting && acknowledgement.split_index == subscriber.closed_spans.size())
      start_span(subscriber, subscriber.state);
    subscriber.report_time = now_;
  }
  // As `report --to` with the current time.
  RecordQuery end_period() {
    const WallTime end = get_time().wall_time;
    keepers_.at(viewer_).request_split(end, end);
    run_for(5s);
    return {.to = end, .client = "far", .needs_final_totals = true};
  }
  DeliveryReport send_final_report(Subscriber& subscriber) {
    subscriber.is_reporting = false;
    DeliveryReport report{subscriber.id, "feed", now_ - subscriber.acceptance_time, true, subscriber.closed_spans};
    report.spans.push_back(create_current_span(subscriber));
    forward_report(subscriber, encode_message(report));
    return report;
  }
  json get_totals(const RecordQuery& query) { return create_report(query)["clients"][0]; }
  json get_later_totals(const RecordQuery& query, Duration delay) {
    const std::vector<Record> records = keepers_.at(viewer_).get_ledger().select_records(query);
    return create_delivery_report(*config_, records, query, get_time().wall_time + delay)["clients"][0];
  }
};

TEST_F(FinalTotalsTest, AReplacedSubscriberKeepsTheTotalsProvisionalUntilItReturns) {
  subscribers_[1].is_reporting = false;
  run_for(5s);
  add_subscriber("far", "b-edge");
  run_for(10s);
  const RecordQuery query = end_period();
  EXPECT_TRUE(get_totals(query)["provisional"]);
  EXPECT_TRUE(get_totals({query.to - 2s, query.to, "far"})["provisional"]);
  EXPECT_FALSE(get_later_totals(query, kMaxAccountDelay)["provisional"]);

  start_span(subscribers_[1], DeliveryState::kDelivering);
  subscribers_[1].is_reporting = true;
  run_for(5s);
  EXPECT_FALSE(get_totals(query)["provisional"]);
}

// Known issue. A subscriber of 0.3.0 sends such an account, and gateways accept it.
TEST_F(FinalTotalsTest, ASubscriberThatReturnsAfterADayChangesNoFinalTotals) {
  subscribers_[1].is_reporting = false;
  run_for(5s);
  add_subscriber("far", "b-edge");
  run_for(10s);
  const RecordQuery query = end_period();
  const json totals = get_later_totals(query, kMaxAccountDelay);
  now_ += kMaxAccountDelay;
  start_span(subscribers_[1], DeliveryState::kDelivering);
  subscribers_[1].is_reporting = true;
  run_for(10s);
  const bool is_unchanged = totals["provisional"] || totals == get_totals(query);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_unchanged), "is_unchanged");
}

TEST_F(FinalTotalsTest, AClosedSpanOfABlackoutIsProvisionalUntilTheBlackoutEnds) {
  const RecordQuery earlier_query = end_period();
  start_span(subscribers_[1], DeliveryState::kNetwork);
  run_for(5s);
  const RecordQuery query = end_period();
  start_span(subscribers_[1], DeliveryState::kLastMile);
  run_for(10s);
  EXPECT_TRUE(get_totals(query)["provisional"]);
  EXPECT_FALSE(get_totals(earlier_query)["provisional"]);
  start_span(subscribers_[1], DeliveryState::kDelivering);
  run_for(5s);
  EXPECT_FALSE(get_totals(query)["provisional"]);
}

TEST_F(FinalTotalsTest, ABlackoutIsProvisionalWhileItsCountOfPacketsGrows) {
  start_span(subscribers_[1], DeliveryState::kLastMile);
  run_for(5s);
  const RecordQuery query = end_period();
  start_span(subscribers_[1], DeliveryState::kNetwork);
  run_for(5s);
  DeliverySpan span = create_current_span(subscribers_[1]);
  span.gap_packets = 10;
  span.gap_lead = 10s;
  forward_report(subscribers_[1], encode_message(DeliveryReport{subscribers_[1].id, "feed", span.end, false, {span}}));
  subscribers_[1].is_reporting = false;
  run_for(1s);
  EXPECT_GT(get_totals(query)["gap_packets"], 0);
  EXPECT_TRUE(get_totals(query)["provisional"]);
}

TEST_F(FinalTotalsTest, ABlackoutIsProvisionalAfterThePacketsOfItsFirstEpochAreCounted) {
  start_span(subscribers_[1], DeliveryState::kNetwork);
  run_for(5s);
  const RecordQuery query = end_period();
  start_span(subscribers_[1], DeliveryState::kLastMile);
  run_for(2s);
  start_span(subscribers_[1], DeliveryState::kNetwork);
  subscribers_[1].closed_spans.back().gap_packets = 10;
  run_for(5s);
  EXPECT_TRUE(get_totals(query)["provisional"]);
}

// Known issue. An outage of the edge explains the holder's gap until a delay and 5 s after its end.
TEST_F(FinalTotalsTest, ACutThatOutlastsAnOutageOfTheEdgeIsTheHoldersFromThenOn) {
  keepers_.erase("b-edge");
  run_for(config_->delay);
  start_span(subscribers_[1], DeliveryState::kLastMile);
  run_for(2s);
  start_node("b-edge");
  run_for(20s);
  start_span(subscribers_[1], DeliveryState::kDelivering);
  const double network_seconds = get_totals(end_period())["gap_seconds_by_cause"]["network"];
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(network_seconds, to_seconds(config_->delay + 4s)), "network_seconds");
}

// The report with which the gateways first dated the subscription had the longer transit.
TEST_F(FinalTotalsTest, ARestartedGatewayKeepsTheDatesOfFinishedSpans) {
  const RecordQuery query = end_period();
  Subscriber& subscriber = subscribers_[1];
  DeliveryReport report = send_final_report(subscriber);
  run_for(5s);
  const json totals = get_totals(query);
  EXPECT_FALSE(totals["provisional"]);

  start_node("b-gateway-1");
  report.age = now_ - subscriber.acceptance_time + 100ms;
  forward_report(subscriber, encode_message(report));
  run_for(10s);
  EXPECT_EQ(get_totals(query), totals);
}

TEST_F(FinalTotalsTest, ALostPublisherKeepsItsGapProvisionalWhenItsIngestFailsToo) {
  publishers_[0].state = PublisherState::kLost;
  run_for(config_->delay);
  start_span(subscribers_[1], DeliveryState::kNetwork);
  run_for(2s);
  const RecordQuery query = end_period();
  send_final_report(subscribers_[1]);
  keepers_.erase("a-ingest");
  run_for(10s);
  EXPECT_TRUE(get_totals(query)["provisional"]);
}

TEST_F(FinalTotalsTest, TheCheckpointOfAnAirSegmentChangesNoShareOfAGap) {
  start_span(subscribers_[1], DeliveryState::kLastMile);
  run_for(10s);
  start_span(subscribers_[1], DeliveryState::kDelivering);
  subscribers_[1].closed_spans.back().gap_packets = 7;
  run_for(5s);
  const RecordQuery query{.to = get_time().wall_time - 8s, .client = "far"};
  std::vector<Record> records = keepers_.at("a-gateway-0").get_ledger().select_records(query);
  const auto count_gap_packets = [&] {
    return create_delivery_report(*config_, records, query, get_time().wall_time)["clients"][0]["gap_packets"];
  };
  const json expected_count = count_gap_packets();
  Record& segment = *std::ranges::find(records, EventKind::kAirSegment, &Record::event);
  for (; segment.duration > 1s; segment.duration -= 1s) EXPECT_EQ(count_gap_packets(), expected_count);
}

TEST_F(FinalTotalsTest, OtherRegionsLearnAtOnceWhatAnUnreachableVenueHasPublished) {
  viewer_ = "b-gateway-0";
  is_cut_ = [](const std::string& sender, const std::string&) { return sender == "a-ingest"; };
  run_for(8s);
  is_cut_ = [](auto&, auto&) { return false; };
  const WallTime return_time = get_time().wall_time;
  run_for(3s);
  const std::vector<Record> records = keepers_.at(viewer_).get_ledger().select_records({});
  EXPECT_GE(EventIndex(records).find_segments("feed").back().end, return_time);
}

// Known issue. After an outage of its links, an edge can forward a final report before it repeats its shortage.
TEST_F(FinalTotalsTest, AnEdgesLateAccountOfItsShortageChangesNoFinalTotals) {
  Subscriber& subscriber = subscribers_[1];
  subscriber.has_edge_shortage = false;
  start_span(subscriber, DeliveryState::kNetwork);
  run_for(2s);
  const DeliveryReport report = send_final_report(subscriber);
  const RecordQuery query = end_period();
  const json totals = get_totals(query);
  messages_.push_back(
      {"b-edge", "b-gateway-0", encode_message(EdgeShortages{now_, {{hash_feed_name("feed"), now_ - 10s, now_}}})});
  forward_report(subscriber, encode_message(report));
  run_for(2s);
  const bool is_unchanged = totals["provisional"] || totals == get_totals(query);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_unchanged), "is_unchanged");
}

// Peers exchange only the periods whose digests differ.
TEST_F(FinalTotalsTest, ASpanThatAnEdgesShortageExplainsLaterIsAnotherVersion) {
  Subscriber& subscriber = subscribers_[1];
  start_span(subscriber, DeliveryState::kLastMile);
  run_for(1s);
  start_span(subscriber, DeliveryState::kDelivering);
  run_for(2s);
  const Ledger& ledger = keepers_.at("b-gateway-0").get_ledger();
  const RecordKey key{{"far", subscriber.id}, subscriber.closed_spans.back().index};
  const Record first_version = *ledger.find_record(key);
  ASSERT_EQ(first_version.state, DeliveryState::kLastMile);

  messages_.push_back(
      {"b-edge", "b-gateway-0", encode_message(EdgeShortages{now_, {{ShortagePeriod::kAllFeeds, now_ - 10s, now_}}})});
  run_for(2s);
  ASSERT_EQ(ledger.find_record(key)->state, DeliveryState::kNetwork);
  EXPECT_NE(ledger.find_record(key)->hash_version(), first_version.hash_version());
}

TEST_F(FinalTotalsTest, TheWaitAfterAMatchIsFinalAndTheNextMatchLeavesItUnchanged) {
  publishers_[0].state = PublisherState::kStopped;
  run_for(config_->delay);
  start_span(subscribers_[1], DeliveryState::kNetwork);
  run_for(10s);
  const RecordQuery query = end_period();
  const json totals = get_totals(query);
  EXPECT_FALSE(totals["provisional"]);
  EXPECT_NEAR(totals["off_air_seconds"], 10, 0.2);

  publishers_ = {{"feed", PublisherState::kSending, {.run_id = 2}}};
  run_for(config_->delay);
  start_span(subscribers_[1], DeliveryState::kDelivering);
  run_for(10s);
  EXPECT_EQ(get_totals(query), totals);
}

TEST_F(FinalTotalsTest, TheWaitForAMatchIsProvisionalWhileNoIngestOfItsVenueIsReachable) {
  publishers_[0].state = PublisherState::kStopped;
  run_for(config_->delay);
  start_span(subscribers_[1], DeliveryState::kNetwork);
  run_for(10s);
  const RecordQuery earlier_query = end_period();
  is_cut_ = [](const std::string& sender, const std::string&) { return sender == "a-ingest"; };
  publishers_ = {{"feed", PublisherState::kSending, {.run_id = 2}}};
  run_for(10s);
  const RecordQuery query = end_period();
  EXPECT_TRUE(get_totals(query)["provisional"]);
  EXPECT_FALSE(get_totals(earlier_query)["provisional"]);
  EXPECT_FALSE(get_later_totals(query, kMaxAccountDelay)["provisional"]);

  is_cut_ = [](const std::string&, const std::string&) { return false; };
  run_for(config_->delay);
  start_span(subscribers_[1], DeliveryState::kDelivering);
  run_for(10s);
  EXPECT_FALSE(get_totals(query)["provisional"]);
  EXPECT_GT(get_totals(query)["gap_seconds"], 5);
}

class UnheardMatchTest : public FinalTotalsTest {
 protected:
  // The next match has run for 10 s, and its publisher has reached no ingest.
  void SetUp() override {
    FinalTotalsTest::SetUp();
    publishers_[0].state = PublisherState::kStopped;
    run_for(config_->delay);
    start_span(subscribers_[1], DeliveryState::kNetwork);
    run_for(10s);
    ingest_name_.clear();
    publishers_ = {{"feed", PublisherState::kSending, {.run_id = 2}}};
    run_for(10s);
  }
  void connect_publisher() {
    ingest_name_ = "a-ingest";
    run_for(config_->delay);
    start_span(subscribers_[1], DeliveryState::kDelivering);
    run_for(10s);
  }
};

TEST_F(UnheardMatchTest, ChangesNoFinalTotalsAndIsAGapAfterThem) {
  const RecordQuery query = end_period();
  const json totals = get_totals(query);
  ASSERT_FALSE(totals["provisional"]);
  keepers_.erase("a-gateway-0");
  run_for(10s);
  connect_publisher();
  EXPECT_EQ(get_totals(query), totals);
  EXPECT_NEAR(get_totals({.client = "far"})["gap_seconds"], 15, 0.3);
}

TEST_F(UnheardMatchTest, IsAGapFromItsStartUnlessFinalTotalsWereRequested) {
  start_span(subscribers_[1], DeliveryState::kNetwork);
  const RecordQuery query{.to = get_time().wall_time, .client = "far"};
  run_for(5s);
  EXPECT_TRUE(get_totals(query)["provisional"]);
  connect_publisher();
  EXPECT_NEAR(get_totals({.client = "far"})["gap_seconds_by_cause"]["venue"], 15, 0.3);
}

TEST_F(UnheardMatchTest, IsAGapSinceTheLossOfTheIngestsIfTheyReturnBeforeItsPublisher) {
  keepers_.erase("a-ingest");
  run_for(5s);
  EXPECT_TRUE(get_totals(end_period())["provisional"]);
  start_node("a-ingest");
  run_for(3s);
  connect_publisher();
  EXPECT_NEAR(get_totals({.client = "far"})["gap_seconds_by_cause"]["venue"], 13, 0.3);
}

TEST_F(FinalTotalsTest, IncompleteTotalsAreProvisional) {
  const RecordQuery query = end_period();
  json report = create_report(query);
  ASSERT_FALSE(report["clients"][0]["provisional"]);
  add_complete_time(report, {}, query, query.to - 1s);
  EXPECT_TRUE(report["clients"][0]["provisional"]);
  EXPECT_TRUE(report["clients"][0]["feeds"][0]["provisional"]);
}

}  // namespace
}  // namespace feedrelay::records_test
