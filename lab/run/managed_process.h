// A node or a synthetic publisher, across its restarts.
#pragma once

#include <future>
#include <thread>

#include "lab/run/cpu_throttle.h"
#include "lab/run/run_context.h"

namespace feedrelay::lab {

class ManagedProcess {
 public:
  // `output_descriptor` becomes a publisher's standard output.
  ManagedProcess(RunContext& context, Host host, int output_descriptor);

  // Replaces the previous process, if any, after applying what its stops did to the disk.
  Result<> start();
  // `event` is a kill, wipe_disk or drain.
  void stop(const PlannedEvent& event);
  void kill();
  // Kills the process, and deletes its data.
  void destroy();
  void set_paused(bool is_paused);
  // In cores, for this process and its successors. Empty: no limit.
  void set_cpu_limit(std::optional<double> cores);
  // Fails, once, if the process has exited although the lab did not stop it.
  Result<> check_running();

  bool is_running() const { return process_ && !is_stopped_; }
  pid_t get_pid() const { return process_->get_pid(); }
  const std::string& get_name() const { return name_; }
  std::string get_role() const;
  // Both include earlier processes.
  Duration read_cpu_time() const;
  ProcessUsage read_usage();

 private:
  void update_throttle();
  Result<> prepare_disk();
  Result<ProcessOptions> make_options();
  std::vector<std::string> list_arguments() const;
  std::filesystem::path get_data_directory() const { return disk_directory_ / "data"; }

  RunContext& context_;
  Host host_;
  int output_descriptor_;
  std::string name_;
  bool has_disk_;
  bool logs_changes_;
  std::filesystem::path disk_directory_;  // The data directory and the undo logs.
  std::vector<std::filesystem::path> undo_logs_;
  size_t start_count_ = 0;
  bool is_stopped_ = false;
  bool is_paused_ = false;
  std::optional<double> cpu_limit_cores_;
  bool has_lost_power_ = false;
  bool is_wiped_ = false;
  std::future<void> removal_;
  ProcessUsage earlier_usage_;
  std::unique_ptr<ChildProcess> process_;
  std::optional<CpuThrottle> throttle_;
  // The pages of a killed process, kept for its successor, which on a real host would find its memory in place.
  std::jthread page_holder_;
};

}  // namespace feedrelay::lab
