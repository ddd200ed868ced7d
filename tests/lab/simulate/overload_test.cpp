#include <gtest/gtest-spi.h>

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

uint64_t count_misses_of_existing_subscribers(const char* path) {
  const Report report = Simulation(make_plan(load_scenario(path).value())).finish();
  const Report& existing = report["initial_subscriptions"];
  EXPECT_GT(existing["owed"].get<uint64_t>(), 100'000);
  return existing["owed"].get<uint64_t>() - existing["on_time"].get<uint64_t>();
}

TEST(OverloadTest, SurgeOf12SecondsOnAnOverstatedUplinkSparesExistingSubscribers) {
  EXPECT_EQ(count_misses_of_existing_subscribers("scenarios/small/optimistic-uplink.toml"), 0);
}

// The edges stay at their floor, and go on probing their uplinks, whose loss takes the remaining repairs.
TEST(OverloadTest, SurgeOf2SecondsOnAnOverstatedUplinkSparesExistingSubscribers) {
  const uint64_t missed_count =
      count_misses_of_existing_subscribers("tests/lab/simulate/expected_failures/optimistic-uplink-fast-surge.toml");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(missed_count, 0), "missed_count");
  EXPECT_LE(missed_count, 1);
}

}  // namespace
}  // namespace feedrelay::lab
