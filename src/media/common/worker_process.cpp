#include "media/common/worker_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstring>

namespace feedrelay {
namespace {

constexpr int kChannelDescriptor = 3;
// The kernel doubles it. It is within the default of net.core.wmem_max.
constexpr int kSendBufferBytes = 200 << 10;

// Returns an errno value, or 0.
int spawn_worker(std::string argument, int channel, int kill_pipe, pid_t& process_id) {
  sigset_t blocked_signals;
  sigfillset(&blocked_signals);
  for (const int number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP, SIGTSTP})
    sigdelset(&blocked_signals, number);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &blocked_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  int error = posix_spawn_file_actions_adddup2(&actions, kill_pipe, STDIN_FILENO);
  if (error == 0) error = posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  if (error == 0) error = posix_spawn_file_actions_adddup2(&actions, channel, kChannelDescriptor);
  if (error == 0) error = posix_spawn_file_actions_addclosefrom_np(&actions, kChannelDescriptor + 1);
  const std::array<char*, 3> arguments{program_invocation_short_name, argument.data(), nullptr};
  if (error == 0) error = posix_spawn(&process_id, "/proc/self/exe", &actions, &attributes, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  return error;
}

}  // namespace

WorkerChannel WorkerChannel::open_inherited() { return WorkerChannel(FileDescriptor(kChannelDescriptor)); }

bool WorkerChannel::send_message(Bytes header, Bytes body) const {
  std::array<iovec, 2> parts{
      {{const_cast<uint8_t*>(header.data()), header.size()}, {const_cast<uint8_t*>(body.data()), body.size()}}};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return TEMP_FAILURE_RETRY(sendmsg(socket_.get(), &message, MSG_NOSIGNAL)) > 0;
}

std::optional<Bytes> WorkerChannel::receive_message(Duration timeout) {
  pollfd entry{.fd = socket_.get(), .events = POLLIN};
  if (poll(&entry, 1, static_cast<int>(timeout / 1ms)) <= 0) return Bytes();
  const ssize_t size = recv(socket_.get(), message_.data(), message_.size(), MSG_DONTWAIT);
  if (size > 0) return Bytes(message_).first(static_cast<size_t>(size));
  // ECONNRESET precedes the last messages of a peer that has left some of ours unread.
  return size < 0 && (errno == EAGAIN || errno == ECONNRESET) ? std::optional(Bytes()) : std::nullopt;
}

void WorkerChannel::shut_down() const { shutdown(socket_.get(), SHUT_RDWR); }

Result<std::unique_ptr<WorkerProcess>> WorkerProcess::start(std::string argument) {
  constexpr std::string_view kContext = "cannot start a worker process";
  std::unique_ptr<WorkerProcess> process(new WorkerProcess);
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) return make_system_error(kContext);
  for (const int end : ends) setsockopt(end, SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof kSendBufferBytes);
  process->channel_ = std::make_shared<WorkerChannel>(FileDescriptor(ends[0]));
  const FileDescriptor worker_socket(ends[1]);
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return make_system_error(kContext);
  const FileDescriptor worker_pipe(ends[0]);
  process->kill_pipe_ = FileDescriptor(ends[1]);
  errno = spawn_worker(std::move(argument), worker_socket.get(), worker_pipe.get(), process->process_id_);
  if (errno != 0) return make_system_error(fmt::format("{} from /proc/self/exe", kContext));
  // PR_SET_PDEATHSIG would act at the end of the calling thread, and a hung worker would not read an end of file.
  if (fcntl(worker_pipe.get(), F_SETOWN, process->process_id_) != 0 ||
      fcntl(worker_pipe.get(), F_SETSIG, SIGKILL) != 0 || fcntl(worker_pipe.get(), F_SETFL, O_ASYNC) != 0)
    return make_system_error(kContext);
  return process;
}

std::string WorkerProcess::terminate() {
  const pid_t process_id = std::exchange(process_id_, 0);
  if (process_id > 0) kill(process_id, SIGKILL);
  int status = 0;
  if (process_id <= 0 || TEMP_FAILURE_RETRY(waitpid(process_id, &status, 0)) < 0) return "unknown status";
  if (WIFSIGNALED(status)) return fmt::format("signal {}, {}", WTERMSIG(status), strsignal(WTERMSIG(status)));
  return fmt::format("exit status {}", WEXITSTATUS(status));
}

}  // namespace feedrelay
