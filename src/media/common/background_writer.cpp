#include "media/common/background_writer.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "core/base/units.h"
#include "media/common/named_pipe.h"

namespace feedrelay {
namespace {

// 15 s of a feed at 35 Mbit/s.
constexpr size_t kMaxQueuedBytes = size_t{64} << 20;
// The queue consists of chunks, so that an append never copies more than this of what is already queued.
constexpr size_t kChunkBytes = size_t{256} << 10;
constexpr size_t kMaxWriteBytes = size_t{1} << 20;
constexpr Duration kProgressTimeout = 3s;
// A pause after a small write collects the next one, which saves wake-ups.
constexpr Duration kWriteInterval = 5ms;
constexpr Duration kRetryInterval = 100ms;

// fifo(7): this fails with ENXIO while there is no reader.
FileDescriptor open_named_pipe(const std::string& path) {
  return FileDescriptor(open(path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
}

}  // namespace

struct BackgroundWriter::State {
  std::string path;
  FileDescriptor descriptor;
  bool must_truncate = false;
  bool retries_writes = false;
  bool is_regular_file = false;

  std::mutex mutex;
  std::condition_variable has_changed;
  std::deque<Buffer> queue;
  size_t unwritten_bytes = 0;  // In the queue or in a write.
  Result<> result;             // Of the last write.
  uint64_t write_count = 0;
  bool is_closed = false;

  // Returns false if the writer is closed first.
  bool wait_for_reader() {
    while (!descriptor.is_open()) {
      FileDescriptor pipe = is_named_pipe(path) ? open_named_pipe(path) : FileDescriptor();
      std::unique_lock lock(mutex);
      descriptor = std::move(pipe);
      has_changed.notify_all();
      if (!descriptor.is_open() && has_changed.wait_for(lock, kRetryInterval, [this] { return is_closed; }))
        return false;
    }
    return true;
  }

  void write_queue() {
    if (!wait_for_reader()) return;
    Buffer bytes;
    while (take_queue(bytes)) {
      if (std::exchange(must_truncate, false) && ftruncate(descriptor.get(), 0) != 0 && errno != EINVAL) {
        return record_write(-1);
      }
      for (size_t offset = 0; offset < bytes.size();) {
        const ssize_t size = write(descriptor.get(), &bytes[offset], std::min(kMaxWriteBytes, bytes.size() - offset));
        if (size < 0 && (errno == EINTR || errno == EAGAIN)) {
          // The standard output may have been inherited in non-blocking mode.
          pollfd entry{descriptor.get(), POLLOUT};
          poll(&entry, 1, -1);
          continue;
        }
        record_write(size);
        if (size < 0 && !wait_for_retry()) return;
        offset += static_cast<size_t>(std::max<ssize_t>(size, 0));
      }
      if (bytes.size() < kChunkBytes) std::this_thread::sleep_for(kWriteInterval);
    }
  }

  // Waits for the first chunk. Returns false if the writer is closed.
  bool take_queue(Buffer& bytes) {
    bytes = Buffer();
    std::unique_lock lock(mutex);
    has_changed.wait(lock, [this] { return is_closed || !queue.empty(); });
    if (is_closed) return false;
    bytes = std::move(queue.front());
    queue.pop_front();
    return true;
  }

  bool wait_for_retry() {
    std::unique_lock lock(mutex);
    return retries_writes && !has_changed.wait_for(lock, kRetryInterval, [this] { return is_closed; });
  }

  void record_write(ssize_t size) {
    const int error = errno;
    const std::lock_guard lock(mutex);
    const bool has_failed = !std::exchange(result, {});
    if (size < 0) result = make_error("cannot write to \"{}\": {}", path, describe_errno(error));
    if (size < 0 && retries_writes && !has_failed && !is_closed)
      spdlog::error("{}; still trying", result.error().message);
    ++write_count;
    unwritten_bytes -= static_cast<size_t>(std::max<ssize_t>(size, 0));
    has_changed.notify_all();
  }
};

Result<FileDescriptor> open_for_writing(const std::string& path, int flags) {
  if (is_named_pipe(path)) {
    if (FileDescriptor pipe = open_named_pipe(path); pipe.is_open() || errno == ENXIO) return pipe;
  }
  FileDescriptor descriptor(path == "-" ? dup(STDOUT_FILENO)
                                        : open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | flags, 0666));
  if (!descriptor.is_open()) return make_system_error(fmt::format("cannot open \"{}\" for writing", path));
  return descriptor;
}

Result<std::unique_ptr<BackgroundWriter>> open_recording_writer(const std::string& path, bool appends) {
  if (path == "-" && isatty(STDOUT_FILENO) != 0) return make_error("the standard output is a terminal; redirect it");
  const auto mode = appends || path == "-" ? BackgroundWriter::Mode::kAppend : BackgroundWriter::Mode::kReplace;
  return open_for_writing(path, appends ? O_APPEND : 0).map([&](FileDescriptor descriptor) {
    return std::make_unique<BackgroundWriter>(path, std::move(descriptor), mode);
  });
}

BackgroundWriter::BackgroundWriter(std::string path, FileDescriptor descriptor, Mode mode)
    : state_(std::make_shared<State>()) {
  state_->path = std::move(path);
  state_->descriptor = std::move(descriptor);
  state_->must_truncate = mode == Mode::kReplace;
  state_->retries_writes = mode == Mode::kRetry;
  struct stat status {};
  state_->is_regular_file = fstat(state_->descriptor.get(), &status) == 0 && S_ISREG(status.st_mode);
  std::thread([state = state_] { state->write_queue(); }).detach();
}

BackgroundWriter::~BackgroundWriter() {
  const std::lock_guard lock(state_->mutex);
  state_->is_closed = true;
  state_->has_changed.notify_all();
}

Result<bool> BackgroundWriter::append(std::span<const Bytes> parts) {
  const std::lock_guard lock(state_->mutex);
  if (!state_->result && !state_->retries_writes) return tl::unexpected(state_->result.error());
  if (state_->unwritten_bytes > kMaxQueuedBytes) return false;
  for (const Bytes part : parts) {
    if (part.empty()) continue;
    if (state_->queue.empty() || state_->queue.back().size() >= kChunkBytes) state_->queue.emplace_back();
    Buffer& chunk = state_->queue.back();
    chunk.insert(chunk.end(), part.begin(), part.end());
    state_->unwritten_bytes += part.size();
  }
  state_->has_changed.notify_all();
  return true;
}

// A write to a frozen file system blocks despite RWF_NOWAIT.
Result<bool> BackgroundWriter::append_immediately(Bytes bytes) {
  if (const std::lock_guard lock(state_->mutex);
      state_->unwritten_bytes == 0 && !state_->must_truncate && !state_->is_regular_file) {
    const iovec vector{const_cast<uint8_t*>(bytes.data()), bytes.size()};
    const ssize_t size = pwritev2(state_->descriptor.get(), &vector, 1, -1, RWF_NOWAIT);
    bytes = bytes.subspan(static_cast<size_t>(std::max<ssize_t>(size, 0)));
  }
  return bytes.empty() ? true : append({&bytes, 1});
}

size_t BackgroundWriter::count_unwritten_bytes() const {
  const std::lock_guard lock(state_->mutex);
  return state_->unwritten_bytes;
}

Result<> BackgroundWriter::flush() {
  std::unique_lock lock(state_->mutex);
  // The reader of an empty recording must see its end too.
  if (!state_->retries_writes &&
      !state_->has_changed.wait_for(lock, kProgressTimeout, [this] { return state_->descriptor.is_open(); })) {
    return make_error("\"{}\" has no reader", state_->path);
  }
  // An earlier failure may have passed, so one more write is awaited.
  for (bool awaits_retry = state_->retries_writes; (state_->result || awaits_retry) && state_->unwritten_bytes > 0;
       awaits_retry = false) {
    const size_t previous_bytes = state_->unwritten_bytes;
    const auto has_progressed = [&, count = state_->write_count] { return state_->write_count != count; };
    if (!state_->has_changed.wait_for(lock, kProgressTimeout, has_progressed)) {
      return make_error("\"{}\" is blocked; its last {} bytes were not written", state_->path, previous_bytes);
    }
  }
  return state_->result;
}

}  // namespace feedrelay
