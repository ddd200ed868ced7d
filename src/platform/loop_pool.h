// Runs many event loops on as few threads as their load needs, so that they share wake-ups.
#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "platform/event_loop.h"

namespace feedrelay {

// One thread runs the loops that are ready, in the order of their deadlines. While it has been busy for more than
// kMaxBusyTime, further threads take the other loops, so that a burst uses every core and a slow loop delays no other.
// A loop runs on one thread at a time. journal/shared-release-threads.md has the measurements.
class LoopPool {
 public:
  static constexpr Duration kMaxBusyTime = 2ms;

  struct Options {
    size_t max_thread_count = 1;
    std::function<void()> prepare_thread = [] {};  // Each thread calls it first.
  };
  // Both are called on the pool's threads.
  struct LoopCallbacks {
    // How long the loop's input may wait for a wake-up that is due anyway. Is called after each iteration.
    std::function<Duration()> get_max_input_wait;
    // EventLoop::stop has removed the loop from the pool, and its pollers have run once more. Must not block.
    std::function<void()> on_stop;
  };

  explicit LoopPool(Options options);
  // Every loop must have stopped.
  ~LoopPool();

  // Thread-safe. No other thread may run `loop` until its on_stop. The first call starts the pool's threads.
  void add_loop(EventLoop& loop, LoopCallbacks callbacks);
  // Calls `task` once with each index below `count`, and returns when all calls have. The calling thread makes them in
  // order, but the threads that a busy pool adds take those that it has not started.
  void run_tasks(size_t count, absl::FunctionRef<void(size_t index)> task);

 private:
  struct Entry {
    EventLoop* loop = nullptr;
    LoopCallbacks callbacks;
    Instant deadline = kLongAgo;
    Instant input_time = kNever;  // Since when the pool knows that the loop has input.
    Duration max_input_wait{};
    bool is_running = false;

    Instant get_ready_time() const { return is_running ? kNever : std::min(deadline, input_time); }
  };
  struct TaskGroup {
    absl::FunctionRef<void(size_t index)> task;
    size_t count = 0;
    size_t started_count = 0;
    size_t finished_count = 0;
  };
  using Lock = std::unique_lock<std::mutex>;

  void run_main_thread();
  Instant poll_loops(Instant now);
  void check_running_main_thread();
  void run_helper_thread();
  void run_overdue_work(Lock& lock);
  // Both unlock `lock` meanwhile.
  void run_loop(Lock& lock, Entry& entry);
  void run_next_task(Lock& lock, TaskGroup& group);
  // The rest needs mutex_.
  void read_input_events(Instant now);
  void watch_input(Entry& entry, int operation) const;
  // The entry with the earliest ready time, if that is not after `now`.
  Entry* find_ready_entry(Instant now);
  void add_helper_thread();
  // Wakes one helper thread after `timeout`. Zero cancels that.
  void set_helper_timeout(Duration timeout) const;

  const Options options_;
  EventLoop main_loop_;
  FileDescriptor input_epoll_;  // Has the descriptor of each loop.
  FileDescriptor helper_timer_;
  std::mutex helper_timer_mutex_;  // Held by the one helper thread that waits for the timer.
  std::mutex mutex_;               // Guards all below.
  std::list<Entry> entries_;
  std::vector<TaskGroup*> task_groups_;  // Those with a task that has not started.
  std::condition_variable group_finished_;
  size_t idle_helper_count_ = 0;
  std::optional<Instant> busy_time_;  // Since when the main thread has been running loops.
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;  // The main one is the first.
};

}  // namespace feedrelay
