#include "roles/subscriber/host_budget.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

namespace feedrelay {
namespace {

constexpr size_t kFeedCount = 8;

class HostBudgetTest : public testing::Test {
 protected:
  struct Measurement {
    size_t min_count = kFeedCount;
    size_t costly_stall_count = 0;
  };

  // Every 100 ms, all threads stall for `get_stall(count)` if `count` feeds are received.
  Measurement run_for(Duration duration, const std::function<Duration(size_t count)>& get_stall) {
    Measurement measurement;
    for (const Instant end = now_ + duration; now_ < end; now_ += 100ms) {
      const Duration stall = get_stall(feed_count);
      for (size_t index = 0; index < feed_count && stall >= HostBudget::kMinStallDuration; ++index)
        budget_.add_stall(now_ + index * 10us, stall, feed_count, cpu_utilization);
      feed_count = std::min(budget_.update_limit(now_ + 1ms, kFeedCount), kFeedCount);
      measurement.min_count = std::min(measurement.min_count, feed_count);
      measurement.costly_stall_count += stall > 20ms ? 1 : 0;
    }
    return measurement;
  }

  size_t feed_count = kFeedCount;
  double cpu_utilization = 1;

 private:
  Instant now_{1h};
  HostBudget budget_;
};

// A quota with a period of 100 ms, which suffices for four feeds and a half.
Duration get_quota_stall(size_t count) { return scale_duration(100ms, 1 - 4.5 / static_cast<double>(count)); }

TEST_F(HostBudgetTest, AQuotaKeepsTheFeedsThatFitOnTime) {
  run_for(2s, get_quota_stall);
  const Measurement measurement = run_for(20s, get_quota_stall);
  EXPECT_EQ(measurement.costly_stall_count, 0);
  EXPECT_GE(measurement.min_count, 3);
}

TEST_F(HostBudgetTest, AllFeedsReturnSoonAfterTheShortage) {
  run_for(5s, get_quota_stall);
  ASSERT_LT(feed_count, kFeedCount);
  run_for(1400ms, [](size_t) { return 0ms; });
  EXPECT_EQ(feed_count, kFeedCount);
}

TEST_F(HostBudgetTest, RareStallsLimitNothingHoweverLongTheyAre) {
  size_t period_index = 0;
  EXPECT_EQ(run_for(30s, [&](size_t) { return ++period_index % 5 == 0 ? 450ms : 0ms; }).min_count, kFeedCount);
}

TEST_F(HostBudgetTest, StallsThatCostNoPacketLimitNothing) {
  EXPECT_EQ(run_for(30s, [](size_t) { return 15ms; }).min_count, kFeedCount);
}

TEST_F(HostBudgetTest, StallsThatNoSuspensionEndsStopLimiting) {
  const auto get_stall = [](size_t) { return 30ms; };
  run_for(4s, get_stall);
  EXPECT_EQ(run_for(60s, get_stall).min_count, kFeedCount);
}

TEST_F(HostBudgetTest, StallsOfAHostWithIdleCpuTimeLimitNothing) {
  cpu_utilization = 0.3;
  size_t period_index = 0;
  EXPECT_EQ(run_for(30s, [&](size_t) { return 25ms + ++period_index % 7 * 10ms; }).min_count, kFeedCount);
}

}  // namespace
}  // namespace feedrelay
