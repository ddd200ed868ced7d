#include "app/daemon/batching_policy.h"

#include <gtest/gtest.h>

#include "transport/link/timing.h"

namespace feedrelay {
namespace {

constexpr WorkerConditions kBusyGateway{.role = Role::kGateway, .delay = 2500ms, .received_per_second = 100'000};
constexpr WorkerConditions kEdgeOnSharedHost{.role = Role::kEdge, .delay = 2500ms, .competes_for_cores = true};

TEST(BatchingPolicy, AShortDelayShortensTheInterval) {
  WorkerConditions worker = kBusyGateway;
  EXPECT_EQ(choose_batching_policy(worker).interval, 4ms);
  worker.delay = 160ms;
  EXPECT_EQ(choose_batching_policy(worker).interval, 500us);
}

TEST(BatchingPolicy, SpareSlackLengthensTheIntervalExceptAtAnEdgeOrWithAShortDelay) {
  WorkerConditions worker = kBusyGateway;
  worker.has_spare_slack = true;
  worker.delay = 10s;
  EXPECT_EQ(choose_batching_policy(worker).interval, 8ms);
  worker.role = Role::kEdge;
  EXPECT_EQ(choose_batching_policy(worker).interval, 4ms);
  worker.role = Role::kIngest;
  worker.received_per_second = 10'000;
  EXPECT_EQ(choose_batching_policy(worker).interval, 16ms);
  EXPECT_EQ(choose_batching_policy(worker).pacing_timer_slack, 1ms);
  worker.delay = 1500ms;
  EXPECT_EQ(choose_batching_policy(worker).interval, 1ms);
}

TEST(SlackMonitor, LagRepairsOrLoadEndTheSpareSlackForOneDelay) {
  SlackMonitor monitor;
  Instant now{1h};
  NodeStatus status{.feeds = {{.has_signal = true}, {.name = "off the air"}}};
  const auto add_sample = [&](Duration margin = 1800ms, uint64_t repair_count = 50, double busy_fraction = 0.5) {
    status.feeds.front().margin = margin;
    status.sent.fresh_packets += 1000;
    status.sent.repair_packets += repair_count;
    return monitor.add_sample(now += 1s, 2s, status, busy_fraction);
  };
  const auto expect_recovery = [&] {
    EXPECT_FALSE(add_sample());
    EXPECT_FALSE(add_sample());
    EXPECT_TRUE(add_sample());
  };
  expect_recovery();
  EXPECT_FALSE(add_sample(1200ms));
  expect_recovery();
  EXPECT_FALSE(add_sample(1800ms, 200));
  expect_recovery();
  EXPECT_FALSE(add_sample(1800ms, 50, 0.9));
  expect_recovery();
}

TEST(BatchingPolicy, ASmallSocketBufferShortensTheInterval) {
  WorkerConditions worker = kBusyGateway;
  worker.receive_buffer_bytes = 212'992;
  EXPECT_EQ(choose_batching_policy(worker).interval, 1ms);
}

TEST(BatchingPolicy, AnEdgeOnASharedHostPacesWithExactTimers) {
  const BatchingPolicy policy = choose_batching_policy(kEdgeOnSharedHost);
  EXPECT_EQ(policy.interval, get_edge_tick_period(2500ms) / 2);
  EXPECT_EQ(policy.timer_slack, policy.interval);
  EXPECT_TRUE(policy.has_exact_ticks);
  EXPECT_EQ(policy.pacing_timer_slack, 0ms);
}

TEST(BatchingPolicy, SrtCallersOrASmallSocketBufferShortenTheIntervalOnASharedHost) {
  WorkerConditions worker = kEdgeOnSharedHost;
  worker.serves_srt = true;
  EXPECT_EQ(choose_batching_policy(worker).interval, 10ms);
  worker.serves_srt = false;
  worker.received_per_second = 1900;
  worker.receive_buffer_bytes = 212'992;
  EXPECT_NEAR(to_milliseconds(choose_batching_policy(worker).interval), 10, 0.5);
}

}  // namespace
}  // namespace feedrelay
