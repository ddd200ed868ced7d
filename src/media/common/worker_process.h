// A child process that runs this program's executable, and the message channel between the two.
#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <string>

#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/base/units.h"
#include "platform/file_descriptor.h"

namespace feedrelay {

// Reliable and ordered. Any thread may send, and one receives.
class WorkerChannel {
 public:
  static constexpr size_t kMaxMessageBytes = 96 << 10;

  explicit WorkerChannel(FileDescriptor socket) : socket_(std::move(socket)) {}
  // In a worker process: the channel to its parent.
  static WorkerChannel open_inherited();

  // Sends the concatenation, which is not empty. Blocks while the channel is full. Returns false if it is closed.
  bool send_message(Bytes header, Bytes body) const;
  // The result is valid until the next call. It is empty after `timeout`, and nothing if the channel is closed.
  std::optional<Bytes> receive_message(Duration timeout);
  // Ends the calls that block at either end.
  void shut_down() const;

 private:
  FileDescriptor socket_;
  Buffer message_ = Buffer(kMaxMessageBytes);
};

// The kernel kills the worker when this process ends in any way. The worker blocks the signals that ask a process to
// stop or reload, because a terminal and systemd send them to both. Of the descriptors it inherits only stderr.
class WorkerProcess {
 public:
  // Runs the file that this process was started from, even if an upgrade has replaced it, with the single `argument`.
  static Result<std::unique_ptr<WorkerProcess>> start(std::string argument);
  WorkerProcess(const WorkerProcess&) = delete;
  ~WorkerProcess() { terminate(); }

  const std::shared_ptr<WorkerChannel>& get_channel() const { return channel_; }
  // Kills the worker and waits for its end. Returns how it has ended, as in "exit status 1".
  std::string terminate();

 private:
  WorkerProcess() = default;

  pid_t process_id_ = 0;
  std::shared_ptr<WorkerChannel> channel_;
  FileDescriptor kill_pipe_;  // The write end. Closing it sends SIGKILL to the worker.
};

}  // namespace feedrelay
