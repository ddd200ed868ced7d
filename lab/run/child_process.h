// A process that the lab has started.
#pragma once

#include <sched.h>
#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/base/error.h"
#include "core/base/units.h"
#include "lab/emulator/scheduling.h"
#include "platform/file_descriptor.h"

namespace feedrelay::lab {

struct ProcessOptions {
  std::vector<std::string> arguments;    // The first is the program's path.
  std::vector<std::string> environment;  // NAME=VALUE entries, in addition to this process's.
  std::filesystem::path log_path;        // Standard error, and by default standard output, are appended to it.
  std::optional<int> standard_input;     // Default: /dev/null.
  std::optional<int> standard_output;
  bool outlives_parent = false;
  Priority priority = Priority::kNormal;
  std::optional<cpu_set_t> cores;  // Default: those of this thread.
};

// Both ends are closed on exec.
struct Pipe {
  Pipe();

  FileDescriptor read_end;
  FileDescriptor write_end;
};

struct ProcessUsage {
  Duration cpu_time{};  // User and kernel time of all threads.
  double peak_rss_bytes = 0;

  // CPU times add up. The peak is that of the largest process.
  void merge(const ProcessUsage& other);
};

// The process has its own process group, so that the terminal's signals reach only the lab. The kernel kills it when
// the thread that started it ends, even by SIGKILL. Destruction kills it and waits.
class ChildProcess {
 public:
  static Result<std::unique_ptr<ChildProcess>> start(const ProcessOptions& options);
  ~ChildProcess();

  pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number);
  // Empty while it runs. For a process that a signal has ended, 128 plus that signal's number.
  std::optional<int> poll_exit_status() const;
  void wait_for_exit() const;
  // The exit status, and the end of the log.
  std::string describe_exit() const;

  Duration read_cpu_time() const;
  // Also valid after the process has ended by send_signal.
  ProcessUsage read_usage();

 private:
  ChildProcess(pid_t pid, std::filesystem::path log_path) : pid_(pid), log_path_(std::move(log_path)) {}

  pid_t pid_;  // Never reused, because only the destructor reaps the process.
  std::filesystem::path log_path_;
  double peak_rss_bytes_ = 0;
};

// The path of a file that is installed next to this program.
std::filesystem::path get_sibling_path(std::string_view file_name);

}  // namespace feedrelay::lab
