// Threads that make blocking file system calls.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <csignal>
#include <thread>

namespace feedrelay {

// The thread inherits a full signal mask, so that signals reach the host's threads.
template <class Function>
std::thread start_disk_thread(Function function) {
  sigset_t all_signals;
  sigset_t host_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &host_signals);
  const absl::Cleanup restore_signals = [&] { pthread_sigmask(SIG_SETMASK, &host_signals, nullptr); };
  return std::thread(std::move(function));
}

}  // namespace feedrelay
