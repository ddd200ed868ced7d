#include "platform/loop_pool.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <deque>
#include <future>
#include <latch>
#include <set>

#include "platform/clock.h"

namespace feedrelay {
namespace {

// Long enough for any host. A test that passes never waits for it.
constexpr Duration kTimeout = 20s;

class PooledLoop {
 public:
  void join_pool(LoopPool& pool, Duration max_input_wait = {}) {
    pool.add_loop(loop, {[=] { return max_input_wait; }, [stopped = stopped_] { stopped->set_value(); }});
  }
  void stop_and_wait() {
    loop.stop();
    stopped_->get_future().wait();
  }

  EventLoop loop;

 private:
  std::shared_ptr<std::promise<void>> stopped_ = std::make_shared<std::promise<void>>();
};

bool is_completed(std::promise<void>& promise) {
  return promise.get_future().wait_for(kTimeout) == std::future_status::ready;
}

TEST(LoopPoolTest, RunsTheTimersWatchersAndTasksOfManyLoopsOnOneThread) {
  constexpr int kLoopCount = 100;
  LoopPool pool({.max_thread_count = 1});
  std::deque<PooledLoop> loops(kLoopCount);
  std::deque<FileDescriptor> descriptors;
  std::deque<Watcher> watchers;
  std::deque<Timer> timers;
  std::set<std::thread::id> thread_ids;
  std::latch remaining_calls(3 * kLoopCount);
  const auto count_call = [&](Instant) {
    thread_ids.insert(std::this_thread::get_id());
    remaining_calls.count_down();
  };
  for (PooledLoop& pooled : loops) {
    const int descriptor = descriptors.emplace_back(eventfd(0, EFD_CLOEXEC)).get();
    watchers.emplace_back(pooled.loop, descriptor, [&, descriptor](Instant now) {
      eventfd_t value = 0;
      eventfd_read(descriptor, &value);
      count_call(now);
    });
    const Instant deadline = read_monotonic_clock() + 10ms;
    const auto on_expiry = [&, deadline](Instant now) {
      EXPECT_GE(now, deadline);
      count_call(now);
      return kNever;
    };
    timers.emplace_back(pooled.loop, on_expiry, deadline);
    pooled.join_pool(pool, 4ms);
  }
  for (const FileDescriptor& descriptor : descriptors) eventfd_write(descriptor.get(), 1);
  for (PooledLoop& pooled : loops) pooled.loop.post(count_call);
  remaining_calls.wait();
  for (PooledLoop& pooled : loops) pooled.stop_and_wait();
  EXPECT_EQ(thread_ids.size(), 1);
}

TEST(LoopPoolTest, LoopsThatDoNotReturnDelayNoOtherLoop) {
  constexpr size_t kBlockedCount = 3;
  LoopPool pool({.max_thread_count = kBlockedCount + 1});
  std::deque<PooledLoop> loops(kBlockedCount + 1);
  std::latch remaining_blocks(kBlockedCount);
  std::latch release(1);
  std::promise<void> last_expiry;
  Timer timer(loops.back().loop, [&, count = 0](Instant now) mutable {
    if (++count == 5) last_expiry.set_value();
    return count < 5 ? now + 5ms : kNever;
  });
  for (PooledLoop& pooled : loops) pooled.join_pool(pool);
  for (size_t index = 0; index < kBlockedCount; ++index) {
    loops[index].loop.post([&](Instant) {
      remaining_blocks.count_down();
      release.wait();
    });
  }
  remaining_blocks.wait();
  loops.back().loop.post([&](Instant now) { timer.set_deadline(now); });
  EXPECT_TRUE(is_completed(last_expiry));
  release.count_down();
  for (PooledLoop& pooled : loops) pooled.stop_and_wait();
}

// Each task returns only once all have started.
void expect_concurrent_tasks(LoopPool& pool, size_t count) {
  std::mutex mutex;
  std::condition_variable has_started;
  std::multiset<size_t> indexes;
  std::atomic<size_t> finished_count = 0;
  pool.run_tasks(count, [&](size_t index) {
    std::unique_lock lock(mutex);
    indexes.insert(index);
    has_started.notify_all();
    EXPECT_TRUE(has_started.wait_for(lock, kTimeout, [&] { return indexes.size() == count; }));
    ++finished_count;
  });
  EXPECT_EQ(finished_count, count);
  for (size_t index = 0; index < count; ++index) EXPECT_EQ(indexes.count(index), 1);
}

TEST(LoopPoolTest, TheTasksOfASingleLoopUseEveryThread) {
  constexpr size_t kThreadCount = 4;
  LoopPool pool({.max_thread_count = kThreadCount});
  PooledLoop pooled;
  pooled.join_pool(pool);
  for (int round = 0; round < 5; ++round) {
    std::latch is_done(1);
    pooled.loop.post([&](Instant) {
      expect_concurrent_tasks(pool, kThreadCount);
      expect_concurrent_tasks(pool, kThreadCount);
      is_done.count_down();
    });
    is_done.wait();
  }
  pooled.stop_and_wait();
}

TEST(LoopPoolTest, ALoopOnAHelperThreadGetsHelpWithItsTasksAfterTheMainThreadHasFinished) {
  LoopPool pool({.max_thread_count = 4});
  std::deque<PooledLoop> loops(2);
  for (PooledLoop& pooled : loops) pooled.join_pool(pool);
  std::latch has_first_started(1);
  std::latch has_second_started(1);
  std::latch is_done(1);
  loops[0].loop.post([&](Instant) {
    has_first_started.count_down();
    has_second_started.wait();
  });
  has_first_started.wait();
  loops[1].loop.post([&](Instant) {
    has_second_started.count_down();
    std::this_thread::sleep_for(5 * LoopPool::kMaxBusyTime);
    expect_concurrent_tasks(pool, 3);
    is_done.count_down();
  });
  is_done.wait();
  for (PooledLoop& pooled : loops) pooled.stop_and_wait();
}

TEST(LoopPoolTest, APoolWithoutThreadsRunsTasksInOrder) {
  LoopPool pool({.max_thread_count = 4});
  std::vector<size_t> indexes;
  for (const size_t count : {0, 1, 3}) pool.run_tasks(count, [&](size_t index) { indexes.push_back(index); });
  EXPECT_EQ(indexes, (std::vector<size_t>{0, 0, 1, 2}));
}

TEST(LoopPoolTest, AnOverloadedPoolRunsEveryLoopAndNoneOnTwoThreadsAtOnce) {
  constexpr int kLoopCount = 8;
  constexpr int kIterationCount = 20;
  LoopPool pool({.max_thread_count = 3});
  std::deque<PooledLoop> loops(kLoopCount);
  std::deque<std::atomic<bool>> is_running(kLoopCount);
  std::deque<Poller> pollers;
  std::latch remaining_loops(kLoopCount);
  for (size_t index = 0; index < kLoopCount; ++index) {
    pollers.emplace_back(loops[index].loop, [&, index, count = 0](Instant) mutable {
      EXPECT_FALSE(is_running[index].exchange(true));
      std::this_thread::sleep_for(1ms);
      is_running[index] = false;
      if (++count == kIterationCount) remaining_loops.count_down();
      return kLongAgo;
    });
    loops[index].join_pool(pool);
  }
  remaining_loops.wait();
  for (PooledLoop& pooled : loops) pooled.stop_and_wait();
}

TEST(LoopPoolTest, ALoopThatHasLeftRunsOnAnotherThreadAndThePoolTakesNewOnes) {
  LoopPool pool({.max_thread_count = 2});
  for (int round = 0; round < 3; ++round) {
    PooledLoop pooled;
    pooled.join_pool(pool);
    pooled.stop_and_wait();
    std::thread::id thread_id;
    pooled.loop.post([&](Instant) { thread_id = std::this_thread::get_id(); });
    pooled.loop.run_once();
    EXPECT_EQ(thread_id, std::this_thread::get_id());
  }
}

TEST(LoopPoolTest, TheTimeBetweenIterationsIsNotBusy) {
  LoopPool pool({});
  PooledLoop pooled;
  std::promise<void> first_task;
  pooled.loop.post([&](Instant now) {
    pooled.loop.measure_busy_fraction(now);
    first_task.set_value();
  });
  pooled.join_pool(pool);
  EXPECT_TRUE(is_completed(first_task));
  std::this_thread::sleep_for(200ms);
  pooled.stop_and_wait();
  EXPECT_LT(pooled.loop.measure_busy_fraction(read_monotonic_clock()), 0.9);
}

}  // namespace
}  // namespace feedrelay
