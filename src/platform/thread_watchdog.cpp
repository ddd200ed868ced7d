#include "platform/thread_watchdog.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <utility>

#include "platform/clock.h"

namespace feedrelay {
namespace {

// Half of a release's tolerance. The watchdog wakes up at most this often.
constexpr Duration kMaxLateness = 10ms;
// A deadline can also move forward.
constexpr Duration kMaxCheckInterval = 100ms;

}  // namespace

ThreadWatchdog::ThreadWatchdog(const SleepState& sleep, std::function<void()> wake, std::function<void()> on_running)
    : sleep_(sleep), wake_(std::move(wake)), on_running_(std::move(on_running)), thread_id_(gettid()) {
  try {
    thread_ = std::jthread([this](const std::stop_token& stop) { watch_deadlines(stop); });
  } catch (const std::system_error& error) {
    spdlog::warn("cannot create the watchdog of thread {}, which runs without one: {}", thread_id_, error.what());
  }
}

void ThreadWatchdog::watch_deadlines(const std::stop_token& stop) const {
  pthread_setname_np(pthread_self(), "watchdog");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  while (!stop.stop_requested()) {
    const Instant now = read_monotonic_clock();
    const Instant deadline = sleep_.get_deadline();
    const Duration time_left = deadline + kMaxLateness - now;
    const int core = sched_getcpu();
    const bool is_overdue = time_left <= 0s && deadline != kLongAgo;
    if (deadline == kLongAgo) on_running_();
    if (is_overdue) move_thread_to(core);
    if (is_overdue || core == sleep_.get_core()) leave_core(core);
    condition.wait_for(lock, stop, time_left > 0s ? std::min(time_left, kMaxCheckInterval) : kMaxLateness,
                       [] { return false; });
  }
}

cpu_set_t ThreadWatchdog::read_allowed_cores() const {
  cpu_set_t cores{};
  sched_getaffinity(thread_id_, sizeof cores, &cores);
  return cores;
}

// This fails, without harm, if there is no other core.
void ThreadWatchdog::leave_core(int core) const {
  cpu_set_t cores = read_allowed_cores();
  CPU_CLR(core, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

// The thread stays in the run queue of `core` when its affinity is restored.
void ThreadWatchdog::move_thread_to(int core) const {
  const cpu_set_t allowed_cores = read_allowed_cores();
  if (!CPU_ISSET(core, &allowed_cores)) return;
  cpu_set_t target_cores{};
  CPU_SET(core, &target_cores);
  sched_setaffinity(thread_id_, sizeof target_cores, &target_cores);
  wake_();
  sched_setaffinity(thread_id_, sizeof allowed_cores, &allowed_cores);
}

}  // namespace feedrelay
