#include "lab/simulate/random_scenario.h"

#include <filesystem>

#include "tests/lab_simulate/test_simulation.h"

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
TEST(RandomScenarioTest, PassesEveryRegression) {
  size_t file_count = 0;
  for (const auto& file : std::filesystem::directory_iterator("tests/lab_simulate/regressions")) {
    const Result<Scenario> scenario = load_scenario(file.path());
    ASSERT_TRUE(scenario) << scenario.error().message;
    expect_pass(Simulation(make_plan(*scenario)).finish());
    ++file_count;
  }
  EXPECT_GT(file_count, 0);
}

}  // namespace
}  // namespace feedrelay::lab
