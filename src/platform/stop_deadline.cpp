#include "platform/stop_deadline.h"

#include <pthread.h>
#include <semaphore.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <ctime>
#include <thread>

namespace feedrelay {
namespace {

// timeout(1) signals its child and then the child's process group. That is one request.
constexpr Duration kMinSignalInterval = 100ms;

sem_t stop_signals;
std::atomic<Duration> last_signal_time{-kMinSignalInterval};
std::atomic<bool> is_enforced = false;

// Async-signal-safe.
Duration read_clock() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

// Returns false after `timeout`.
bool wait_for_stop_signal(std::optional<Duration> timeout) {
  const Duration time = read_clock() + timeout.value_or(0s);
  const timespec deadline{time / 1s, (time % 1s).count()};
  while ((timeout ? sem_clockwait(&stop_signals, CLOCK_MONOTONIC, &deadline) : sem_wait(&stop_signals)) != 0) {
    if (errno != EINTR) return false;
  }
  return true;
}

}  // namespace

void enforce_stop_deadline(std::optional<StopTimeout> timeout) {
  sem_init(&stop_signals, 0, 0);
  is_enforced = true;
  std::thread([timeout] {
    pthread_setname_np(pthread_self(), "stop-deadline");
    wait_for_stop_signal(std::nullopt);
    if (!wait_for_stop_signal(timeout ? std::optional(timeout->duration) : std::nullopt))
      _exit(timeout.value().exit_status);
    std::this_thread::sleep_for(kExitTimeout);
    _exit(0);
  }).detach();
}

void record_stop_signal() {
  const Duration now = read_clock();
  Duration last_time = last_signal_time;
  if (is_enforced && now - last_time >= kMinSignalInterval && last_signal_time.compare_exchange_strong(last_time, now))
    sem_post(&stop_signals);
}

}  // namespace feedrelay
