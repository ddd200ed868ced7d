#include "transport/link/path.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

class PathTest : public testing::Test {
 protected:
  // One progress interval, whose report arrives at once.
  void exchange_messages(DataRate demand, size_t packet_count, size_t lost_count, Duration queue_delay = {}) {
    now_ += 100ms;
    path.record_media(now_, packet_count, packet_count * 1000);
    LinkProgress progress;
    path.stamp_progress(now_, progress);
    report_.send_time = now_;
    report_.echo = Echo{now_, now_ + queue_delay};
    report_.counts.sent_count = progress.sent_count;
    report_.counts.received_count += packet_count - lost_count + 1;
    report_.counts.received_bytes += (packet_count - lost_count) * 1000;
    const LinkLoad load{.demand = demand, .slack = 2s, .interval = 100ms, .margin = 2s};
    path.receive_report(now_, report_, load);
    path.update_state(now_, load, std::nullopt);
  }

  Path path;

 private:
  Instant now_{1h};
  LinkReport report_;
};

TEST_F(PathTest, AStandbyLinkHasCapacityAfterHeavyLoss) {
  constexpr DataRate kDemand = DataRate::from_mbps(20);
  for (int index = 0; index < 20; ++index) exchange_messages(kDemand, 250, 125);
  ASSERT_LT(path.get_capacity(), kDemand);
  for (int index = 0; index < 20; ++index) exchange_messages({}, 0, 0);
  EXPECT_GT(path.get_capacity(), kDemand * 2);
}

TEST_F(PathTest, AStallOfAnIdlePeerDoesNotLimitTheNextPull) {
  constexpr DataRate kDemand = DataRate::from_mbps(20);
  exchange_messages({}, 0, 0);
  for (const Duration wait : {1500ms, 1000ms, 500ms}) exchange_messages({}, 0, 0, wait);
  ASSERT_LT(path.get_capacity(), kDemand);
  exchange_messages(kDemand, 0, 0);
  EXPECT_GT(path.get_capacity(), kDemand * 2);
}

TEST_F(PathTest, AQueueThatLastsLimitsTheNextPull) {
  constexpr DataRate kDemand = DataRate::from_mbps(20);
  exchange_messages({}, 0, 0);
  for (int index = 0; index < 3; ++index) exchange_messages({}, 0, 0, 200ms);
  exchange_messages(kDemand, 0, 0, 200ms);
  EXPECT_LT(path.get_capacity(), kDemand);
}

}  // namespace
}  // namespace feedrelay
