#include "lab/simulate/random_scenario.h"

#include <filesystem>

#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

// The generator and the checker's excuses decide path health independently of each other.
TEST(RandomScenarioTest, LeavesEverySubscriptionAHealthyPath) {
  size_t fault_count = 0;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    Plan plan = make_test_plan(generate_scenario(seed).get_text());
    std::erase_if(plan.events, [](const PlannedEvent& event) { return event.gaps_allowed; });
    for (PlannedEvent& event : plan.events) {
      event.gaps_allowed = event.stops_process() || event.duration > plan.scenario.delay / 5;
      fault_count += event.gaps_allowed;
    }
    for (const PlannedSubscription& subscription : plan.subscriptions) {
      ASSERT_TRUE(find_network_excuses(plan, subscription.feed, subscription.region).empty()) << "seed " << seed;
    }
  }
  EXPECT_GT(fault_count, 4000);
}

class RandomSeedTest : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSeedTest, testing::Range<uint64_t>(0, 40));

TEST_P(RandomSeedTest, KeepsEveryPromise) {
  expect_pass(Simulation(make_test_plan(generate_scenario(GetParam()).get_text())).finish());
}

// Reduced random scenarios that once failed. They are files, because a seed's scenario changes with the generator.
// The files are divided among this many tests, which run in parallel.
constexpr size_t kRegressionShardCount = 16;

class RegressionTest : public testing::TestWithParam<size_t> {};

TEST_P(RegressionTest, KeepsEveryPromise) {
  std::vector<std::filesystem::path> paths(std::filesystem::directory_iterator("tests/lab/simulate/regressions"), {});
  std::sort(paths.begin(), paths.end());
  ASSERT_GT(paths.size(), GetParam());
  for (size_t index = GetParam(); index < paths.size(); index += kRegressionShardCount) {
    const Result<Scenario> scenario = load_scenario(paths[index]);
    ASSERT_TRUE(scenario) << scenario.error().message;
    expect_pass(Simulation(make_plan(*scenario)).finish());
  }
}

INSTANTIATE_TEST_SUITE_P(Shards, RegressionTest, testing::Range<size_t>(0, kRegressionShardCount));

}  // namespace
}  // namespace feedrelay::lab
