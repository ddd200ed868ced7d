// A stall that a healthy path may have keeps no relay away from its upstream, and a failure still does.
#include <gtest/gtest.h>

#include "tests/support/test_link.h"
#include "transport/link/timing.h"

namespace feedrelay {
namespace {

constexpr Duration kDelay = 2500ms;
constexpr Duration kTimeout = get_failure_timeout(kDelay);
constexpr Duration kStall = kDelay * 3 / 20;

class UpstreamStallTest : public testing::Test, protected TestRelay {
 protected:
  UpstreamStallTest() {
    feed.set_parameters({kDelay, DataRate::from_mbps(2)});
    upstream.set_timing(kDelay, 1s);
    upstream.tolerate_stalls();
    upstream.attach(now, &upstream_connection);
    receive_for(kDelay);
  }

  void receive_for(Duration duration, LinkCondition condition = LinkCondition::kGood) {
    for (const Instant end_time = now + duration; now < end_time;) {
      run_for(20ms);
      LinkProgress progress = make_progress();
      progress.condition = condition;
      receive_progress(progress);
    }
  }
  // `margin` is that of the feed's oldest missing packet.
  void set_stall_timeout(Duration margin) {
    feed.demand.first_slot = now + margin;
    upstream.set_stall_timeout(now, kDelay);
  }
  SourceState get_state() const { return upstream.get_state(now, feed); }
};

TEST_F(UpstreamStallTest, RecurringStallsCauseNoLastingHoldDown) {
  for (int count = 0; count < 5; ++count) {
    run_for(kStall);
    EXPECT_TRUE(get_state().is_down);
    receive_for(2 * kTimeout, LinkCondition::kOverloaded);
    receive_for(3 * kTimeout);
    EXPECT_FALSE(get_state().is_held_down);
    receive_for(kDelay / 2);
  }
  EXPECT_GE(upstream.get_longest_stall(now), kStall);
  receive_for(12 * kDelay);
  EXPECT_EQ(upstream.get_longest_stall(now), 0s);
}

TEST_F(UpstreamStallTest, TheStallTimeoutAppliesOnlyWithinTheBudget) {
  set_stall_timeout(kDelay);
  run_for(kStall);
  EXPECT_FALSE(get_state().is_down);
  EXPECT_FALSE(get_state().is_failing);
  receive_for(kTimeout);
  run_for(kTimeout * 5 / 4);
  EXPECT_TRUE(get_state().is_down);
  receive_for(3 * kTimeout);
  EXPECT_TRUE(get_state().is_held_down);

  receive_for(2 * kDelay);
  run_for(kDelay / 5 + 1ms);
  EXPECT_TRUE(get_state().is_down);
}

TEST_F(UpstreamStallTest, ALateFeedWaitsOutNoStall) {
  publish_packets(1);
  published_end += 10;
  receive_for(kDelay / 2);
  set_stall_timeout(kDelay / 2);
  run_for(kStall);
  EXPECT_TRUE(get_state().is_down);
}

TEST_F(UpstreamStallTest, ALinkFailsBetweenInterruptionsThatExceedTheBudgetTogether) {
  for (int count = 0; count < 3; ++count) {
    EXPECT_FALSE(get_state().is_failing);
    run_for(kTimeout * 3 / 4);
    EXPECT_FALSE(get_state().is_down);
    receive_for(kTimeout / 2);
  }
  EXPECT_TRUE(get_state().is_failing);
  receive_for(kDelay / 2);
  EXPECT_FALSE(get_state().is_failing);
}

TEST_F(UpstreamStallTest, AnUpstreamThatEchoesNothingIsNotStalled) {
  set_stall_timeout(kDelay);
  for (const Instant end_time = now + kDelay / 2; now < end_time;) {
    run_for(20ms);
    LinkProgress progress = make_progress();
    progress.echo.reset();
    receive_progress(progress);
  }
  EXPECT_TRUE(get_state().is_down);
}

TEST_F(UpstreamStallTest, TheHoldDownAfterAnOverloadGrowsIfThatRecurs) {
  receive_for(1500ms, LinkCondition::kOverloaded);
  receive_for(1500ms);
  EXPECT_TRUE(get_state().is_held_down);
  receive_for(1s);
  EXPECT_FALSE(get_state().is_held_down);
  receive_for(1500ms, LinkCondition::kOverloaded);
  receive_for(2500ms);
  EXPECT_TRUE(get_state().is_held_down);
}

}  // namespace
}  // namespace feedrelay
