// What the subscribers of region 1 do in a fault that all its edges share.
#include "tests/lab_simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

class SharedFault {
 public:
  SharedFault(size_t edge_count, size_t subscription_count, double duration_s, std::string_view fault)
      : edge_count_(edge_count),
        plan_(SmallNetwork{
            .duration_s = duration_s,
            .topology =
                fmt::format("ingests_per_venue = 2, gateways_per_region = 2, edges_per_region = {}", edge_count),
            .feed = "bitrate_mbps = 0.1, gop_ms = 1000",
            .subscription_count = 0,
            .events = fmt::format(R"({{at_s = 1, action = "join", count = {}, regions = [1]}}, {{at_s = 10, {}}})",
                                  subscription_count, fault)}
                  .make_plan()) {}

  // The handshakes and the answers to probes of all edges.
  uint64_t count_dials_until(Duration time) {
    simulation_.run_until(time);
    uint64_t count = 0;
    for (size_t index = 0; index < edge_count_; ++index) {
      const NodeStatus status = simulation_.get_status(find_node(plan_, fmt::format("edge:1:{}", index)));
      const EndpointCounters& counters = status.endpoint;
      count += counters.completed_handshakes + counters.failed_handshakes + counters.dropped_handshakes +
               counters.cookie_replies;
    }
    return count;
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
  const uint64_t initial_count = fault.count_dials_until(10s);
  EXPECT_GE(initial_count, kSubscriptionCount);
  EXPECT_LT(fault.count_dials_until(12s) - initial_count, 10);
  EXPECT_LT(fault.count_dials_until(40s) - initial_count, 3 * kSubscriptionCount);
  fault.count_dials_until(45s);
  for (size_t index = 0; index < kSubscriptionCount; ++index) EXPECT_EQ(fault.count_subscriber_links(index), 2);
  expect_pass(fault.finish());
}

}  // namespace
}  // namespace feedrelay::lab
