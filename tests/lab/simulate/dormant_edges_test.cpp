// A gateway's work follows its region's load and not its size, and dormant edges serve as soon as they are needed.
#include <numeric>

#include "core/config/edge_activation.h"
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

// An edge's budget is 8 subscriptions.
Plan make_region_plan(size_t edge_count, size_t subscription_count, int duration_s, const std::string& events = "") {
  return make_test_plan(fmt::format(R"(
name = "test"
duration_s = {}
topology = {{venues = 1, regions = 1, ingests_per_venue = 1, gateways_per_region = 2, edges_per_region = {}, edge_uplink_mbps = 5}}
feeds = {{count = 4, bitrate_mbps = 0.5, gop_ms = 1000}}
clocks = {{offset_ms = [-500, 500], drift_ppm = [-100, 100]}}
paths = [{{rtt_ms = 150}}]
access_links = {{rtt_ms = 30, loss_percent = 1}}
subscribers = {{rights_holders = 20, subscriptions = {}}}
events = [{}]
expect = {{min_admitted_percent = 100}}
)",
                                    duration_s, edge_count, subscription_count, events));
}

// Of the running edges, as targets of events.
std::vector<std::string> list_edges(const Plan& plan, Simulation& simulation, bool is_dormant) {
  std::vector<std::string> targets;
  for (size_t index = 0; index < plan.scenario.topology.edges_per_region; ++index) {
    const std::string target = fmt::format("edge:0:{}", index);
    const std::optional<AdmissionStatus> status = simulation.get_status(find_node(plan, target)).admission;
    if (status && (status->dormant_interval > 0s) == is_dormant) targets.push_back(target);
  }
  return targets;
}

size_t count_live_edges(const Plan& plan, Simulation& simulation, std::string_view gateway) {
  const AdmissionStatus status = simulation.get_status(find_node(plan, gateway)).admission.value();
  return static_cast<size_t>(std::ranges::count(status.edges, true, &EdgeLoadStatus::is_live));
}

TEST(DormantEdgesTest, ThreeTimesAsManyEdgesCostAGatewayLessThanTwiceAsMuch) {
  const auto measure_traffic = [](size_t edge_count) {
    const Plan plan = make_region_plan(edge_count, 100, 4, R"({at_s = 2, action = "kill", target = "edge:0:25%"})");
    const Report report = Simulation(plan).finish();
    expect_pass(report);
    return report["simulation"]["node_traffic"]["gateway"];
  };
  const Report small = measure_traffic(500);
  const Report large = measure_traffic(1500);
  for (const auto& [name, value] : large.items()) EXPECT_LT(value.get<double>(), 2 * small[name].get<double>()) << name;
}

TEST(DormantEdgesTest, ASurgeBeyondTheCapacityOfTheActiveEdgesIsAdmitted) {
  const Plan plan = make_region_plan(100, 10, 11, R"({at_s = 5, action = "join", count = 540, over_s = 2})");
  Simulation simulation(plan);
  simulation.run_until(4s);
  EXPECT_GT(list_edges(plan, simulation, true).size(), 0);
  simulation.run_until(10s);
  EXPECT_EQ(list_edges(plan, simulation, true).size(), 0);
  expect_pass(simulation.finish());
}

// Longer than the idle timeout of a connection.
TEST(DormantEdgesTest, EdgesThatWereDormantForMinutesTakeOverFromAllActiveOnes) {
  std::vector<size_t> indexes(100);
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [](size_t index) { return get_activation_key(fmt::format("edge-0-{}", index)); });
  std::string events;
  for (const size_t index : std::span(indexes).first(kMinActiveEdgeCount))
    events += fmt::format(R"({{at_s = 130, action = "kill", target = "edge:0:{}"}},)", index);
  const Plan plan = make_region_plan(indexes.size(), 10, 136, events);
  Simulation simulation(plan);
  simulation.run_until(129s);
  const std::vector<std::string> dormant_edges = list_edges(plan, simulation, true);
  ASSERT_GE(dormant_edges.size(), 30);
  for (const LinkStatus& link : simulation.get_status(find_node(plan, dormant_edges.front())).links)
    EXPECT_TRUE(link.is_healthy) << link.peer;
  expect_pass(simulation.finish());
}

TEST(DormantEdgesTest, ARestartedGatewayHearsEveryEdgeWithinTheirInterval) {
  const Plan plan = make_region_plan(
      300, 10, 20, R"({at_s = 8, action = "kill", target = "gateway:0:*", duration_s = 4, gaps_allowed = true})");
  Simulation simulation(plan);
  simulation.run_until(12s + get_dormant_interval(300) + 1s);
  EXPECT_EQ(count_live_edges(plan, simulation, "gateway:0:0"), 300);
  expect_pass(simulation.finish());
}

}  // namespace
}  // namespace feedrelay::lab
