// A subscription that a real `feedrelay subscribe` process serves, judged from its UDP output and its events.
#pragma once

#include <memory>
#include <optional>

#include "lab/check/checker.h"
#include "lab/run/run_context.h"
#include "runtime/udp_socket.h"

namespace feedrelay::lab {

// The process sends its payloads to a socket of the lab. Its standard output, which carries the events, is a socket
// connected to the same one. So both arrive in stream order, with the kernel's receive timestamps.
class ProcessSubscription {
 public:
  // Starts the process. A failure to do so fails the run.
  ProcessSubscription(RunContext& context, Checker& checker, size_t index);

  bool is_admitted() const { return !has_finished_ && checker_.is_accepted(); }
  // Executes a leave, and tells the checker.
  void apply_event(const PlannedEvent& event);
  void set_paused(bool is_paused);
  // Judges what the process has released so far, and ends it.
  void finish();
  ProcessUsage read_usage() { return process_ ? process_->read_usage() : ProcessUsage{}; }

 private:
  Result<> open_sockets();
  Result<> start_process();
  void read_output();
  void judge_event(Duration time, Bytes line);

  RunContext& context_;
  size_t index_;
  SubscriptionChecker checker_;
  bool has_finished_ = false;
  UdpSocket socket_;
  UdpSocket event_socket_;
  std::optional<Watcher> watcher_;
  std::unique_ptr<ChildProcess> process_;
};

}  // namespace feedrelay::lab
