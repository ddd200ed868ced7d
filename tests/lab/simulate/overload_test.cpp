#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

// The edges can send a fifth of their uplink_mbps, and the surge asks for twice that.
TEST(OverloadTest, SurgeOnAnOverstatedUplinkSparesExistingSubscribers) {
  const Report report =
      SmallNetwork{.duration_s = 20,
                   .topology =
                       "ingests_per_venue = 1, gateways_per_region = 1, edges_per_region = 2, "
                       "edge_uplink_mbps = 200",
                   .subscription_count = 40,
                   .events = R"({at_s = 0, action = "impair", target = "edge:*:*", host_rate_mbps = 40},)"
                             R"({at_s = 5, action = "join", count = 120, over_s = 10})"}
          .simulate();
  const Report& existing = report["initial_subscriptions"];
  EXPECT_GT(existing["owed"].get<uint64_t>(), 100'000);
  EXPECT_EQ(existing["on_time"], existing["owed"]);
  EXPECT_GT(report["subscriptions"]["queued"].get<uint64_t>(), 30);
}

TEST(OverloadTest, SurgeOf2Or12SecondsOnAnOverstatedUplinkSparesExistingSubscribers) {
  for (const char* path : {"scenarios/small/optimistic-uplink.toml",
                           "tests/lab/simulate/expected_failures/optimistic-uplink-fast-surge.toml"}) {
    const Result<Scenario> scenario = load_scenario(path);
    ASSERT_TRUE(scenario) << scenario.error().message;
    const Report report = Simulation(make_plan(*scenario)).finish();
    const Report& existing = report["initial_subscriptions"];
    EXPECT_GT(existing["owed"].get<uint64_t>(), 100'000) << path;
    EXPECT_EQ(existing["on_time"], existing["owed"]) << path;
  }
}

}  // namespace
}  // namespace feedrelay::lab
