// The subscriptions that one real `feedrelay subscribe` process serves, judged from its UDP outputs and its events.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "lab/check/output_set.h"
#include "lab/run/run_context.h"
#include "platform/udp_socket.h"

namespace feedrelay::lab {

// The process sends its payloads to a socket of the lab. Its standard output, which carries the events, is a socket
// connected to the same one. So both arrive in stream order, with the kernel's receive timestamps. Each output has its
// own source address. A process with several outputs takes them from an --outputs file, which it reloads at each join
// and leave.
class ProcessSubscription {
 public:
  ProcessSubscription(RunContext& context, Checker& checker, std::vector<size_t> indexes);

  // `index` is one of `indexes`. The first call starts the process. A failure to do so fails the run.
  void add_output(size_t index);
  bool is_admitted(size_t index) const;
  // Tells the checker of subscription `index`. The process ends when all of `indexes` have left.
  void apply_event(size_t index, const PlannedEvent& event);
  void set_paused(bool is_paused);
  // Judges what the process has released so far, and ends it.
  void finish();
  ProcessUsage read_usage() { return process_ ? process_->read_usage() : ProcessUsage{}; }

 private:
  Result<> open_sockets();
  Result<> start_process();
  std::string format_output_url(size_t index) const;
  std::filesystem::path get_outputs_path() const;
  Result<> write_outputs();
  void reload_outputs();
  void read_output();
  OutputSet& get_stream(size_t index) { return streams_.at(context_.plan.subscriptions[index].feed); }
  void judge_payloads(Duration time, const SocketAddress& source, Bytes batch, size_t segment_bytes);
  void judge_event(Duration time, Bytes line);

  RunContext& context_;
  Checker& checker_;
  std::vector<size_t> indexes_;          // Into Plan::subscriptions, by rank. An output is named by its position here.
  std::map<size_t, OutputSet> streams_;  // By feed.
  std::set<size_t> present_indexes_;
  size_t left_count_ = 0;
  std::set<size_t> written_feeds_;  // Those of the last --outputs file, whose subscriptions a reload keeps.
  bool has_unwritten_change_ = false;
  bool is_reading_outputs_ = true;  // At its start, or since a SIGHUP.
  bool has_started_ = false;
  bool has_finished_ = false;
  UdpSocket socket_;
  UdpSocket event_socket_;
  std::optional<Watcher> watcher_;
  std::unique_ptr<ChildProcess> process_;
};

}  // namespace feedrelay::lab
