#include "lab/run/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "lab/run/proc_file.h"

namespace feedrelay::lab {
namespace {

constexpr size_t kLogTailLineCount = 3;
constexpr int kCannotExecuteStatus = 127;

// `strings` outlive the result.
std::vector<char*> list_pointers(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> merge_environment(const std::vector<std::string>& additions) {
  std::vector<std::string> environment = additions;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::string_view name = text.substr(0, text.find('=') + 1);
    const auto has_name = [&](const std::string& addition) { return addition.starts_with(name); };
    if (std::none_of(additions.begin(), additions.end(), has_name)) environment.emplace_back(text);
  }
  return environment;
}

// vfork, because fork would stall the load generator's threads while it copies their page tables, and posix_spawn
// cannot set the parent-death signal.
pid_t spawn_process(char* const* arguments, char* const* environment, const std::array<int, 3>& standard_files,
                    const ProcessOptions& options) {
  const pid_t parent = getpid();
  // NOLINTBEGIN(clang-analyzer-security.insecureAPI.vfork, clang-analyzer-unix.Vfork)
  const pid_t pid = vfork();
  if (pid != 0) return pid;
  setpgid(0, 0);
  set_priority(options.priority);
  if (options.cores) sched_setaffinity(0, sizeof *options.cores, &*options.cores);
  if (!options.outlives_parent) prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(standard_files[0], STDIN_FILENO);
  dup2(standard_files[1], STDOUT_FILENO);
  dup2(standard_files[2], STDERR_FILENO);
  if (getppid() == parent) execve(arguments[0], arguments, environment);
  _exit(kCannotExecuteStatus);
  // NOLINTEND(clang-analyzer-security.insecureAPI.vfork, clang-analyzer-unix.Vfork)
}

}  // namespace

Pipe::Pipe() {
  std::array<int, 2> ends{};
  FEEDRELAY_CHECK(pipe2(ends.data(), O_CLOEXEC) == 0);
  read_end = FileDescriptor(ends[0]);
  write_end = FileDescriptor(ends[1]);
}

void ProcessUsage::merge(const ProcessUsage& other) {
  cpu_time += other.cpu_time;
  peak_rss_bytes = std::max(peak_rss_bytes, other.peak_rss_bytes);
}

Result<std::unique_ptr<ChildProcess>> ChildProcess::start(const ProcessOptions& options) {
  const std::string& program = options.arguments.front();
  if (access(program.c_str(), X_OK) != 0) return make_file_error("execute", program);
  const FileDescriptor null_input(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const FileDescriptor log(open(options.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log.is_open()) return make_file_error("open", options.log_path);

  const std::vector<std::string> environment = merge_environment(options.environment);
  const pid_t pid = spawn_process(
      list_pointers(options.arguments).data(), list_pointers(environment).data(),
      {options.standard_input.value_or(null_input.get()), options.standard_output.value_or(log.get()), log.get()},
      options);
  if (pid < 0) return make_file_error("start", program);
  return std::unique_ptr<ChildProcess>(new ChildProcess(pid, options.log_path));
}

ChildProcess::~ChildProcess() {
  kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

void ChildProcess::send_signal(int signal_number) {
  read_usage();
  kill(pid_, signal_number);
}

std::optional<int> ChildProcess::poll_exit_status() const {
  siginfo_t info{};
  if (waitid(P_PID, pid_, &info, WEXITED | WNOHANG | WNOWAIT) != 0 || info.si_pid == 0) return std::nullopt;
  return info.si_code == CLD_EXITED ? info.si_status : 128 + info.si_status;
}

void ChildProcess::wait_for_exit() const {
  siginfo_t info{};
  TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &info, WEXITED | WNOWAIT));
}

std::string ChildProcess::describe_exit() const {
  std::ifstream log(log_path_);
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    if (lines.size() == kLogTailLineCount) lines.pop_front();
    lines.push_back(std::move(line));
  }
  return fmt::format("exited with status {}; its log ends with: {}", poll_exit_status().value_or(0),
                     fmt::join(lines, " | "));
}

Duration ChildProcess::read_cpu_time() const {
  clockid_t clock{};
  timespec time{};
  FEEDRELAY_CHECK(clock_getcpuclockid(pid_, &clock) == 0 && clock_gettime(clock, &time) == 0);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

// Not ru_maxrss, which after vfork includes the parent's memory. So may VmHWM for a moment after the start, which is
// why each reading replaces the last. A process that has exited has none.
ProcessUsage ChildProcess::read_usage() {
  const double bytes = read_proc_bytes(fmt::format("/proc/{}/status", pid_), "VmHWM:");
  if (bytes > 0) peak_rss_bytes_ = bytes;
  return {read_cpu_time(), peak_rss_bytes_};
}

std::filesystem::path get_sibling_path(std::string_view file_name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(file_name);
}

}  // namespace feedrelay::lab
