// Relays with more feeds than one input shard takes.
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

// Receiving all feeds takes 1.3 cores of a gateway, and more of an edge.
TEST(InputShardTest, RelaysReceiveMoreThanOneCoreCanThroughAGatewayCrash) {
  const Report report = Simulation(make_test_plan(R"(
name = "test"
duration_s = 9
feeds = {count = 180, bitrate_mbps = 0.135, gop_ms = 1000, keyframe_ratio = 4}
access_links = {rtt_ms = [5, 40], loss_percent = 1}
subscribers = {rights_holders = 10, subscriptions = 400}
events = [{at_s = 5, action = "kill", target = "gateway:0:0"}]
expect = {min_admitted_percent = 100}
[topology]
venues = 8
ingests_per_venue = 1
regions = 1
gateways_per_region = 2
edges_per_region = 2
relay_workers = 5
media_cost_factor = 200
)"))
                            .finish();
  EXPECT_TRUE(report["passed"].get<bool>()) << report["failures"];
}

// The gateways' coverage of a feed, and the shares of a narrow path, have to cross from one shard to another.
TEST(InputShardTest, StandbysTakeOverAndShardsShareANarrowPath) {
  const Report report = Simulation(make_test_plan(R"(
name = "test"
duration_s = 10
topology = {venues = 1, ingests_per_venue = 2, regions = 2, gateways_per_region = 2, edges_per_region = 1, relay_workers = 3}
feeds = {count = 66, bitrate_mbps = 0.4, publishers_per_feed = 2}
paths = [{rtt_ms = 150, loss_percent = 1, rate_mbps = 45, queue_ms = 50}]
subscribers = {rights_holders = 2, subscriptions = 200}
events = [{at_s = 4, action = "kill", target = "publisher:*:0"}, {at_s = 7, action = "kill", target = "gateway:1:0"}]
expect = {min_admitted_percent = 100}
)"))
                            .finish();
  EXPECT_TRUE(report["passed"].get<bool>()) << report["failures"];
}

}  // namespace
}  // namespace feedrelay::lab
