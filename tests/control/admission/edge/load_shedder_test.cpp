#include "control/admission/edge/load_shedder.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

constexpr DataRate kBitrate = DataRate::from_mbps(10);
constexpr size_t kCount = 100;

// Subscription i was admitted at i seconds. The edge can serve `capacity_` of them.
class LoadShedderTest : public testing::Test {
 protected:
  LoadShedderTest() {
    shedder_.set_typical_bitrate(kBitrate);
    for (size_t index = 0; index < kCount; ++index) shedder_.add_subscription(make_key(index), 0, kBitrate);
    run_for(3s);
  }

  static LoadShedder::Key make_key(size_t index, int64_t priority = 0) {
    return {{-priority, WallTime{std::chrono::seconds(index)}}, PeerId{index}};
  }
  size_t count_served() const {
    size_t count = 0;
    for (size_t index = 0; index < kCount; ++index) count += shedder_.is_served(make_key(index)) ? 1 : 0;
    return count;
  }
  // Returns the number of state changes.
  size_t run_for(Duration duration) {
    size_t change_count = 0;
    for (const Instant end = now_ + duration; now_ < end; now_ += 100ms) {
      const size_t served_count = count_served();
      for (size_t index = 0; index < served_count; ++index) EXPECT_TRUE(shedder_.is_served(make_key(index)));
      const double demand = static_cast<double>(served_count) / capacity_;
      const WorkerLoad load{.cpu_utilization = std::min(demand, 1.0), .served_fraction = std::min(1 / demand, 1.0)};
      change_count += shedder_.update(now_, load).size();
    }
    return change_count;
  }

  LoadShedder shedder_;
  Instant now_{1h};
  double capacity_ = 200;
};

TEST_F(LoadShedderTest, HighUtilizationAloneShedsNothing) {
  capacity_ = 101;
  EXPECT_EQ(run_for(5s), 0);
  EXPECT_TRUE(shedder_.is_saturated());
}

TEST_F(LoadShedderTest, SuspendsTheNewestAndThenStaysNearTheCapacity) {
  capacity_ = 40;
  run_for(3s);
  EXPECT_GE(count_served(), 35);
  EXPECT_LE(count_served(), 40);
  EXPECT_EQ(run_for(10s), 0);
  EXPECT_TRUE(shedder_.is_saturated());
}

TEST_F(LoadShedderTest, OneCutEndsASevereOverload) {
  capacity_ = 20;
  run_for(100ms);
  EXPECT_GE(count_served(), 17);
  EXPECT_LE(count_served(), 20);
}

TEST_F(LoadShedderTest, ResumesAllWithinASecondOfTheCapacitysReturn) {
  capacity_ = 10;
  run_for(5s);
  capacity_ = 1000;
  run_for(1s);
  EXPECT_EQ(count_served(), kCount);
  EXPECT_FALSE(shedder_.is_saturated());
}

TEST_F(LoadShedderTest, OnlyStreamsAreShedWhileTheirFeedStaysOpen) {
  // The feed is half of the load, so a tenth of that is a fifth of the streams. Another 5% are for catching up.
  shedder_.update(now_, {.cpu_utilization = 1, .served_fraction = 0.902, .feed_cost = kCount});
  EXPECT_EQ(count_served(), 76);
}

TEST_F(LoadShedderTest, AStarvedSubscriptionIsShedWithAllBehindIt) {
  shedder_.update(now_, {.cpu_utilization = 1, .starved_rank = make_key(60).rank});
  EXPECT_EQ(count_served(), 60);
  EXPECT_FALSE(shedder_.is_served(make_key(60)));
}

TEST_F(LoadShedderTest, ALagStopsNewcomersAndMoves) {
  shedder_.update(now_, {.cpu_utilization = 0.5, .has_lag = true});
  EXPECT_EQ(count_served(), kCount);
  EXPECT_EQ(shedder_.get_room_for_moves(), DataRate{});
}

TEST_F(LoadShedderTest, PriorityPrecedesAdmissionTime) {
  capacity_ = 50;
  run_for(3s);
  EXPECT_TRUE(shedder_.can_displace(make_key(500, 1).rank));
  EXPECT_TRUE(shedder_.can_displace(make_key(10).rank));
  EXPECT_FALSE(shedder_.can_displace(make_key(60).rank));
  const size_t served_count = count_served();
  for (size_t index = 490; index <= 500; ++index) shedder_.add_subscription(make_key(index, 1), 0, kBitrate);
  shedder_.add_subscription(make_key(501), 0, kBitrate);
  run_for(100ms);
  EXPECT_LE(count_served(), served_count - 10);
  EXPECT_TRUE(shedder_.is_served(make_key(500, 1)));
  EXPECT_FALSE(shedder_.is_served(make_key(501)));
}

TEST_F(LoadShedderTest, ANearlyFullSharedHostStopsNewcomersButNoMoves) {
  const auto update = [&](double host_utilization) {
    EXPECT_TRUE(shedder_.update(now_ += 100ms, {.cpu_utilization = 0.5, .host_utilization = host_utilization}).empty());
  };
  update(0.8);
  EXPECT_GT(shedder_.get_room(), kBitrate);
  EXPECT_LT(shedder_.get_room(), kBitrate * 10);
  update(0.87);
  EXPECT_TRUE(shedder_.is_saturated());
  EXPECT_EQ(shedder_.get_bottleneck(), Denial::kCpuSaturated);
  EXPECT_GT(shedder_.get_room_for_moves(), kBitrate * 50);
}

TEST_F(LoadShedderTest, ADipInTheLoadOfAFullHostAdmitsFewNewcomers) {
  size_t count = kCount;
  const auto run_with_newcomers = [&](Duration duration, double host_utilization) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 100ms) {
      shedder_.update(now_, {.cpu_utilization = 0.1, .host_utilization = host_utilization});
      while (shedder_.get_room() >= kBitrate) shedder_.add_subscription(make_key(count++), 0, kBitrate);
    }
  };
  run_with_newcomers(20s, 0.86);
  EXPECT_EQ(count, kCount);
  run_with_newcomers(2s, 0.7);
  EXPECT_GT(count, kCount);
  EXPECT_LT(count, kCount * 115 / 100);
}

TEST_F(LoadShedderTest, ABriefLoadOfTheHostLeavesNoLimit) {
  for (int index = 0; index < 30; ++index)
    shedder_.update(now_ += 100ms, {.cpu_utilization = 0.1, .host_utilization = 1});
  shedder_.update(now_ += 100ms, {.cpu_utilization = 0.1, .host_utilization = 0.4});
  EXPECT_GT(shedder_.get_room(), kBitrate * kCount);
}

}  // namespace
}  // namespace feedrelay
