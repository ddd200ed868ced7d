#include "app/cli/process_setup.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>
#include <cstdio>
#include <thread>
#include <tuple>

#include "platform/file_descriptor.h"
#include "platform/signal_watcher.h"

namespace feedrelay {
namespace {

bool has_default_action(int signal_number) {
  struct sigaction action {};
  return sigaction(signal_number, nullptr, &action) == 0 && action.sa_handler == SIG_DFL;
}

// These terminate a process by default, although they report no fault and request no stop. A handler that a preloaded
// profiler has installed stays.
void ignore_unused_signals() {
  std::vector<int> numbers{SIGUSR1, SIGUSR2, SIGVTALRM, SIGPROF, SIGIO, SIGPWR, SIGSTKFLT, SIGXCPU};
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) numbers.push_back(number);
  for (const int number : numbers) {
    // Emulators and Valgrind reserve some of the real-time signals.
    if (has_default_action(number)) std::ignore = std::signal(number, SIG_IGN);
  }
}

}  // namespace

void prepare_process() {
  // Private, connection and payload keys are all over the heap and the stacks. RLIMIT_CORE would not stop a dump to a
  // pipe, such as systemd-coredump's.
  FEEDRELAY_CHECK(prctl(PR_SET_DUMPABLE, 0) == 0);
  // The write that finds a closed pipe, or the file size limit, fails with EPIPE or EFBIG instead.
  for (const int number : {SIGPIPE, SIGXFSZ}) FEEDRELAY_CHECK(std::signal(number, SIG_IGN) != SIG_ERR);
  ignore_unused_signals();
  // The next file would take the descriptor of a closed standard stream, and receive the logs or the media. The
  // placeholder is opened for the opposite direction, so that using the stream still fails with EBADF.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
  // A site needs 8 descriptors per feed and 2 per decoder. The usual soft limit of 1,024 exists for select(2), which
  // this program does not use.
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

void exit_on_stop_signals(std::optional<StopTimeout> timeout) {
  for (const int number : list_stop_signals()) FEEDRELAY_CHECK(std::signal(number, [](int) { _exit(0); }) != SIG_ERR);
  enforce_stop_deadline(timeout);
}

void prepare_node_signals(std::optional<StopTimeout> timeout) {
  exit_on_stop_signals(timeout);
  SignalWatcher::queue_signal(SIGHUP);
}

std::vector<int> list_interrupt_signals() {
  struct sigaction action {};
  FEEDRELAY_CHECK(sigaction(SIGHUP, nullptr, &action) == 0);
  return action.sa_handler == SIG_IGN ? list_stop_signals() : list_stop_signals({SIGHUP});
}

void schedule_exit(Duration timeout, int exit_status) {
  std::thread([=] {
    std::this_thread::sleep_for(timeout);
    _exit(exit_status);
  }).detach();
}

Result<> flush_standard_output() {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return {};
  return make_error("cannot write to the standard output: {}", describe_errno());
}

}  // namespace feedrelay
