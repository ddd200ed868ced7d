// Delivers signals as callbacks of an event loop.
#pragma once

#include <csignal>
#include <functional>
#include <map>
#include <vector>

#include "platform/event_loop.h"

namespace feedrelay {

// The signals that request an orderly stop, followed by `other_signals`.
std::vector<int> list_stop_signals(const std::vector<int>& other_signals = {});

// Works whichever threads exist already. At most one instance may exist at a time.
class SignalWatcher {
 public:
  using Callback = std::function<void(Instant now, int signal_number)>;

  SignalWatcher(EventLoop& loop, const std::vector<int>& signal_numbers, Callback on_signal);
  // Restores the previous handlers.
  ~SignalWatcher();

  // From now on, a `signal_number` that arrives while no instance exists is delivered to the next one.
  static void queue_signal(int signal_number);

 private:
  std::map<int, struct sigaction> previous_actions_;
  Watcher watcher_;
};

}  // namespace feedrelay
