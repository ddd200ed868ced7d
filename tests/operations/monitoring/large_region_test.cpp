// The heartbeats of a region with many edges and gateways cost its gateways few messages, and explain the same gaps.
#include "tests/operations/monitoring/record_network.h"

namespace feedrelay::records_test {
namespace {

constexpr size_t kEdgeCount = 25;
constexpr size_t kGatewayCount = 5;

class LargeRegionRecordsTest : public DeliveryRecordsTest {
 protected:
  LargeRegionRecordsTest() {
    std::vector<LinkStatus>& links = links_["b-edge"];
    for (size_t index = 0; index < kGatewayCount; ++index) {
      links.push_back({.peer = fmt::format("b-gateway-{}", index), .is_upstream = true, .is_healthy = true});
      if (index >= 2) extra_nodes_.push_back({links.back().peer, Role::kGateway, "b"});
    }
    for (size_t index = 1; index < kEdgeCount; ++index) {
      extra_nodes_.push_back({fmt::format("b-edge-{}", index), Role::kEdge, "b"});
      links_[extra_nodes_.back().name] = links;
    }
  }

  void run_last_mile_gap() {
    start_span(subscribers_[1], DeliveryState::kLastMile);
    run_for(10s);
  }
};

TEST_F(LargeRegionRecordsTest, AGatewayReceivesUnderTwoMessagesPerEdgeAndSecond) {
  size_t message_count = 0;
  for (Duration elapsed{}; elapsed < 1s; elapsed += kStep) {
    run_for(kStep);
    for (const Message& message : messages_) {
      const bool is_heartbeat = message.bytes[0] == Heartbeat::kType || message.bytes[0] == RelayedHeartbeats::kType;
      message_count += is_heartbeat && message.receiver.starts_with("b-gateway") ? 1 : 0;
    }
  }
  EXPECT_LT(message_count, 2 * kEdgeCount * kGatewayCount);
  run_last_mile_gap();
  EXPECT_THAT(list_causes("far"), ElementsAre("last_mile"));
}

TEST_F(LargeRegionRecordsTest, AShortInterruptionOfAnEdgeExplainsAGap) {
  is_cut_ = [](const std::string& from, const std::string&) { return from == "b-edge"; };
  run_for(1s);
  is_cut_ = [](auto&, auto&) { return false; };
  run_for(1500ms);
  start_span(subscribers_[1], DeliveryState::kLastMile);
  run_for(200ms);
  start_span(subscribers_[1], DeliveryState::kDelivering);
  run_for(5s);
  EXPECT_THAT(list_causes("far"), ElementsAre("network"));
}

TEST_F(LargeRegionRecordsTest, SkippedHeartbeatsExplainNoGapUnderTheNextLeader) {
  keepers_.erase("b-gateway-0");
  run_for(10s);
  run_last_mile_gap();
  links_["b-edge"][0].is_healthy = false;
  run_for(10s);
  EXPECT_THAT(list_causes("far"), ElementsAre("last_mile"));
}

TEST_F(LargeRegionRecordsTest, AnEdgeThatOnlyTheLeaderHasLostExplainsNoGap) {
  is_cut_ = [](const std::string& from, const std::string& to) { return from == "b-gateway-0" && to == "b-edge"; };
  run_last_mile_gap();
  EXPECT_THAT(list_causes("far"), ElementsAre("last_mile"));
}

}  // namespace
}  // namespace feedrelay::records_test
