// The subscriptions that one real `feedrelay subscribe` process serves, judged from its UDP outputs and its events.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "lab/check/output_set.h"
#include "lab/run/run_context.h"
#include "platform/udp_socket.h"

namespace feedrelay::lab {

// The process sends its payloads to a socket of the lab. Its standard output, which carries the events, is a socket
// connected to the same one. So both arrive in stream order, with the kernel's receive timestamps. Each output has its
// own source address.
class ProcessSubscription {
 public:
  // Starts the process. A failure to do so fails the run.
  ProcessSubscription(RunContext& context, Checker& checker, std::vector<size_t> indexes);

  bool is_admitted(size_t index) const;
  // Tells the checker of subscription `index`. The process ends when its last output leaves.
  void apply_event(size_t index, const PlannedEvent& event);
  void set_paused(bool is_paused);
  // Judges what the process has released so far, and ends it.
  void finish();
  ProcessUsage read_usage() { return process_ ? process_->read_usage() : ProcessUsage{}; }

 private:
  Result<> open_sockets();
  Result<> start_process();
  void read_output();
  OutputSet& get_stream(size_t index) { return streams_.at(context_.plan.subscriptions[index].feed); }
  void judge_payload(Duration time, const SocketAddress& source, Bytes payload);
  void judge_event(Duration time, Bytes line);

  RunContext& context_;
  std::vector<size_t> indexes_;          // Into Plan::subscriptions, in the order of the --output options.
  std::map<size_t, OutputSet> streams_;  // By feed.
  bool has_finished_ = false;
  UdpSocket socket_;
  UdpSocket event_socket_;
  std::optional<Watcher> watcher_;
  std::unique_ptr<ChildProcess> process_;
};

}  // namespace feedrelay::lab
