#include "platform/thread_watchdog.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>

#include "platform/clock.h"
#include "platform/worker_pool.h"

namespace feedrelay {
namespace {

TEST(ThreadWatchdog, WakesAnOverdueThreadOnOneCoreAndRestoresTheAffinity) {
  const size_t core_count = count_available_cores();
  const pid_t thread_id = gettid();
  SleepState sleep;
  sleep.begin_sleep(read_monotonic_clock());
  std::atomic<bool> is_woken = false;
  const auto wake = [&] {
    cpu_set_t cores{};
    sched_getaffinity(thread_id, sizeof cores, &cores);
    EXPECT_EQ(CPU_COUNT(&cores), 1);
    EXPECT_GE(read_monotonic_clock(), sleep.get_deadline() + 10ms);
    is_woken = true;
    is_woken.notify_one();
  };
  {
    const ThreadWatchdog watchdog(sleep, wake);
    is_woken.wait(false);
  }
  EXPECT_EQ(count_available_cores(), core_count);
}

TEST(ThreadWatchdog, ReportsAThreadThatRuns) {
  const SleepState sleep;
  std::atomic<bool> is_reported = false;
  const auto on_running = [&] {
    is_reported = true;
    is_reported.notify_one();
  };
  const ThreadWatchdog watchdog(
      sleep, [] { ADD_FAILURE() << "the thread was woken"; }, on_running);
  is_reported.wait(false);
}

TEST(ThreadWatchdog, IgnoresAThreadThatRunsOrIsNotDue) {
  SleepState sleep;
  const ThreadWatchdog watchdog(sleep, [] { ADD_FAILURE() << "the thread was woken"; });
  std::this_thread::sleep_for(50ms);
  sleep.begin_sleep(read_monotonic_clock() + 1h);
  std::this_thread::sleep_for(50ms);
}

}  // namespace
}  // namespace feedrelay
