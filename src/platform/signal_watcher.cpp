#include "platform/signal_watcher.h"

#include <fcntl.h>

#include <algorithm>

#include "core/base/error.h"
#include "platform/stop_deadline.h"
#include "platform/system_call.h"

namespace feedrelay {
namespace {

constexpr std::array kStopSignals{SIGINT, SIGTERM, SIGQUIT, SIGALRM};

// Never closed, because a handler may still be running on another thread.
std::array<int, 2> signal_pipe{-1, -1};

int open_signal_pipe() {
  if (signal_pipe[0] < 0) require_success(pipe2(signal_pipe.data(), O_CLOEXEC | O_NONBLOCK), "cannot create a pipe");
  return signal_pipe[0];
}

void forward_signal(int signal_number) {
  const int saved_errno = errno;
  [[maybe_unused]] const ssize_t size = write(signal_pipe[1], &signal_number, sizeof signal_number);
  if (std::ranges::count(kStopSignals, signal_number) > 0) record_stop_signal();
  errno = saved_errno;
}

// Returns the previous action.
struct sigaction install_handler(int signal_number) {
  struct sigaction action {};
  action.sa_handler = forward_signal;
  action.sa_flags = SA_RESTART;
  struct sigaction previous_action {};
  FEEDRELAY_CHECK(sigaction(signal_number, &action, &previous_action) == 0);
  return previous_action;
}

}  // namespace

std::vector<int> list_stop_signals(const std::vector<int>& other_signals) {
  std::vector<int> numbers(kStopSignals.begin(), kStopSignals.end());
  numbers.insert(numbers.end(), other_signals.begin(), other_signals.end());
  return numbers;
}

SignalWatcher::SignalWatcher(EventLoop& loop, const std::vector<int>& signal_numbers, Callback on_signal)
    : watcher_(loop, open_signal_pipe(), [on_signal = std::move(on_signal)](Instant now) {
        int signal_number = 0;
        if (read(signal_pipe[0], &signal_number, sizeof signal_number) > 0) on_signal(now, signal_number);
      }) {
  for (const int number : signal_numbers) previous_actions_[number] = install_handler(number);
}

void SignalWatcher::queue_signal(int signal_number) {
  open_signal_pipe();
  install_handler(signal_number);
}

SignalWatcher::~SignalWatcher() {
  for (const auto& [number, action] : previous_actions_) sigaction(number, &action, nullptr);
}

}  // namespace feedrelay
