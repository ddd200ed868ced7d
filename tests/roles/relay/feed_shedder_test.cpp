#include "roles/relay/feed_shedder.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

class FeedShedderTest : public testing::Test {
 protected:
  void add_feed(const std::string& name, int64_t priority, Duration admission_time, uint32_t subscription_count) {
    FeedLoad& feed = feeds_.emplace_back(FeedLoad{name, DataRate::from_mbps(10), {}});
    feed.demand = {.audience = {{-priority, WallTime{admission_time}}, subscription_count}, .stream_count = 1};
  }
  void run_for(Duration duration, const WorkerLoad& load) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 100ms) {
      if (shedder_.needs_update(load)) shedder_.update(now_, load, feeds_);
    }
  }
  std::string list_shed_feeds() const {
    std::string names;
    for (const FeedLoad& feed : feeds_) {
      if (shedder_.get_states().contains(feed.name)) names += feed.name;
    }
    return names;
  }

  FeedShedder shedder_;
  std::vector<FeedLoad> feeds_;
  Instant now_{1h};
};

TEST_F(FeedShedderTest, ShedsByPriorityAdmissionSecondAndSubscriptionCount) {
  add_feed("a", 0, 0s, 0);
  add_feed("b", 0, 9s, 100);
  add_feed("c", 0, 5100ms, 2);
  add_feed("d", 0, 5900ms, 3);
  add_feed("e", 1, 20s, 1);
  for (const char* expected : {"a", "ab", "abc", "abcd"}) {
    run_for(100ms, {.cpu_utilization = 1, .served_fraction = 0.99});
    EXPECT_EQ(list_shed_feeds(), expected);
    now_ += 1s;
  }
}

TEST_F(FeedShedderTest, SuspendsOnlyAtTheFloorAndResumesWithTheCapacity) {
  add_feed("a", 0, 1s, 1);
  add_feed("b", 0, 2s, 1);
  run_for(100ms, {.cpu_utilization = 1, .served_fraction = 0.8});
  run_for(2s, {.cpu_utilization = 1});
  EXPECT_EQ(shedder_.get_states()["b"].shortage, Shortage::kCpu);
  EXPECT_FALSE(shedder_.get_states()["b"].is_suspended);
  run_for(100ms, {.cpu_utilization = 1, .is_at_floor = true});
  run_for(2s, {.cpu_utilization = 0.65});
  EXPECT_TRUE(shedder_.get_states()["b"].is_suspended);
  EXPECT_EQ(list_shed_feeds(), "b");
  run_for(1s, {.cpu_utilization = 0.2});
  EXPECT_FALSE(shedder_.get_states()["b"].is_suspended);
  EXPECT_EQ(list_shed_feeds(), "");
}

TEST_F(FeedShedderTest, AFeedThatIsOffTheAirLeavesItsShareUntilItReturns) {
  add_feed("a", 0, 1s, 1);
  add_feed("b", 0, 2s, 1);
  add_feed("c", 0, 3s, 1);
  run_for(100ms, {.cpu_utilization = 1, .served_fraction = 0.5});
  feeds_.front().is_off_air = true;
  run_for(1s, {.cpu_utilization = 1, .has_lag = true});
  EXPECT_EQ(list_shed_feeds(), "bc");
  run_for(100ms, {.cpu_utilization = 1});
  EXPECT_EQ(list_shed_feeds(), "c");
  feeds_.front().is_off_air = false;
  run_for(100ms, {.cpu_utilization = 1});
  EXPECT_EQ(list_shed_feeds(), "bc");
}

TEST_F(FeedShedderTest, OnlyABetterRankDisplacesAServedFeed) {
  add_feed("a", 0, 1s, 5);
  add_feed("b", 0, 1s, 4);
  run_for(100ms, {.cpu_utilization = 1, .served_fraction = 0.8});
  feeds_.back().demand.audience.subscription_count = 50;
  run_for(1s, {.cpu_utilization = 1});
  EXPECT_EQ(list_shed_feeds(), "b");
  feeds_.back().demand.audience.best_rank.negated_priority = -1;
  run_for(100ms, {.cpu_utilization = 1});
  EXPECT_EQ(list_shed_feeds(), "a");
}

}  // namespace
}  // namespace feedrelay
