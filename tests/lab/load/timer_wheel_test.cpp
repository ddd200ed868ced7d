#include "lab/load/timer_wheel.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace feedrelay::lab {
namespace {

struct Owner {
  static constexpr size_t kPrefetchStageCount = 2;
  void prefetch_stage(size_t /*stage*/) const {}

  int64_t timer_tick = TimerWheel<Owner>::kNoTick;
  Instant deadline;
  int expiry_count = 0;
};

TEST(TimerWheelTest, ExpiresEachTimerOnceWithinTheResolutionWhateverItsDistance) {
  Instant now{10s};
  TimerWheel<Owner> wheel(now);
  Random random(1);
  std::vector<Owner> owners(200);
  for (Owner& owner : owners) {
    wheel.set_deadline(owner, now + random.draw_duration(0s, 1s));
    wheel.set_deadline(owner, owner.deadline = now + random.draw_duration(0s, 1s));
  }
  for (; now < Instant{12s}; now += 25us) {
    wheel.run_timers(now, [&](Owner& owner) {
      if (now < owner.deadline) return wheel.set_deadline(owner, owner.deadline);
      EXPECT_LE(now - owner.deadline, 150us);
      ++owner.expiry_count;
    });
  }
  for (const Owner& owner : owners) EXPECT_EQ(owner.expiry_count, 1);
}

TEST(TimerWheelTest, RunsATimerThatWasSetInThePastAtTheNextTick) {
  TimerWheel<Owner> wheel(Instant{10s});
  Owner owner;
  wheel.set_deadline(owner, kLongAgo);
  wheel.run_timers(Instant{10s}, [](Owner& expired) { ++expired.expiry_count; });
  EXPECT_EQ(owner.expiry_count, 1);
}

}  // namespace
}  // namespace feedrelay::lab
