// What the subscribers of region 1 do in a fault that all its edges share.
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

struct RegionTotals {
  uint64_t dial_count = 0;  // Handshakes, and answers to probes.
  uint64_t handshake_count = 0;
  uint64_t failover_count = 0;
  std::vector<uint64_t> subscription_counts;  // By edge.
};

class SharedFault {
 public:
  SharedFault(size_t edge_count, size_t subscription_count, double duration_s, std::string_view fault,
              double bitrate_mbps = 0.1)
      : edge_count_(edge_count),
        plan_(SmallNetwork{
            .duration_s = duration_s,
            .topology =
                fmt::format("ingests_per_venue = 2, gateways_per_region = 2, edges_per_region = {}", edge_count),
            .feed = fmt::format("bitrate_mbps = {}, gop_ms = 1000", bitrate_mbps),
            .subscription_count = 0,
            .events = fmt::format(R"({{at_s = 1, action = "join", count = {}, regions = [1]}}, {{at_s = 10, {}}})",
                                  subscription_count, fault)}
                  .make_plan()) {}

  RegionTotals run_until(Duration time) {
    simulation_.run_until(time);
    RegionTotals totals;
    for (size_t index = 0; index < edge_count_; ++index) {
      const NodeStatus status = simulation_.get_status(find_node(plan_, fmt::format("edge:1:{}", index)));
      const EndpointCounters& counters = status.endpoint;
      const uint64_t handshake_count =
          counters.completed_handshakes + counters.failed_handshakes + counters.dropped_handshakes;
      totals.handshake_count += handshake_count;
      totals.dial_count += handshake_count + counters.cookie_replies;
      totals.failover_count += status.admission.value_or(AdmissionStatus{}).failover_requests;
      totals.subscription_counts.push_back(status.admission.value_or(AdmissionStatus{}).edges.at(0).subscription_count);
    }
    return totals;
  }
  size_t count_subscriber_links(size_t index) {
    return simulation_.get_status({Host::Kind::kSubscriber, index}).links.size();
  }
  Report finish() { return simulation_.finish(); }

 private:
  size_t edge_count_;
  Plan plan_;
  Simulation simulation_{plan_};
};

TEST(SharedFaultTest, ABlackoutCausesFewDials) {
  constexpr size_t kSubscriptionCount = 200;
  SharedFault fault(20, kSubscriptionCount, 46,
                    R"(action = "cut", target = "path:*", duration_s = 30, gaps_allowed = true)");
  const uint64_t initial_count = fault.run_until(10s).dial_count;
  EXPECT_GE(initial_count, kSubscriptionCount);
  EXPECT_LT(fault.run_until(12s).dial_count - initial_count, 10);
  EXPECT_LT(fault.run_until(40s).dial_count - initial_count, 3 * kSubscriptionCount);
  fault.run_until(45s);
  for (size_t index = 0; index < kSubscriptionCount; ++index) EXPECT_EQ(fault.count_subscriber_links(index), 2);
  expect_pass(fault.finish());
}

TEST(SharedFaultTest, AShortStallOfAllEdgesCausesNoHandshakesAndFewFailovers) {
  SharedFault fault(8, 100, 17, R"(action = "pause", target = "edge:1:*", duration_s = 0.35)");
  const RegionTotals before = fault.run_until(10s);
  // An edge counts an abandoned handshake only after kHalfOpenTimeout (5 s).
  const RegionTotals after = fault.run_until(16s);
  EXPECT_EQ(after.handshake_count, before.handshake_count);
  // Each subscriber may probe its 6 unconnected edges once.
  EXPECT_LE(after.dial_count - before.dial_count, 6 * 100);
  EXPECT_LT(after.failover_count - before.failover_count, 20);
  expect_pass(fault.finish());
}

TEST(SharedFaultTest, SubscribersWithLossyLinesReturnToTheirEdgeAndSearchRarely) {
  constexpr size_t kLossyCount = 8;
  SharedFault fault(8, 4 * kLossyCount, 66,
                    R"(action = "impair", target = "access:25%", duration_s = 50, loss_percent = 50, )"
                    R"(direction = "forward", gaps_allowed = true)",
                    2);
  const RegionTotals before = fault.run_until(10s);
  uint64_t moved_count = 0;
  for (Duration time = 30s; time < 60s; time += 1s) {
    const RegionTotals totals = fault.run_until(time);
    for (size_t index = 0; index < totals.subscription_counts.size(); ++index)
      moved_count += before.subscription_counts[index] == 0 ? totals.subscription_counts[index] : 0;
  }
  EXPECT_LT(moved_count, 30 * kLossyCount / 4);
  EXPECT_EQ(fault.finish()["packets"]["missed"], 0);
}

TEST(SharedFaultTest, SubscribersReturnToTheirEdgeAfterABriefFault) {
  SharedFault fault(8, 32, 40, R"(action = "pause", target = "edge:1:50%", duration_s = 0.45)", 2);
  const RegionTotals before = fault.run_until(10s);
  EXPECT_NE(fault.run_until(14s).subscription_counts, before.subscription_counts);
  EXPECT_EQ(fault.run_until(39s).subscription_counts, before.subscription_counts);
  EXPECT_EQ(fault.finish()["packets"]["missed"], 0);
}

}  // namespace
}  // namespace feedrelay::lab
