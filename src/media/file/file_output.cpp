#include "media/file/file_output.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <climits>
#include <mutex>
#include <thread>

#include "core/base/limited_log.h"
#include "media/common/named_pipe.h"
#include "media/common/write_deadline.h"
#include "media/file/recording_output.h"
#include "platform/file_descriptor.h"

namespace feedrelay {
namespace {

// The default of /proc/sys/fs/pipe-max-size: 300 ms at 27.5 Mbit/s.
constexpr int kPipeBytes = 1 << 20;
constexpr Duration kReopenInterval = 50ms;

// The reader of a pipe or Unix socket is live, so nothing is queued beyond the kernel's buffer. The reader of a named
// pipe may leave and return.
class PipeOutput final : public Output {
 public:
  PipeOutput(std::string path, bool is_named) : path_(std::move(path)), is_named_(is_named) {}
  // The standard output shares its flags with the other processes that write to it.
  ~PipeOutput() override {
    stop_watching();
    fcntl(descriptor_.get(), F_SETFL, original_flags_);
  }

  bool is_connected(Instant now) override {
    if (is_connected_ && has_reader_left_) disconnect_reader(now);
    if (is_connected_ || now < reopen_time_) return is_connected_;
    stop_watching();
    reopen_time_ = now + kReopenInterval;
    descriptor_ = open_pipe();
    // WriteDeadline replaces descriptor_ for a moment, which poll would take for the reader's exit.
    FileDescriptor watched_descriptor(fcntl(descriptor_.get(), F_DUPFD_CLOEXEC, 0));
    if (!watched_descriptor.is_open()) return false;
    original_flags_ = fcntl(descriptor_.get(), F_GETFL);
    fcntl(descriptor_.get(), F_SETFL, original_flags_ | O_NONBLOCK);
    // Each of these fails on the other kind of descriptor.
    fcntl(descriptor_.get(), F_SETPIPE_SZ, kPipeBytes);
    setsockopt(descriptor_.get(), SOL_SOCKET, SO_SNDBUF, &kPipeBytes, sizeof kPipeBytes);
    if (is_named_) start_watching(std::move(watched_descriptor));
    is_connected_ = true;
    return true;
  }

  // pipe(7): a write of at most PIPE_BUF bytes is atomic, so no packet is ever written in part. A Unix socket takes
  // such a write as one buffer, or not at all.
  Result<size_t> write(Instant now, Instant deadline, std::span<const Bytes> payloads) override {
    size_t count = 0;
    while (count < payloads.size() && is_connected(now)) {
      vectors_.clear();
      size_t size = 0;
      for (const Bytes payload : payloads.subspan(count)) {
        size += payload.size();
        if (size > PIPE_BUF || vectors_.size() == IOV_MAX) break;
        vectors_.push_back({const_cast<uint8_t*>(payload.data()), payload.size()});
      }
      if (const int error = write_vectors(deadline); error != 0) return handle_error(now, error, count);
      count += vectors_.size();
    }
    return count;
  }

 private:
  // The reader may have removed the pipe, or replaced it. fifo(7): a non-blocking open fails while there is no reader.
  FileDescriptor open_pipe() const {
    if (path_ == "-") return FileDescriptor(dup(STDOUT_FILENO));
    FileDescriptor descriptor(open(path_.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
    struct stat status {};
    if (fstat(descriptor.get(), &status) != 0 || !S_ISFIFO(status.st_mode)) return {};
    return descriptor;
  }

  // A pipe keeps its unread bytes for the next reader while any end is open, so this closes it as soon as the reader
  // leaves, whether or not a packet is due.
  void watch_reader(FileDescriptor watched_descriptor) {
    std::array<pollfd, 2> entries{{{watched_descriptor.get(), 0}, {stop_event_.get(), POLLIN}}};
    while (poll(entries.data(), entries.size(), -1) < 0 && errno == EINTR) continue;
    const std::lock_guard lock(mutex_);
    watched_descriptor = {};
    descriptor_ = {};
    has_reader_left_ = true;
  }

  // Without the thread, only the next write notices that the reader has left.
  void start_watching(FileDescriptor watched_descriptor) {
    try {
      thread_ = std::thread(&PipeOutput::watch_reader, this, std::move(watched_descriptor));
    } catch (const std::system_error& error) {
      log_limited(spdlog::level::warn, "cannot create a thread to watch the reader of \"{}\": {}", path_, error.what());
    }
  }

  void stop_watching() {
    if (!thread_.joinable()) return;
    eventfd_t count = 1;
    eventfd_write(stop_event_.get(), count);
    thread_.join();
    eventfd_read(stop_event_.get(), &count);
    has_reader_left_ = false;
  }

  void disconnect_reader(Instant now) {
    if (thread_.joinable()) {
      eventfd_write(stop_event_.get(), 1);
    } else {
      descriptor_ = {};
    }
    is_connected_ = false;
    // The absence must be seen, so that the next reader starts at a keyframe.
    reopen_time_ = now + kReopenInterval;
  }

  // Returns 0 or an errno value, which is ETIME after `deadline`.
  int write_vectors(Instant deadline) {
    const std::lock_guard lock(mutex_);
    if (has_reader_left_) return EPIPE;
    const WriteDeadline write_deadline(descriptor_.get(), deadline);
    if (write_deadline.has_expired()) return ETIME;
    if (writev(descriptor_.get(), vectors_.data(), static_cast<int>(vectors_.size())) >= 0) return 0;
    return write_deadline.has_expired() ? ETIME : errno;
  }

  Result<size_t> handle_error(Instant now, int error, size_t written_count) {
    if (error == EAGAIN || error == ETIME) return written_count;
    if (error != EPIPE || !is_named_) return make_error("cannot write to \"{}\": {}", path_, describe_errno(error));
    disconnect_reader(now);
    return written_count;
  }

  std::string path_;
  bool is_named_;
  std::mutex mutex_;  // For descriptor_, while thread_ runs.
  FileDescriptor descriptor_;
  bool is_connected_ = false;
  std::atomic<bool> has_reader_left_ = false;
  const FileDescriptor stop_event_{eventfd(0, EFD_CLOEXEC)};
  std::thread thread_;
  int original_flags_ = 0;
  Instant reopen_time_ = kLongAgo;
  std::vector<iovec> vectors_;
};

// Node.js and socat, among others, give a child process a socket in place of a pipe.
bool is_unix_socket(int descriptor) {
  int domain = 0;
  socklen_t size = sizeof domain;
  return getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0 && domain == AF_UNIX;
}

}  // namespace

Result<std::unique_ptr<Output>> open_file_output(const std::string& path, bool appends) {
  struct stat status {};
  const bool exists = (path == "-" ? fstat(STDOUT_FILENO, &status) : stat(path.c_str(), &status)) == 0;
  if (exists && S_ISFIFO(status.st_mode)) return std::make_unique<PipeOutput>(path, is_named_pipe(path));
  if (path == "-" && is_unix_socket(STDOUT_FILENO)) return std::make_unique<PipeOutput>(path, false);
  return open_recording_output(path, appends);
}

}  // namespace feedrelay
