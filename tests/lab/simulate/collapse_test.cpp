// Lateness and silence raise a tier's work by a bounded factor, and the excess ends with its cause.
#include "lab/simulate/world.h"
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

// Per node and second.
struct WorkRates {
  double sent_count = 0;      // Send calls.
  double received_count = 0;  // Datagrams other than media.
  double tls_step_count = 0;
};

class TierMeter {
 public:
  TierMeter(const Scenario& scenario, Role role) : plan_(make_plan(scenario)), role_(role) {}

  WorkRates measure_rates(Duration begin, Duration end) {
    const OperationCounts before = read_counts(begin);
    const OperationCounts after = read_counts(end);
    const auto node_count = static_cast<double>(std::ranges::count(plan_.nodes, role_, &PlannedNode::role));
    const auto get_rate = [&](Operation operation) {
      return static_cast<double>(after[operation] - before[operation]) / node_count / to_seconds(end - begin);
    };
    return {get_rate(kSendCall), get_rate(kControlReceived), get_rate(kCertificateStep) + get_rate(kKeyExchangeStep)};
  }
  Report finish() { return simulation_.finish(); }

 private:
  OperationCounts read_counts(Duration time) {
    simulation_.run_until(time);
    OperationCounts sums{};
    for (size_t index = 0; index < plan_.nodes.size(); ++index) {
      if (plan_.nodes[index].role != role_) continue;
      const OperationCounts& counts = simulation_.get_world().node_machines[index]->get_cpu()->get_counts();
      std::ranges::transform(sums, counts, sums.begin(), std::plus{});
    }
    return sums;
  }

  Plan plan_;
  Role role_;
  Simulation simulation_{plan_};
};

Scenario load_small_scenario(const std::string& name) {
  return load_scenario("scenarios/small/" + name + ".toml").value();
}

std::vector<Event> parse_events(const std::string& events) {
  return make_test_plan(add_events(events, replace_text(kTestScenario, "duration_s = 20", "duration_s = 40")))
      .scenario.events;
}

void expect_rates_below(const WorkRates& rates, const WorkRates& healthy, double factor, double max_tls_step_count) {
  EXPECT_LT(rates.sent_count, factor * healthy.sent_count);
  EXPECT_LT(rates.received_count, factor * healthy.received_count);
  EXPECT_LT(rates.tls_step_count, max_tls_step_count);
}

// A pause excuses the packets that are stamped until 2 s after it, whose slots end within two delays of it.
TEST(CollapseTest, EdgesRecoverFromAPauseWithinTwoDelays) {
  TierMeter edges(load_small_scenario("collapse-review-edges"), Role::kEdge);
  const WorkRates healthy = edges.measure_rates(9s, 12s);
  // An edge has 16 subscriptions.
  expect_rates_below(edges.measure_rates(12s, 19s), healthy, 5, 16);
  expect_rates_below(edges.measure_rates(19s, 24s), healthy, 1.5, 1);
  const Report report = edges.finish();
  expect_pass(report);
  EXPECT_EQ(report["packets"]["suspended"], 0);
}

TEST(CollapseTest, GatewaysRecoverFromAPauseWithinTwoDelays) {
  TierMeter gateways(load_small_scenario("collapse-review-gateways"), Role::kGateway);
  const WorkRates healthy = gateways.measure_rates(6s, 10s);
  expect_rates_below(gateways.measure_rates(10s, 16s), healthy, 2.5, 10);
  expect_rates_below(gateways.measure_rates(20s, 25s), healthy, 1.25, 1);
  expect_pass(gateways.finish());
}

TEST(CollapseTest, TheCostOfEdgesWithoutSupplyDecays) {
  Scenario scenario = load_small_scenario("collapse-review-edges");
  scenario.events =
      parse_events(R"({at_s = 10, action = "pause", target = "gateway:*:*", duration_s = 20, gaps_allowed = true})");
  TierMeter edges(scenario, Role::kEdge);
  const WorkRates healthy = edges.measure_rates(6s, 10s);
  expect_rates_below(edges.measure_rates(20s, 30s), healthy, 3, 16);
  expect_pass(edges.finish());
}

TEST(CollapseTest, SubscribersDoNotSearchWhileTheGatewaysOfALargeRegionLackCpuTime) {
  Scenario scenario = load_scenario("tests/lab/simulate/regressions/gateway-pause-in-large-region.toml").value();
  scenario.events = parse_events(R"({at_s = 8, action = "throttle_cpu", target = "gateway:*:*", duration_s = 8, )"
                                 R"(percent = 25, gaps_allowed = true})");
  scenario.expect.max_suspended_percent = 100;
  TierMeter edges(scenario, Role::kEdge);
  const WorkRates healthy = edges.measure_rates(5s, 8s);
  expect_rates_below(edges.measure_rates(11s, 16s), healthy, 2.5, 0.2);
  expect_pass(edges.finish());
}

// The gateways have CPU time to spare, so only their links' failures tell them that more messages do not help.
TEST(CollapseTest, GatewaysOnFloodedPathsSendNoMoreThanHealthyOnes) {
  Scenario scenario = load_small_scenario("collapse-review-gateways");
  scenario.events = parse_events(R"({at_s = 8, action = "impair", target = "path:*", duration_s = 10, )"
                                 R"(loss_percent = 85, gaps_allowed = true})");
  TierMeter gateways(scenario, Role::kGateway);
  const WorkRates healthy = gateways.measure_rates(4s, 8s);
  expect_rates_below(gateways.measure_rates(12s, 18s), healthy, 1.25, 10);
  expect_pass(gateways.finish());
}

// The first measurement lasts until the edges have read all that their subscribers sent during the shortage.
TEST(CollapseTest, SubscribersOfStarvedEdgesSendFewMessages) {
  Scenario scenario = load_small_scenario("collapse-review-edges");
  scenario.events = parse_events(R"({at_s = 10, action = "throttle_cpu", target = "edge:*:*", duration_s = 15, )"
                                 R"(percent = 30, gaps_allowed = true})");
  TierMeter edges(scenario, Role::kEdge);
  const WorkRates healthy = edges.measure_rates(6s, 10s);
  expect_rates_below(edges.measure_rates(10s, 28s), healthy, 3, 16);
  expect_rates_below(edges.measure_rates(33s, 38s), healthy, 1.5, 1);
}

TEST(CollapseTest, LargerBatchesOfSlowFeedsMakeUpForHalfOfTheCpuTime) {
  TierMeter edges(load_small_scenario("many-slow-feeds"), Role::kEdge);
  const WorkRates healthy = edges.measure_rates(4s, 6s);
  expect_rates_below(edges.measure_rates(9s, 15s), healthy, 1.25, 5);
  const Report report = edges.finish();
  expect_pass(report);
  EXPECT_EQ(report["packets"]["suspended"], 0);
}

}  // namespace
}  // namespace feedrelay::lab
