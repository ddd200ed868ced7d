#include "platform/real_time_priority.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

#include <thread>

#include "platform/clock.h"

namespace feedrelay {
namespace {

TEST(RealTimePriorityTest, LeavesAThreadWhosePriorityWasLowered) {
  std::jthread([] {
    ASSERT_EQ(setpriority(PRIO_PROCESS, 0, 19), 0);
    EXPECT_FALSE(request_real_time_priority());
    EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
  }).join();
}

TEST(RealTimePriorityTest, AThreadThatNeverBlocksReturnsToNormalPriorityForTwoSeconds) {
  std::jthread([] {
    if (!request_real_time_priority()) GTEST_SKIP() << "real-time priority is not permitted";
    EXPECT_EQ(sched_getscheduler(0), SCHED_RR);
    const Instant deadline = read_monotonic_clock() + 5s;
    while (sched_getscheduler(0) == SCHED_RR && read_monotonic_clock() < deadline) {
    }
    EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
    const Instant now = read_monotonic_clock();
    renew_real_time_priority(now);
    renew_real_time_priority(now + 1900ms);
    EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
    renew_real_time_priority(now + 2s);
    EXPECT_EQ(sched_getscheduler(0), SCHED_RR);
  }).join();
}

}  // namespace
}  // namespace feedrelay
