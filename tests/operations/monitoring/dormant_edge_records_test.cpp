// A dormant edge sends few heartbeats. That is no failure, and its real failure is still recorded.
#include "tests/operations/monitoring/record_network.h"

namespace feedrelay::records_test {
namespace {

constexpr Duration kInterval = 8s;

class DormantEdgeRecordsTest : public DeliveryRecordsTest {
 protected:
  DormantEdgeRecordsTest() { extra_nodes_.push_back({"b-dormant", Role::kEdge, "b"}); }

  NodeStatus get_node_status(const std::string& name) const override {
    NodeStatus status = DeliveryRecordsTest::get_node_status(name);
    if (name == "b-dormant" && is_dormant_) status.admission = AdmissionStatus{.dormant_interval = kInterval};
    return status;
  }
  size_t count_heartbeats(Duration duration) {
    size_t count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += kStep) {
      run_for(kStep);
      count += std::ranges::count_if(messages_, [](const Message& message) {
        return message.sender == "b-dormant" && message.receiver == "b-gateway-0" &&
               message.bytes[0] == Heartbeat::kType;
      });
    }
    return count;
  }
  std::vector<std::string> list_event_subjects() {
    std::vector<std::string> subjects;
    const json report = create_report({});
    for (const json& event : report.at("events")) {
      if (event.at("subject") != "feed") subjects.push_back(event.at("subject"));
    }
    return subjects;
  }

  bool is_dormant_ = true;
};

TEST_F(DormantEdgeRecordsTest, ItsPausesAndItsActivationAreNoEvent) {
  EXPECT_EQ(count_heartbeats(3 * kInterval), 3);
  is_dormant_ = false;
  EXPECT_EQ(count_heartbeats(2s), 8);
  is_dormant_ = true;
  run_for(2 * kInterval);
  EXPECT_THAT(list_event_subjects(), IsEmpty());
}

TEST_F(DormantEdgeRecordsTest, ALostHeartbeatIsRequestedAgain) {
  while (count_heartbeats(kStep) == 0) continue;
  std::erase_if(messages_, [](const Message& message) { return message.sender == "b-dormant"; });
  run_for(2 * kInterval);
  EXPECT_THAT(list_event_subjects(), IsEmpty());
}

TEST_F(DormantEdgeRecordsTest, ItsFailureIsRecordedWithinItsInterval) {
  keepers_.erase("b-dormant");
  run_for(kInterval + kNodeTimeout + 1s);
  EXPECT_THAT(list_event_subjects(), ElementsAre("b-dormant"));
  EXPECT_THAT(create_view().unreachable_nodes, ElementsAre("b-dormant"));
}

}  // namespace
}  // namespace feedrelay::records_test
