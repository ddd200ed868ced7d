// The time after an SRT connection, whose edge reports for the receiver.
#include "operations/monitoring/network_view.h"
#include "tests/operations/monitoring/record_network.h"

namespace feedrelay::records_test {
namespace {

using enum DeliveryState;

constexpr uint32_t kReceiverId = 77;

class SrtRecordsTest : public DeliveryRecordsTest {
 protected:
  SrtRecordsTest() { extra_nodes_ = {{"b-edge-2", Role::kEdge, "b"}}; }

  // It waits 2 s for a keyframe. Returns its index.
  size_t connect(const std::string& edge, uint32_t receiver_id = kReceiverId) {
    add_subscriber("tv", edge);
    subscribers_.back().state = kStarting;
    subscribers_.back().host_id = receiver_id;
    subscribers_.back().release_lead = 900ms;
    run_for(2s);
    start_span(subscribers_.back(), kDelivering);
    run_for(10s);
    return subscribers_.size() - 1;
  }
  void disconnect(size_t index, std::string_view reason) {
    Subscriber& subscriber = subscribers_[index];
    start_span(subscriber, kDisconnected);
    subscriber.reason = reason;
    send_report(subscriber);
    subscriber.is_reporting = false;
  }
  json get_totals() { return create_report({.client = "tv"})["clients"][0]; }
  double get_gap_seconds(const std::string& cause) { return get_totals()["gap_seconds_by_cause"][cause]; }
};

TEST_F(SrtRecordsTest, TheTimeBetweenTwoConnectionsIncludesTheWaitForAKeyframe) {
  disconnect(connect("b-edge-2"), "edge_draining");
  keepers_.erase("b-edge-2");
  run_for(1s);
  connect("b-edge");
  EXPECT_THAT(list_causes("tv"), ElementsAre("network"));
  EXPECT_NEAR(get_gap_seconds("network"), 3, 0.2);
  EXPECT_EQ(get_totals()["unknown_seconds"], 0);
  EXPECT_THAT(list_outages(), IsEmpty());
}

TEST_F(SrtRecordsTest, TheCallerOfACrashedEdgeIsNeverBlamedAndHasAGapOnlyIfItReturns) {
  subscribers_[connect("b-edge-2")].is_reporting = false;
  keepers_.erase("b-edge-2");
  run_for(5s);
  EXPECT_THAT(list_outages(), ElementsAre("network: tv"));
  start_node("b-edge-2");
  run_for(55s);
  EXPECT_THAT(list_outages(), IsEmpty());
  EXPECT_TRUE(create_view().indeterminate);
  EXPECT_THAT(list_causes("tv"), ElementsAre("network"));
  EXPECT_NEAR(get_gap_seconds("network"), 10, 0.01);
  EXPECT_NEAR(get_totals()["unknown_seconds"], 50, 1.5);

  connect("b-edge-2");
  EXPECT_THAT(list_causes("tv"), ElementsAre("network", "unknown"));
  EXPECT_NEAR(get_totals()["gap_seconds"], 62.5, 0.6);
  EXPECT_FALSE(create_view().indeterminate);
  EXPECT_FALSE(seen_outages_.contains("unreported: tv"));
}

TEST_F(SrtRecordsTest, OnlyAListenerThatClosesItsConnectionIsAtFault) {
  disconnect(connect("b-edge"), "receiver_silent");
  run_for(1s);
  disconnect(connect("b-edge"), kClosedByListenerReason);
  run_for(1s);
  connect("b-edge");
  EXPECT_THAT(list_causes("tv"), ElementsAre("unknown", "output"));
}

TEST_F(SrtRecordsTest, AnotherReceiverNeitherEndsNorCoversTheGap) {
  connect("b-edge", 1);
  disconnect(connect("b-edge"), "receiver_silent");
  connect("b-edge", 2);
  connect("b-edge");
  EXPECT_NEAR(get_gap_seconds("unknown"), 14, 0.2);
}

TEST_F(SrtRecordsTest, TheLossOfOneOfAReceiversTwoConnectionsIsNoGap) {
  connect("b-edge");
  subscribers_[connect("b-edge-2")].is_reporting = false;
  keepers_.erase("b-edge-2");
  run_for(60s);
  EXPECT_THAT(list_causes("tv"), IsEmpty());
  EXPECT_LT(get_totals()["unknown_seconds"], 9);
  EXPECT_FALSE(create_view().indeterminate);
}

TEST_F(SrtRecordsTest, AnUnconnectedListenerIsAffectedUnlessAnEdgeReportsForIt) {
  NodeSummaries summaries;
  summaries["b-edge"] = {.load = LoadSummary{},
                         .outputs = {{"tv", "feed", "192.0.2.1:9000", kReceiverId, true, "no answer"}}};
  const json view = create_network_view(*config_, summaries, create_view());
  EXPECT_EQ(view["state"], "affected");
  EXPECT_EQ(view["problems"][0]["detail"], "this listener of feed is not connected: no answer");
  connect("b-edge-2");
  EXPECT_THAT(create_network_view(*config_, summaries, create_view())["unconnected_outputs"], IsEmpty());
}

TEST_F(SrtRecordsTest, ALateDisconnectionIsNoGapWhileTheReceiverHasAnotherConnection) {
  connect("b-edge");
  const size_t index = connect("b-edge-2");
  Subscriber& subscriber = subscribers_[index];
  subscriber.is_reporting = false;
  run_for(2s);
  start_span(subscriber, kDisconnected);
  const DeliveryReport report{.subscription_id = subscriber.id,
                              .feed = "feed",
                              .age = 25s + now_ - subscriber.acceptance_time,
                              .is_final = true,
                              .spans = {subscriber.closed_spans.back(), create_current_span(subscriber)},
                              .host_id = kReceiverId,
                              .release_lead = 900ms};
  run_for(13s);
  connect("b-edge-2");
  forward_report(subscribers_[index], encode_message(report));
  run_for(15s);
  EXPECT_EQ(get_totals()["gap_seconds"], 0);
}

}  // namespace
}  // namespace feedrelay::records_test
