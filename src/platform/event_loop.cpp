#include "platform/event_loop.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <thread>

#include "core/base/error.h"
#include "platform/clock.h"
#include "platform/system_call.h"

namespace feedrelay {
namespace {

// How late an idle host may end a wait.
constexpr Duration kTimerLatency = 200us;

}  // namespace

EventLoop::EventLoop()
    : epoll_(require_success(epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll instance")),
      wakeup_(require_success(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot create an eventfd")),
      measurement_start_(read_monotonic_clock()) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = this}};
  require_success(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, wakeup_.get(), &event), "cannot watch an eventfd");
}

void EventLoop::run() {
  while (!is_stopping_.exchange(false)) run_once();
  run_pollers();
}

void EventLoop::run_once(Instant deadline) {
  wait_for_events(std::min(deadline, get_deadline()));
  run_watchers();
  run_timers();
  run_pollers();
}

std::optional<Instant> EventLoop::run_without_waiting(bool has_input) {
  const Instant wait_end = std::min(read_monotonic_clock(), get_deadline() + kTimerLatency);
  if (wait_end > return_time_) wait_time_ += wait_end - return_time_;
  if (has_input) read_events(0ns);
  run_watchers();
  run_timers();
  run_pollers();
  return_time_ = read_monotonic_clock();
  if (!is_stopping_.exchange(false)) return get_deadline();
  run_pollers();
  return std::nullopt;
}

Instant EventLoop::get_deadline() const {
  return timers_.empty() ? poll_deadline_ : std::min(poll_deadline_, timers_.begin()->first);
}

void EventLoop::stop() {
  is_stopping_ = true;
  eventfd_write(wakeup_.get(), 1);
}

void EventLoop::post(Callback task) {
  std::unique_lock lock(task_mutex_);
  const bool needs_wakeup = posted_tasks_.empty();
  posted_tasks_.push_back(std::move(task));
  lock.unlock();
  if (needs_wakeup) eventfd_write(wakeup_.get(), 1);
}

double EventLoop::measure_busy_fraction(Instant now) {
  const Duration elapsed = now - std::exchange(measurement_start_, now);
  const Duration wait_time = std::exchange(wait_time_, {});
  return elapsed > wait_time ? 1 - to_seconds(wait_time) / to_seconds(elapsed) : 0;
}

void EventLoop::wait_for_events(Instant deadline) {
  const Instant start = read_monotonic_clock();
  if (deadline <= start) return read_events(0ns);
  sleep_state_.begin_sleep(deadline);
  Instant event_wait_start = start;
  Duration sleep_time{};
  if (mean_event_wait_ < batching_interval_ / 2) {
    // A watcher may have left input for this iteration.
    read_events(0ns);
    if (!ready_events_.empty()) return sleep_state_.end_sleep();
    sleep_time = std::min(batching_interval_, deadline - start + get_timer_slack_(deadline));
    std::this_thread::sleep_for(sleep_time);
    event_wait_start = read_monotonic_clock();
  }
  const Duration timeout = std::clamp<Duration>(deadline - event_wait_start, 0ns, 1h);
  read_events(timeout);
  sleep_state_.end_sleep();
  const Instant end = read_monotonic_clock();
  wait_time_ += std::min(event_wait_start - start, sleep_time + kTimerLatency) +
                std::min(end - event_wait_start, timeout + kTimerLatency);
  mean_event_wait_ += (std::min(end - event_wait_start, 4 * batching_interval_) - mean_event_wait_) / 8;
}

void EventLoop::read_events(Duration timeout) {
  const timespec relative_timeout{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  const int count = epoll_pwait2(epoll_.get(), event_storage_.data(), static_cast<int>(event_storage_.size()),
                                 &relative_timeout, nullptr);
  FEEDRELAY_CHECK(count >= 0 || errno == EINTR);
  ready_events_ = std::span(event_storage_).first(static_cast<size_t>(std::max(count, 0)));
}

void EventLoop::run_watchers() {
  for (const epoll_event& event : ready_events_) {
    if (event.data.ptr == this) {
      run_posted_tasks();
    } else if (event.data.ptr != nullptr) {
      static_cast<Watcher*>(event.data.ptr)->on_ready_(read_monotonic_clock());
    }
  }
  ready_events_ = {};
}

void EventLoop::run_posted_tasks() {
  eventfd_t count = 0;
  eventfd_read(wakeup_.get(), &count);
  {
    const std::lock_guard lock(task_mutex_);
    running_tasks_.swap(posted_tasks_);
  }
  for (const Callback& task : running_tasks_) task(read_monotonic_clock());
  running_tasks_.clear();
}

void EventLoop::run_timers() {
  const Instant cutoff = read_monotonic_clock();
  while (!timers_.empty() && timers_.begin()->first <= cutoff) {
    Timer& timer = *timers_.begin()->second;
    timer.set_deadline(kNever);
    const Instant deadline = timer.on_expiry_(read_monotonic_clock());
    // A deadline that has passed waits for the next iteration, so that a timer cannot starve the watchers.
    timer.set_deadline(std::max(std::min(deadline, timer.get_deadline()), cutoff + 1ns));
  }
}

void EventLoop::run_pollers() {
  poll_deadline_ = kNever;
  for (const Poller* poller : pollers_) {
    const Instant deadline = poller->poll_(read_monotonic_clock());
    poll_deadline_ = std::min(poll_deadline_, deadline);
  }
}

Watcher::Watcher(EventLoop& loop, int descriptor, EventLoop::Callback on_ready, uint32_t events)
    : loop_(loop), descriptor_(descriptor), events_(events), on_ready_(std::move(on_ready)) {
  epoll_event event{.events = events, .data = {.ptr = this}};
  require_success(epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_ADD, descriptor_, &event), "cannot watch a descriptor");
}

void Watcher::set_events(uint32_t events) {
  if (std::exchange(events_, events) == events) return;
  epoll_event event{.events = events, .data = {.ptr = this}};
  FEEDRELAY_CHECK(epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_MOD, descriptor_, &event) == 0);
}

Watcher::~Watcher() {
  epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, descriptor_, nullptr);
  for (epoll_event& event : loop_.ready_events_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

Timer::Timer(EventLoop& loop, Callback on_expiry, Instant deadline)
    : loop_(loop), on_expiry_(std::move(on_expiry)), position_(loop.timers_.emplace(deadline, this)) {}

Timer::~Timer() { loop_.timers_.erase(position_); }

void Timer::set_deadline(Instant deadline) {
  if (deadline == get_deadline()) return;
  auto entry = loop_.timers_.extract(position_);
  entry.key() = deadline;
  position_ = loop_.timers_.insert(std::move(entry));
}

Poller::Poller(EventLoop& loop, Timer::Callback poll)
    : loop_(loop), poll_(std::move(poll)), position_(loop.pollers_.insert(loop.pollers_.end(), this)) {
  loop_.poll_deadline_ = kLongAgo;
}

Poller::~Poller() { loop_.pollers_.erase(position_); }

}  // namespace feedrelay
