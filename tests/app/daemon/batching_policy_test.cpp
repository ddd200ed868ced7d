#include "app/daemon/batching_policy.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

constexpr WorkerConditions kBusyGateway{.role = Role::kGateway, .delay = 2500ms, .received_per_second = 100'000};

TEST(BatchingPolicy, AShortDelayShortensTheInterval) {
  WorkerConditions worker = kBusyGateway;
  EXPECT_EQ(choose_batching_policy(worker).interval, 4ms);
  worker.delay = 160ms;
  EXPECT_EQ(choose_batching_policy(worker).interval, 500us);
}

TEST(BatchingPolicy, ASmallSocketBufferShortensTheInterval) {
  WorkerConditions worker = kBusyGateway;
  worker.receive_buffer_bytes = 212'992;
  EXPECT_EQ(choose_batching_policy(worker).interval, 1ms);
}

TEST(BatchingPolicy, AnEdgeOnASharedHostPacesWithExactTimers) {
  const BatchingPolicy policy = choose_batching_policy({.role = Role::kEdge, .delay = 2500ms, .waits_for_cores = true});
  EXPECT_EQ(policy.timer_slack, 20ms);
  EXPECT_EQ(policy.pacing_timer_slack, 0ms);
}

}  // namespace
}  // namespace feedrelay
