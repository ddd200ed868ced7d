#include "lab/run/host_resources.h"

#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "lab/run/address_block.h"
#include "tests/support/test_plan.h"

namespace feedrelay::lab {
namespace {

using testing::HasSubstr;

Plan load_plan(const std::string& name) { return make_plan(load_scenario("scenarios/" + name + ".toml").value()); }

TEST(HostResourcesTest, GivesEdgesWorkersForTheirLoadWithinTheCores) {
  EXPECT_EQ(choose_sizing(load_plan("thousand-nodes"), {}, 32).edge_worker_count, 1);
  EXPECT_GT(choose_sizing(load_plan("edge-density"), {}, 32).edge_worker_count, 1);
  const Sizing small = choose_sizing(load_plan("edge-density"), {}, 2);
  EXPECT_EQ(small.edge_worker_count, 1);
  EXPECT_EQ(small.load_thread_count, 1);
  EXPECT_EQ(small.emulator_thread_count, 1);
}

TEST(HostResourcesTest, TheEmulatorGrowsWithTheGatewayMesh) {
  EXPECT_EQ(choose_sizing(load_plan("weak-subscribers"), {}, 32).emulator_thread_count, 4);
  EXPECT_EQ(choose_sizing(load_plan("weak-subscribers"), {}, 14).emulator_thread_count, 2);
}

TEST(HostResourcesTest, RefusesAScenarioThatExceedsTheMemoryOrTheDisk) {
  Plan plan = make_test_plan();
  EXPECT_TRUE(check_free_space(plan, testing::TempDir()));
  // The file system of /proc has no free space.
  EXPECT_THAT(check_free_space(plan, "/proc").error().message, HasSubstr("GB of disk"));
  plan.scenario.delay = 10'000h;
  EXPECT_THAT(check_free_space(plan, testing::TempDir()).error().message, HasSubstr("GB of memory"));
}

TEST(HostResourcesTest, RefusesMoreDescriptorsThanTheHardLimit) {
  EXPECT_THAT(reserve_descriptors(size_t{1} << 40).error().message, HasSubstr("ulimit -Hn"));
}

TEST(AddressBlockTest, ConcurrentBlocksHaveDifferentAddresses) {
  std::vector<AddressBlock> blocks;
  std::set<std::array<uint8_t, 16>> addresses;
  // Enough that two random choices almost certainly collide.
  while (blocks.size() < 60)
    addresses.insert(blocks.emplace_back(AddressBlock::claim().value()).get_node_address(0, 0).ip);
  EXPECT_EQ(addresses.size(), blocks.size());
}

TEST(HostResourcesTest, GivesTheNodesCoresThatTheLabNoLongerUses) {
  std::jthread([] {
    const CoreAssignment shared = assign_cores(std::nullopt).value();
    EXPECT_EQ(shared.node_count, shared.total_count);
    EXPECT_FALSE(assign_cores(shared.total_count));
    if (shared.total_count < 2) GTEST_SKIP() << "the test needs two cores";
    CoreAssignment separate = assign_cores(1).value();
    cpu_set_t lab_cores{};
    ASSERT_EQ(sched_getaffinity(0, sizeof lab_cores, &lab_cores), 0);
    EXPECT_EQ(CPU_COUNT(&separate.node_cores), 1);
    CPU_XOR(&separate.node_cores, &separate.node_cores, &lab_cores);
    EXPECT_TRUE(CPU_EQUAL(&separate.node_cores, &shared.node_cores));
  }).join();
}

}  // namespace
}  // namespace feedrelay::lab
