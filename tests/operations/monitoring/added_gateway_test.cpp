// A gateway that is added to a running network is heard by one node after another, as they reload.
#include "tests/operations/monitoring/record_network.h"

namespace feedrelay::records_test {
namespace {

constexpr const char* kNewGateway = "a-gateway-2";

// The parameter is true if the new gateway precedes the others, and so becomes the leader.
class AddedGatewayTest : public DeliveryRecordsTest, public testing::WithParamInterface<bool> {
 protected:
  void add_gateway(const std::vector<std::string>& reload_order) {
    NetworkConfig config = *config_;
    config.nodes.insert(GetParam() ? config.nodes.begin() : config.nodes.end(), {kNewGateway, Role::kGateway, "a"});
    config_ = std::make_shared<const NetworkConfig>(config);
    start_node(kNewGateway);
    for (const std::string& prefix : reload_order) {
      run_for(8s);
      for (auto& [name, keeper] : keepers_) {
        if (name.starts_with(prefix)) keeper.set_config(config_);
      }
    }
    run_for(8s);
  }

  // Without the new gateway's own.
  std::set<std::string> list_event_subjects() {
    std::set<std::string> subjects;
    for (const Record& record : keepers_.at(viewer_).get_ledger().select_events({})) {
      if (!record.is_evidence() && record.subject != kNewGateway && record.start > kStart + 5s)
        subjects.insert(record.subject);
    }
    return subjects;
  }
};
INSTANTIATE_TEST_SUITE_P(IsFirst, AddedGatewayTest, testing::Bool());

TEST_P(AddedGatewayTest, NodesThatHaveNotReloadedAreNoOutage) {
  add_gateway({"a-edge", "a-gateway", "b-", "c-", "a-ingest"});
  EXPECT_THAT(list_event_subjects(), IsEmpty());
  EXPECT_TRUE(keepers_.at(kNewGateway).is_current(now_));
}

TEST_P(AddedGatewayTest, AnotherRegionMayReloadFirst) {
  add_gateway({"b-", "a-", "c-"});
  EXPECT_THAT(list_event_subjects(), IsEmpty());
}

TEST_P(AddedGatewayTest, ANodeThatIsDownIsRecordedMeanwhile) {
  keepers_.erase("a-ingest");
  add_gateway({"a-edge", ""});
  keepers_.erase("a-edge");
  run_for(5s);
  EXPECT_THAT(list_event_subjects(), ElementsAre("a-edge", "a-ingest", "feed"));
  run_for(20s);
  EXPECT_TRUE(keepers_.at(kNewGateway).is_current(now_));
}

// Both gateways of region a crash. The one with the parameter's index restarts 3 s before its link works.
class RestartedGatewayTest : public DeliveryRecordsTest, public testing::WithParamInterface<int> {
 protected:
  RestartedGatewayTest() { extra_nodes_ = {{"a-archive", Role::kArchive, "a"}}; }

  void expect_edge_restart_recorded(Duration gateway_downtime) {
    const std::string gateway = fmt::format("a-gateway-{}", GetParam());
    viewer_ = keepers_.contains("b-gateway-0") ? "b-gateway-0" : gateway;
    keepers_.erase("a-gateway-0");
    keepers_.erase("a-gateway-1");
    run_for(gateway_downtime);
    start_node(gateway);
    is_cut_ = [this, gateway, end = now_ + 3s](auto& sender, auto&) { return sender == gateway && now_ < end; };
    run_for(10s);
    const WallTime restart_time = get_time().wall_time;
    start_node("a-edge");
    run_for(3s);
    std::vector<WallTime> start_times;
    for (const Record& record : keepers_.at(viewer_).get_ledger().select_events({})) {
      if (record.subject == "a-edge") start_times.push_back(record.start);
    }
    EXPECT_THAT(start_times, ElementsAre(testing::Gt(restart_time - 1s)));
  }
};
INSTANTIATE_TEST_SUITE_P(GatewayIndex, RestartedGatewayTest, testing::Values(0, 1));

TEST_P(RestartedGatewayTest, LeadsIfAnArchiveHasNoRecordOfAnotherLeader) { expect_edge_restart_recorded(0s); }

TEST_P(RestartedGatewayTest, LeadsIfAnotherRegionHasNoRecordOfAnotherLeader) {
  keepers_.erase("a-archive");
  expect_edge_restart_recorded(4s);
}

TEST_P(RestartedGatewayTest, LeadsIfNoOtherGatewayOrArchiveAnswers) {
  std::erase_if(keepers_, [](const auto& entry) { return entry.first[0] != 'a' || entry.first == "a-archive"; });
  expect_edge_restart_recorded(0s);
}

}  // namespace
}  // namespace feedrelay::records_test
