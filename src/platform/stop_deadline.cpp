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

sem_t stop_signals;
std::atomic<bool> is_enforced = false;

// Returns false after `timeout`.
bool wait_for_stop_signal(std::optional<Duration> timeout) {
  timespec deadline{};
  clock_gettime(CLOCK_MONOTONIC, &deadline);
  const Duration time = deadline.tv_sec * 1s + deadline.tv_nsec * 1ns + timeout.value_or(0s);
  deadline = {time / 1s, (time % 1s).count()};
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
  if (is_enforced) sem_post(&stop_signals);
}

}  // namespace feedrelay
