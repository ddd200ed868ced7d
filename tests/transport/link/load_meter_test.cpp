#include "transport/link/load_meter.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

using Backlog = LoadMeter::Backlog;
constexpr DataRate kDemand = DataRate::from_mbps(1000);
constexpr Duration kTickPeriod = 86ms;

class LoadMeterTest : public testing::Test {
 protected:
  LoadMeterTest() { run_for(200ms, Backlog::kNone, 1); }

  // Polls every millisecond, and sends `fraction` of the demand. The rest costs slack.
  void run_for(Duration duration, Backlog backlog, double fraction) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 1ms) {
      sample_.fresh_bytes += kDemand.get_bytes(1ms) * fraction;
      sample_.sent_bytes += kDemand.get_bytes(1ms) * (fraction + repair_fraction_);
      sample_.received_bytes += sample_.input_rate.get_bytes(1ms) * input_fraction_;
      *sample_.slack -= scale_duration(1ms, 1 - fraction);
      sample_.input_wait += scale_duration(1ms, 1 - input_fraction_);
      meter_.record_poll(now_, backlog, kTickPeriod);
      if (now_.time_since_epoch() % 100ms == 0s) meter_.record_sample(now_, sample_);
    }
  }

  LoadMeter meter_;
  Instant now_{1h};
  LoadMeter::Sample sample_{.output_rate = kDemand, .slack = 1800ms, .max_lag = 4 * kTickPeriod};
  double input_fraction_ = 1;
  double repair_fraction_ = 0;  // Of the demand, in addition to the fresh packets.
};

TEST_F(LoadMeterTest, MeasuresTheServedFractionAfter300Milliseconds) {
  run_for(300ms, Backlog::kCpu, 0);
  EXPECT_TRUE(meter_.is_late());
  EXPECT_GE(meter_.get_served_fraction(), 1);
  run_for(101ms, Backlog::kCpu, 0);
  EXPECT_NEAR(meter_.get_served_fraction(), 0, 0.01);
  *sample_.slack += 2s;
  run_for(4s, Backlog::kCpu, 0.6);
  EXPECT_NEAR(meter_.get_served_fraction(), 0.6, 0.01);
  EXPECT_FALSE(meter_.is_uplink_limited());
  run_for(1ms, Backlog::kNone, 1);
  EXPECT_GE(meter_.get_served_fraction(), 1);
}

TEST_F(LoadMeterTest, ShortageIsNoOverloadUntilItHasCostTheMaximumLag) {
  run_for(3s, Backlog::kCpu, 0.9);
  EXPECT_TRUE(meter_.is_late());
  EXPECT_GE(meter_.get_served_fraction(), 1);
  run_for(600ms, Backlog::kCpu, 0.9);
  EXPECT_NEAR(meter_.get_served_fraction(), 0.9, 0.01);
}

TEST_F(LoadMeterTest, ReachesTheFloorOnlyWhenTheSlackIsSpent) {
  run_for(8900ms, Backlog::kUplink, 0.8);
  EXPECT_TRUE(meter_.is_uplink_limited());
  EXPECT_FALSE(meter_.is_at_floor());
  run_for(201ms, Backlog::kUplink, 0.8);
  EXPECT_TRUE(meter_.is_at_floor());
}

TEST_F(LoadMeterTest, InputThatWaitsCountsAgainstTheSlack) {
  input_fraction_ = 0.5;
  run_for(1700ms, Backlog::kCpu, 0.5);
  EXPECT_FALSE(meter_.is_at_floor());
  run_for(300ms, Backlog::kCpu, 0.5);
  EXPECT_GT(*sample_.slack, 700ms);
  EXPECT_TRUE(meter_.is_at_floor());
}

TEST_F(LoadMeterTest, InputThatIsHeldUpstreamDoesNotAdvanceTheFloor) {
  sample_.is_input_held_upstream = true;
  input_fraction_ = 0.5;
  run_for(3400ms, Backlog::kCpu, 0.5);
  EXPECT_FALSE(meter_.is_at_floor());
  run_for(301ms, Backlog::kCpu, 0.5);
  EXPECT_TRUE(meter_.is_at_floor());
}

TEST_F(LoadMeterTest, NeitherAStallNorItsCatchUpIsAnOverload) {
  run_for(10ms, Backlog::kCpu, 1);
  now_ += 2s;
  *sample_.slack -= 2s;
  sample_.input_wait = 2s;
  input_fraction_ = 2;
  for (int step = 0; step < 20; ++step) {
    run_for(100ms, Backlog::kCpu, 1.1);
    EXPECT_GE(meter_.get_served_fraction(), 1);
  }
}

TEST_F(LoadMeterTest, AStallDoesNotLowerTheCapacityOfAFullUplink) {
  run_for(1s, Backlog::kUplink, 1);
  now_ += 3s;
  *sample_.slack -= 3s;
  sample_.input_wait = 3s;
  input_fraction_ = 2;
  for (int step = 0; step < 30; ++step) {
    run_for(100ms, Backlog::kUplink, 1.1);
    EXPECT_GE(meter_.get_served_fraction(), 1);
  }
}

TEST_F(LoadMeterTest, AnUpstreamsLagIsNoOverload) {
  run_for(5s, Backlog::kNone, 0.5);
  EXPECT_GE(meter_.get_served_fraction(), 1);
  EXPECT_FALSE(meter_.is_at_floor());
}

TEST_F(LoadMeterTest, RepairsOfAnOutageAreNoLag) {
  repair_fraction_ = 1.5;
  run_for(1s, Backlog::kCpu, 0);
  EXPECT_LT(meter_.get_lag(), kTickPeriod);
}

TEST_F(LoadMeterTest, ReceivedFeedsArePartOfTheCapacity) {
  sample_.input_rate = kDemand * 0.25;
  sample_.feed_cost = 4;
  run_for(2s, Backlog::kCpu, 0.5);
  EXPECT_NEAR(meter_.get_served_fraction(), 0.75, 0.01);
}

TEST_F(LoadMeterTest, InputFromAStallIsAnOverloadOnlyIfItLastsAndDoesNotShrink) {
  now_ += 1s;
  sample_.input_wait = 1s;
  run_for(1900ms, Backlog::kCpu, 0.5);
  EXPECT_GE(meter_.get_served_fraction(), 1);
  run_for(200ms, Backlog::kCpu, 0.5);
  EXPECT_LT(meter_.get_served_fraction(), 1);
  input_fraction_ = 1.5;
  run_for(300ms, Backlog::kCpu, 0.5);
  EXPECT_GE(meter_.get_served_fraction(), 1);
}

}  // namespace
}  // namespace feedrelay
