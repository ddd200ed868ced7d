#include "runtime/thread_watchdog.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>

#include "runtime/clock.h"
#include "runtime/worker_pool.h"

namespace feedrelay {
namespace {

TEST(ThreadWatchdog, WakesAnOverdueThreadOnceOnItsOwnCoreAndRestoresTheAffinity) {
  const size_t core_count = count_available_cores();
  if (core_count < 2) GTEST_SKIP() << "the test needs two cores";
  const pid_t thread_id = gettid();
  const Instant deadline = read_monotonic_clock();
  std::atomic<int> wake_count = 0;
  const auto wake = [&] {
    cpu_set_t cores{};
    sched_getaffinity(thread_id, sizeof cores, &cores);
    EXPECT_EQ(CPU_COUNT(&cores), 1);
    EXPECT_GE(read_monotonic_clock(), deadline + 10ms);
    ++wake_count;
    wake_count.notify_one();
  };
  {
    const ThreadWatchdog watchdog([&] { return deadline; }, wake);
    wake_count.wait(0);
    std::this_thread::sleep_for(50ms);
  }
  EXPECT_EQ(wake_count, 1);
  EXPECT_EQ(count_available_cores(), core_count);
}

TEST(ThreadWatchdog, DoesNotMoveARunningThread) {
  const ThreadWatchdog watchdog([] { return kLongAgo; }, [] { ADD_FAILURE() << "the thread was woken"; });
  std::this_thread::sleep_for(50ms);
}

TEST(ThreadWatchdog, DoesNotWakeAThreadBeforeItsDeadline) {
  const ThreadWatchdog watchdog(read_monotonic_clock, [] { ADD_FAILURE() << "the thread was woken"; });
  std::this_thread::sleep_for(50ms);
}

}  // namespace
}  // namespace feedrelay
