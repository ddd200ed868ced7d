#include "platform/event_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <numeric>
#include <optional>
#include <thread>

#include "platform/clock.h"
#include "platform/signal_watcher.h"

namespace feedrelay {
namespace {

TEST(EventLoop, RunsTimersInDeadlineOrderAndNeverEarly) {
  EventLoop loop;
  const Instant start = read_monotonic_clock();
  std::vector<int> order;
  std::list<Timer> timers;
  for (const int step : {3, 1, 2}) {
    const Instant deadline = start + step * 300us;
    const auto on_expiry = [&, step, deadline](Instant now) {
      EXPECT_GE(now, deadline);
      order.push_back(step);
      return kNever;
    };
    timers.emplace_back(loop, on_expiry, deadline);
  }
  while (order.size() < 3) loop.run_once();
  EXPECT_EQ(order, (std::vector{1, 2, 3}));
}

TEST(EventLoop, SleepsThroughASubMillisecondDeadlineInOneIteration) {
  EventLoop loop;
  const Instant deadline = read_monotonic_clock() + 400us;
  loop.run_once();  // The first iteration does not wait.
  loop.run_once(deadline);
  EXPECT_GE(read_monotonic_clock(), deadline);
}

TEST(EventLoop, BatchingDelaysNeitherDeadlinesNorWaitingTasks) {
  EventLoop loop;
  loop.set_batching_interval(1h);
  loop.run_once();
  bool has_run = false;
  loop.post([&](Instant) { has_run = true; });
  loop.run_once();
  EXPECT_TRUE(has_run);
  const Instant deadline = read_monotonic_clock() + 1ms;
  loop.run_once(deadline);
  EXPECT_LT(read_monotonic_clock(), deadline + 1min);
}

TEST(EventLoop, BatchingHandlesFrequentTasksTogether) {
  EventLoop loop;
  loop.set_batching_interval(50ms);
  constexpr int kTaskCount = 100;
  int task_count = 0;
  const std::jthread poster([&] {
    for (int index = 0; index < kTaskCount; ++index) {
      std::this_thread::sleep_for(200us);
      loop.post([&](Instant) { ++task_count; });
    }
  });
  int iteration_count = 0;
  while (task_count < kTaskCount) {
    loop.run_once();
    ++iteration_count;
  }
  EXPECT_LT(iteration_count, kTaskCount / 2);
}

TEST(EventLoop, BatchingDelaysFrequentTimersOnRequest) {
  EventLoop loop;
  loop.run_once();
  loop.set_batching_interval(1s, [](Instant) { return 1s; });
  const Instant start = read_monotonic_clock();
  loop.run_once(start + 800ms);
  EXPECT_GE(read_monotonic_clock() - start, 1s);
}

TEST(EventLoop, BatchingDelaysTimersByAtMostTheSlack) {
  EventLoop loop;
  loop.run_once();
  const Instant start = read_monotonic_clock();
  loop.set_batching_interval(1h, [start](Instant deadline) { return deadline == start + 800ms ? 50ms : 0ms; });
  loop.run_once(start + 800ms);
  EXPECT_GE(read_monotonic_clock() - start, 850ms);
  EXPECT_LT(read_monotonic_clock() - start, 1min);
}

TEST(EventLoop, AnOverdueTimerDoesNotStarveTasks) {
  EventLoop loop;
  const Timer timer(
      loop,
      [&](Instant) {
        loop.post([&](Instant) { loop.stop(); });
        return kLongAgo;
      },
      kLongAgo);
  loop.run();
  EXPECT_LT(timer.get_deadline(), read_monotonic_clock());
}

TEST(EventLoop, RunsTasksFromAnotherThreadInOrderAndPollsAfterThem) {
  constexpr int kTaskCount = 10'000;
  EventLoop loop;
  std::vector<int> order;
  const Poller poller(loop, [&](Instant) {
    if (order.size() == kTaskCount) loop.stop();
    return kNever;
  });
  const std::jthread producer([&] {
    for (int index = 0; index < kTaskCount; ++index) loop.post([&order, index](Instant) { order.push_back(index); });
  });
  loop.run();
  std::vector<int> expected(kTaskCount);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(order, expected);
}

TEST(EventLoop, DoesNotCallAWatcherDestroyedInTheSameIteration) {
  EventLoop loop;
  const std::array descriptors{FileDescriptor(eventfd(1, 0)), FileDescriptor(eventfd(1, 0))};
  std::array<std::optional<Watcher>, 2> watchers;
  int call_count = 0;
  for (size_t index = 0; index < 2; ++index) {
    watchers[index].emplace(loop, descriptors[index].get(), [&, index](Instant) {
      ++call_count;
      watchers[1 - index].reset();
    });
  }
  loop.run_once();
  EXPECT_EQ(call_count, 1);
}

TEST(EventLoop, CountsCallbacksAsBusyAndWaitingAsIdle) {
  EventLoop loop;
  loop.post([](Instant) { std::this_thread::sleep_for(20ms); });
  loop.run_once();
  EXPECT_EQ(loop.measure_busy_fraction(read_monotonic_clock()), 1);
  loop.run_once(read_monotonic_clock() + 500ms);
  EXPECT_LT(loop.measure_busy_fraction(read_monotonic_clock()), 0.5);
}

TEST(SignalWatcher, ReportsASignalRaisedOnAnotherThread) {
  EventLoop loop;
  int received_signal = 0;
  const SignalWatcher signals(loop, {SIGUSR1, SIGUSR2}, [&](Instant, int number) { received_signal = number; });
  std::jthread([] { EXPECT_EQ(raise(SIGUSR2), 0); }).join();
  loop.run_once();
  EXPECT_EQ(received_signal, SIGUSR2);
}

}  // namespace
}  // namespace feedrelay
