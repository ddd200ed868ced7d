#include "runtime/thread_watchdog.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <utility>

#include "runtime/clock.h"

namespace feedrelay {
namespace {

// Half of a release's tolerance. Each watching thread wakes up at most this often.
constexpr Duration kMaxLateness = 10ms;
// A deadline can also move forward.
constexpr Duration kMaxCheckInterval = 100ms;

}  // namespace

ThreadWatchdog::ThreadWatchdog(std::function<Instant()> get_deadline, std::function<void()> wake)
    : get_deadline_(std::move(get_deadline)), wake_(std::move(wake)), thread_id_(gettid()) {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  if (CPU_COUNT(&cores) < 2) return;
  std::array<cpu_set_t, 2> halves{};
  for (size_t core = 0, core_count = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &cores)) continue;
    cpu_set_t& half = halves[core_count++ % halves.size()];
    CPU_SET(core, &half);
  }
  for (const cpu_set_t& half : halves) {
    threads_.emplace_back([this, half](const std::stop_token& stop) {
      pthread_setname_np(pthread_self(), "watchdog");
      sched_setaffinity(0, sizeof half, &half);
      watch_deadlines(stop);
    });
  }
}

void ThreadWatchdog::watch_deadlines(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  while (!stop.stop_requested()) {
    const Instant now = read_monotonic_clock();
    const Instant deadline = get_deadline_();
    const Duration time_left = deadline + kMaxLateness - now;
    if (time_left <= 0s && deadline != kLongAgo) move_thread_here(deadline);
    condition.wait_for(lock, stop, time_left > 0s ? std::min(time_left, kMaxCheckInterval) : kMaxLateness,
                       [] { return false; });
  }
}

// The thread stays in this core's run queue when its affinity is restored.
void ThreadWatchdog::move_thread_here(Instant deadline) {
  const std::unique_lock lock(move_mutex_, std::try_to_lock);
  const int core = sched_getcpu();
  cpu_set_t allowed_cores{};
  sched_getaffinity(thread_id_, sizeof allowed_cores, &allowed_cores);
  if (!lock || !CPU_ISSET(core, &allowed_cores) || std::exchange(moved_deadline_, deadline) == deadline) return;
  cpu_set_t current_core{};
  CPU_SET(core, &current_core);
  sched_setaffinity(thread_id_, sizeof current_core, &current_core);
  wake_();
  sched_setaffinity(thread_id_, sizeof allowed_cores, &allowed_cores);
}

}  // namespace feedrelay
