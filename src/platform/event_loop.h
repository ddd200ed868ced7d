// A single-threaded epoll loop. Each iteration runs the ready watchers and posted tasks, then the timers that are due,
// then every poller, and sleeps until the earliest deadline. Every callback gets a fresh reading of the clock.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "core/base/units.h"
#include "platform/file_descriptor.h"
#include "platform/sleep_state.h"

namespace feedrelay {

class Poller;
class Timer;

// Only post and stop may be called from other threads. The loop must outlive its watchers, timers and pollers. A
// callback may create and destroy any of these, except the one that it belongs to.
class EventLoop {
 public:
  using Callback = std::function<void(Instant now)>;
  using TimerSlackGetter = std::function<Duration(Instant deadline)>;

  EventLoop();

  // Runs until stop is called. Pollers run once more after that, so that final messages are sent.
  void run();
  // Runs one iteration, which sleeps until `deadline` at the latest.
  void run_once(Instant deadline = kNever);
  // For a host that waits on behalf of the loop, until get_descriptor is readable (`has_input`) or until the deadline
  // that the last call has returned. Runs one iteration. Returns nullopt when run would have returned.
  std::optional<Instant> run_without_waiting(bool has_input);
  int get_descriptor() const { return epoll_.get(); }
  void stop();
  // Runs `task` on the loop's thread, in the order posted.
  void post(Callback task);

  // While events are frequent, the loop sleeps for up to `interval` and then handles them together, because a wake-up
  // costs more than a control message does. Watchers and tasks run that much later, and a timer by at most what
  // `get_timer_slack` returns for its deadline.
  void set_batching_interval(
      Duration interval, TimerSlackGetter get_timer_slack = [](Instant) { return Duration{}; }) {
    batching_interval_ = interval;
    get_timer_slack_ = std::move(get_timer_slack);
  }

  const SleepState& get_sleep_state() const { return sleep_state_; }

  // The fraction of the time since the previous call that the loop did not choose to wait. A wait for a core after
  // its deadline counts as busy, because the loop could not have worked in it.
  double measure_busy_fraction(Instant now);

 private:
  friend class Watcher;
  friend class Timer;
  friend class Poller;
  using TimerQueue = std::multimap<Instant, Timer*>;

  Instant get_deadline() const;
  void wait_for_events(Instant deadline);
  void read_events(Duration timeout);
  void run_watchers();
  void run_posted_tasks();
  void run_timers();
  void run_pollers();

  FileDescriptor epoll_;
  std::array<epoll_event, 64> event_storage_{};
  std::span<epoll_event> ready_events_;
  TimerQueue timers_;
  std::list<Poller*> pollers_;
  Instant poll_deadline_ = kLongAgo;

  FileDescriptor wakeup_;
  std::mutex task_mutex_;
  std::vector<Callback> posted_tasks_;
  std::vector<Callback> running_tasks_;
  std::atomic<bool> is_stopping_ = false;
  SleepState sleep_state_;

  Duration batching_interval_{};
  TimerSlackGetter get_timer_slack_;
  Duration mean_event_wait_{};

  Instant measurement_start_;
  Duration wait_time_{};
  Instant return_time_ = kNever;  // Of run_without_waiting.
};

// Calls `on_ready` in every iteration in which `descriptor` is ready (level-triggered). The descriptor must support
// epoll, which regular files do not, and must stay open for as long as the watcher exists.
class Watcher {
 public:
  Watcher(EventLoop& loop, int descriptor, EventLoop::Callback on_ready, uint32_t events = EPOLLIN);
  Watcher(const Watcher&) = delete;
  ~Watcher();

  void set_events(uint32_t events);

 private:
  friend class EventLoop;
  EventLoop& loop_;
  int descriptor_;
  uint32_t events_;
  EventLoop::Callback on_ready_;
};

// Calls `on_expiry` at its deadline. The callback returns the next deadline, or kNever.
class Timer {
 public:
  using Callback = std::function<Instant(Instant now)>;

  Timer(EventLoop& loop, Callback on_expiry, Instant deadline = kNever);
  Timer(const Timer&) = delete;
  ~Timer();

  // kLongAgo: in this iteration, after the watchers. kNever: cancels the timer.
  void set_deadline(Instant deadline);
  Instant get_deadline() const { return position_->first; }

 private:
  friend class EventLoop;
  EventLoop& loop_;
  Callback on_expiry_;
  EventLoop::TimerQueue::iterator position_;
};

// Calls `poll` at the end of every iteration, in the order of construction, and wakes the loop at the deadline that it
// returns. This suits a Node that other callbacks call into. A loop with thousands of nodes uses a Timer for each.
class Poller {
 public:
  Poller(EventLoop& loop, Timer::Callback poll);
  Poller(const Poller&) = delete;
  ~Poller();

 private:
  friend class EventLoop;
  EventLoop& loop_;
  Timer::Callback poll_;
  std::list<Poller*>::iterator position_;
};

}  // namespace feedrelay
