// A gateway's view and events state only what it has evidence of.
#include "operations/monitoring/node_monitor.h"
#include "tests/operations/monitoring/record_network.h"

namespace feedrelay::records_test {
namespace {

class DeliveryViewTest : public DeliveryRecordsTest {
 protected:
  void cut_region(char region) {
    is_cut_ = [region](const std::string& from, const std::string& to) { return from[0] == region && to[0] != region; };
  }
  std::vector<std::string> list_event_names() {
    std::vector<std::string> names;
    const json report = create_report({.from = kStart + 8s});
    for (const json& event : report.at("events")) names.push_back(event.at("event"));
    return names;
  }
};

TEST_F(DeliveryViewTest, ARegionThatIsCutOffKnowsNothingOfTheOthersSubscriptionsToTheirFeeds) {
  viewer_ = "c-gateway-0";
  cut_region('c');
  run_for(10s);
  const DeliveryView view = create_view();
  EXPECT_EQ(view.counts.unknown, 2);
  EXPECT_EQ(view.counts.affected, 0);
  EXPECT_EQ(view.counts.get_count(Outcome::kOnAir), 0);
  EXPECT_THAT(seen_outages_, IsEmpty());
}

TEST_F(DeliveryViewTest, ASubscriptionThatIsCutOffFromItsFeedIsAffected) {
  cut_region('a');
  run_for(10s);
  EXPECT_EQ(create_view().counts.unknown, 0);
  EXPECT_THAT(list_outages(), ElementsAre("network: far"));
}

TEST_F(DeliveryViewTest, TheGapsOfAnEdgesRestartAreNoLossOfThatEdge) {
  add_subscriber("other", "b-edge");
  run_for(3s);
  keepers_.erase("b-edge");
  run_for(2s);
  start_node("b-edge");
  for (const size_t index : {1U, 2U}) start_span(subscribers_[index], DeliveryState::kLastMile);
  run_for(4s);
  EXPECT_THAT(list_event_names(), ElementsAre("node_unreachable"));
  run_for(10s);  // They still lack packets.
  EXPECT_THAT(list_event_names(), ElementsAre("node_unreachable", "shared_loss"));
}

// The parameter is the downtime of all gateways of region b.
class RegionRestartTest : public DeliveryViewTest, public testing::WithParamInterface<Duration> {
 protected:
  void run_publisher_alone(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += kStep) update_publishers();
  }
  void start_nodes() {
    for (const NodeConfig& node : config_->nodes) {
      if (!keepers_.contains(node.name)) start_node(node.name);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Downtimes, RegionRestartTest, testing::Values(3600ms, 4s, 7s, 20s));

TEST_P(RegionRestartTest, NoViewIsCurrentAndWithoutAnOutageUntilTheSubscribersHaveReported) {
  for (const char* gateway : {"b-gateway-0", "b-gateway-1"}) keepers_.erase(gateway);
  run_for(GetParam());
  subscribers_[1].is_reporting = false;
  start_nodes();
  for (const Instant end = now_ + 8s; now_ < end; run_for(kStep)) {
    for (const char* viewer : {"a-gateway-0", "a-gateway-1", "b-gateway-0", "b-gateway-1"}) {
      viewer_ = viewer;
      const DeliveryView view = create_view();
      ASSERT_TRUE(!view.is_current || view.counts.affected == 1) << viewer << " " << to_seconds(end - now_);
    }
  }
  EXPECT_TRUE(create_view().is_current);
}

TEST_P(RegionRestartTest, TheHolderIsNeverNamedForItsLinksToEdgesThatWereDown) {
  for (const char* viewer : {"a-gateway-0", "b-gateway-0"}) {
    viewer_ = viewer;
    keepers_.clear();
    run_publisher_alone(config_->delay);
    start_span(subscribers_[1], DeliveryState::kLastMile);
    run_publisher_alone(GetParam());
    start_nodes();
    run_for(2s);
    start_span(subscribers_[1], DeliveryState::kDelivering);
    run_for(10s);
  }
  EXPECT_THAT(seen_outages_, ElementsAre("unknown: far"));
}

TEST_F(DeliveryViewTest, TheRestartOfOneOfTwoGatewaysLeavesOtherRegionsCurrent) {
  for (const char* gateway : {"b-gateway-0", "b-gateway-1"}) {
    start_node(gateway);
    run_for(1500ms);
    for (const Instant end = now_ + 8s; now_ < end; run_for(kStep)) ASSERT_TRUE(create_view().is_current) << gateway;
  }
}

TEST_F(DeliveryViewTest, APublisherHasTimeToDialAnIngestThatHasRestarted) {
  for (const Duration dial_time : {1s, 10s}) {
    keepers_.erase("a-ingest");
    run_for(5s);
    const std::vector<PublisherStatus> publishers = std::exchange(publishers_, {});
    start_node("a-ingest");
    run_for(dial_time);
    publishers_ = publishers;
    run_for(3s);
    EXPECT_EQ(std::ranges::count(list_event_names(), "publisher_lost"), dial_time > kNodeTimeout ? 1 : 0);
  }
}

TEST_F(DeliveryViewTest, SubscribersThatReturnFromACutShowNoLossOfTheirEdge) {
  add_subscriber("other", "b-edge");
  run_for(3s);
  for (const size_t index : {1U, 2U}) {
    subscribers_[index].is_reporting = subscribers_[index].has_two_failed_edges = false;
    start_span(subscribers_[index], DeliveryState::kLastMile);
  }
  run_for(10s);
  for (const size_t index : {1U, 2U}) subscribers_[index].is_reporting = true;
  run_for(4s);
  EXPECT_THAT(list_event_names(), IsEmpty());
}

TEST_F(DeliveryViewTest, ALateCopyOfAnIngestsReportIsNoSilenceOfAFeedThatHasStarted) {
  publishers_[0].state = PublisherState::kStopped;
  run_for(5s);
  publishers_[0] = {"feed", PublisherState::kWaiting};
  publishers_[0].activity.run_id = 2;
  run_for(2s);
  const Buffer late_copy = encode_message(
      FeedInputs{"a-ingest", now_, {{hash_feed_name("feed"), PublisherState::kWaiting, publishers_[0].activity}}});
  publishers_[0].state = PublisherState::kSending;
  run_for(1s);
  messages_.push_back({"a-gateway-1", "a-gateway-0", late_copy});
  run_for(3s);
  EXPECT_THAT(list_event_names(), testing::Each("off_air"));
}

TEST_F(DeliveryViewTest, AnOffsetSkipsTheNewestEvents) {
  for (const char* edge : {"a-edge", "b-edge", "c-edge"}) {
    keepers_.erase(edge);
    run_for(4s);
  }
  const std::vector<Record> records = keepers_.at(viewer_).get_ledger().select_records({});
  const auto list_events = [&](size_t offset) {
    return create_delivery_report(*config_, records, {}, get_time().wall_time, {1, 0, offset}).at("events");
  };
  EXPECT_EQ(list_events(0).at(0).at("subject"), "c-edge");
  EXPECT_EQ(list_events(2).at(0).at("subject"), "a-edge");
  EXPECT_THAT(list_events(100), IsEmpty());
}

TEST_F(DeliveryViewTest, AGapThatEndsWhileTheReportWaitsForRecordsIsOngoing) {
  start_span(subscribers_[1], DeliveryState::kHost);
  run_for(5s);
  const WallTime request_time = get_time().wall_time;
  run_for(300ms);
  start_span(subscribers_[1], DeliveryState::kDelivering);
  run_for(2s);
  const auto is_ongoing = [&](const RecordQuery& query) { return create_report(query).at("gaps").at(0).at("ongoing"); };
  EXPECT_EQ(is_ongoing({.to = request_time, .client = "far"}), true);
  EXPECT_EQ(is_ongoing({.to = get_time().wall_time, .client = "far"}), false);
  EXPECT_EQ(is_ongoing({.to = request_time, .client = "far", .needs_final_totals = true}), false);
}

TEST(NodeProblems, AnEdgeThatHasSuspendedSubscriptionsIsUnhealthy) {
  NodeSample sample;
  sample.status.admission.emplace().suspensions = {{"uplink_saturated", 3}};
  EXPECT_THAT(find_problems(sample.time, sample), ElementsAre("it has suspended subscriptions (uplink_saturated)"));
}

}  // namespace
}  // namespace feedrelay::records_test
