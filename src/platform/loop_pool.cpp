#include "platform/loop_pool.h"

#include <pthread.h>
#include <sys/timerfd.h>

#include <algorithm>

#include "core/base/error.h"
#include "core/base/limited_log.h"
#include "platform/clock.h"
#include "platform/system_call.h"
#include "platform/thread_watchdog.h"

namespace feedrelay {
namespace {

// While loops are still waiting, another helper thread joins this often.
constexpr Duration kHelperInterval = 200us;

}  // namespace

LoopPool::LoopPool(Options options)
    : options_(std::move(options)),
      input_epoll_(require_success(epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll instance")),
      helper_timer_(require_success(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "cannot create a timerfd")) {}

LoopPool::~LoopPool() {
  Lock lock(mutex_);
  FEEDRELAY_CHECK(entries_.empty());
  is_stopping_ = true;
  set_helper_timeout(1ns);
  lock.unlock();
  main_loop_.stop();
  for (std::thread& thread : threads_) thread.join();
}

void LoopPool::add_loop(EventLoop& loop, LoopCallbacks callbacks) {
  const Lock lock(mutex_);
  // First, so that its std::system_error leaves the pool unchanged.
  if (threads_.empty()) threads_.emplace_back([this] { run_main_thread(); });
  watch_input(entries_.emplace_back(Entry{&loop, std::move(callbacks)}), EPOLL_CTL_ADD);
  add_helper_thread();
  if (busy_time_) set_helper_timeout(kHelperInterval);
  main_loop_.post([](Instant) {});
}

void LoopPool::run_tasks(size_t count, absl::FunctionRef<void(size_t index)> task) {
  if (count == 1) task(0);
  if (count <= 1) return;
  TaskGroup group{task, count};
  Lock lock(mutex_);
  task_groups_.push_back(&group);
  const size_t previous_thread_count = threads_.size();
  if (!threads_.empty()) add_helper_thread();
  if (idle_helper_count_ > 0) {
    // Unless the main thread is busy, a helper is the caller, so the pool has been busy for long enough.
    const Duration timeout = busy_time_.value_or(kLongAgo) + kMaxBusyTime - read_monotonic_clock();
    if (timeout <= 0s || previous_thread_count == 1) set_helper_timeout(std::max<Duration>(timeout, 1ns));
  }
  while (group.started_count < count) run_next_task(lock, group);
  group_finished_.wait(lock, [&] { return group.finished_count == count; });
}

void LoopPool::run_main_thread() {
  pthread_setname_np(pthread_self(), "pool");
  options_.prepare_thread();
  const Watcher watcher(main_loop_, input_epoll_.get(), [this](Instant now) {
    const Lock lock(mutex_);
    read_input_events(now);
  });
  const Poller poller(main_loop_, [this](Instant now) { return poll_loops(now); });
  const ThreadWatchdog watchdog(
      main_loop_.get_sleep_state(), [this] { main_loop_.post([](Instant) {}); },
      [this] { check_running_main_thread(); });
  main_loop_.run();
}

// What becomes ready after `now` waits for the next call, so that it cannot starve a loop with unnoticed input.
Instant LoopPool::poll_loops(Instant now) {
  Lock lock(mutex_);
  while (Entry* entry = find_ready_entry(now)) {
    if (!busy_time_ && threads_.size() > 1) set_helper_timeout(kMaxBusyTime);
    busy_time_ = busy_time_.value_or(now);
    run_loop(lock, *entry);
  }
  Instant deadline = kNever;
  Duration max_input_wait = entries_.empty() ? 0s : Duration::max();
  for (const Entry& entry : entries_) {
    deadline = std::min(deadline, entry.get_ready_time());
    max_input_wait = std::min(max_input_wait, entry.max_input_wait);
  }
  main_loop_.set_batching_interval(max_input_wait);
  // A thread that has more to do at once is still busy.
  if (deadline <= read_monotonic_clock()) return deadline;
  if (std::exchange(busy_time_, std::nullopt) && threads_.size() > 1 && task_groups_.empty() && !is_stopping_)
    set_helper_timeout(0s);
  return deadline;
}

// The helpers' timer is on the core that has set it. If a hypervisor has stalled that core, this moves the timer.
void LoopPool::check_running_main_thread() {
  const Lock lock(mutex_);
  if (busy_time_ && read_monotonic_clock() - *busy_time_ > kMaxBusyTime) set_helper_timeout(1ns);
}

void LoopPool::run_helper_thread() {
  pthread_setname_np(pthread_self(), "pool-helper");
  options_.prepare_thread();
  while (true) {
    uint64_t expiry_count = 0;
    const bool has_expired = [&] {
      const Lock timer_lock(helper_timer_mutex_);
      return read(helper_timer_.get(), &expiry_count, sizeof expiry_count) > 0;
    }();
    Lock lock(mutex_);
    if (is_stopping_) return set_helper_timeout(1ns);
    if (has_expired) run_overdue_work(lock);
    if (is_stopping_) return;
  }
}

// Loops come before tasks, because a task's own thread is running.
void LoopPool::run_overdue_work(Lock& lock) {
  --idle_helper_count_;
  while ((busy_time_ || !task_groups_.empty()) && !is_stopping_) {
    const Instant now = read_monotonic_clock();
    if (busy_time_) read_input_events(now);
    Entry* const entry = busy_time_ ? find_ready_entry(now) : nullptr;
    if (entry != nullptr) entry->is_running = true;
    const bool needs_help = find_ready_entry(now) != nullptr;
    // The main thread may stay in one loop for long.
    set_helper_timeout(!task_groups_.empty() ? 1ns : needs_help ? kHelperInterval : kMaxBusyTime);
    if (entry == nullptr && task_groups_.empty()) break;
    add_helper_thread();
    if (entry == nullptr) {
      run_next_task(lock, *task_groups_.front());
      continue;
    }
    run_loop(lock, *entry);
    // The main thread may have gone to sleep without this loop's deadline.
    if (!busy_time_) main_loop_.post([](Instant) {});
  }
  ++idle_helper_count_;
}

void LoopPool::run_loop(Lock& lock, Entry& entry) {
  entry.is_running = true;
  const bool has_input = std::exchange(entry.input_time, kNever) != kNever;
  lock.unlock();
  const std::optional<Instant> deadline = entry.loop->run_without_waiting(has_input);
  if (!deadline) {
    const std::function<void()> on_stop = std::move(entry.callbacks.on_stop);
    lock.lock();
    watch_input(entry, EPOLL_CTL_DEL);
    entries_.remove_if([&](const Entry& other) { return &other == &entry; });
    lock.unlock();
    on_stop();
    return lock.lock();
  }
  const Duration max_input_wait = entry.callbacks.get_max_input_wait();
  if (has_input) watch_input(entry, EPOLL_CTL_MOD);
  const Instant now = read_monotonic_clock();
  lock.lock();
  // A loop that is ready again waits behind the others.
  entry.deadline = std::max(*deadline, now);
  entry.max_input_wait = max_input_wait;
  entry.is_running = false;
}

void LoopPool::run_next_task(Lock& lock, TaskGroup& group) {
  const size_t index = group.started_count++;
  if (group.started_count == group.count) std::erase(task_groups_, &group);
  lock.unlock();
  group.task(index);
  lock.lock();
  if (++group.finished_count == group.count) group_finished_.notify_all();
}

void LoopPool::read_input_events(Instant now) {
  std::array<epoll_event, 64> events;
  const int count = epoll_wait(input_epoll_.get(), events.data(), static_cast<int>(events.size()), 0);
  for (const epoll_event& event : std::span(events).first(static_cast<size_t>(std::max(count, 0))))
    static_cast<Entry*>(event.data.ptr)->input_time = now;
}

// For one event, because the input stays unread until the loop runs.
void LoopPool::watch_input(Entry& entry, int operation) const {
  epoll_event event{.events = EPOLLIN | EPOLLONESHOT, .data = {.ptr = &entry}};
  FEEDRELAY_CHECK(epoll_ctl(input_epoll_.get(), operation, entry.loop->get_descriptor(), &event) == 0);
}

LoopPool::Entry* LoopPool::find_ready_entry(Instant now) {
  const auto entry = std::ranges::min_element(entries_, {}, [](const Entry& other) { return other.get_ready_time(); });
  return entry != entries_.end() && entry->get_ready_time() <= now ? &*entry : nullptr;
}

// Keeps one idle, as far as it could have a core, and a loop or a task.
void LoopPool::add_helper_thread() {
  size_t work_count = entries_.size();
  for (const TaskGroup* group : task_groups_) work_count += group->count - 1;
  if (idle_helper_count_ > 0 || threads_.size() >= std::min(options_.max_thread_count, work_count)) return;
  try {
    threads_.emplace_back([this] { run_helper_thread(); });
    ++idle_helper_count_;
  } catch (const std::system_error& error) {
    log_limited(spdlog::level::warn, "cannot add a thread to the {} of the pool: {}", threads_.size(), error.what());
  }
}

void LoopPool::set_helper_timeout(Duration timeout) const {
  const itimerspec value{.it_value = {.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()}};
  FEEDRELAY_CHECK(timerfd_settime(helper_timer_.get(), 0, &value, nullptr) == 0);
}

}  // namespace feedrelay
