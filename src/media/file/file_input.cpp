#include "media/file/file_input.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <thread>

#include "media/common/named_pipe.h"
#include "media/file/stream_pacer.h"
#include "platform/clock.h"

namespace feedrelay {
namespace {

// The thread reads this far ahead of the schedule, so that a slow read does not delay a packet.
constexpr Duration kReadAhead = 250ms;
constexpr Duration kScheduleCheckInterval = 20ms;
// By how much a live writer's clock may be faster than this host's. MPEG-TS allows 30 ppm, and NTP slews by up to 500.
constexpr double kMaxClockError = 0.001;
// Bounds what is still read from a pipe after a signal.
constexpr Duration kMaxBacklogTime = 2s;
// A pipe that is silent for this long has its partial chunk published.
constexpr int kIdleTimeoutMs = 100;
// The default of /proc/sys/fs/pipe-max-size.
constexpr int kPipeBytes = 1 << 20;
constexpr size_t kReadBytes = 48 * kTsDatagramBytes;
// Saves wake-ups: a pipe is read, and due packets are passed on, at most this often. Scheduled times stay exact.
constexpr Duration kDeliveryInterval = 1ms;

FileDescriptor open_for_reading(const std::string& path) {
  // Without O_NONBLOCK, opening a FIFO would wait for its writer.
  FileDescriptor descriptor(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (descriptor.is_open()) fcntl(descriptor.get(), F_SETPIPE_SZ, kPipeBytes);  // Fails on anything but a pipe.
  return descriptor;
}

bool is_regular_file(const FileDescriptor& descriptor) {
  struct stat status {};
  return fstat(descriptor.get(), &status) == 0 && S_ISREG(status.st_mode);
}

// Holds scheduled packets on the loop's thread until they are due.
class DueQueue {
 public:
  DueQueue(EventLoop& loop, InputListener& listener)
      : listener_(listener), timer_(loop, [this](Instant now) { return deliver_packets(now); }) {}

  void add_packets(InputPackets packets) {
    std::move(packets.begin(), packets.end(), std::back_inserter(packets_));
    end_result_.reset();
    timer_.set_deadline(kLongAgo);
  }

  void set_end(const Result<>& result) {
    end_result_ = result;
    timer_.set_deadline(kLongAgo);
  }

 private:
  Instant deliver_packets(Instant now) {
    InputPackets due_packets;
    for (; !packets_.empty() && packets_.front().arrival_time <= now; packets_.pop_front()) {
      due_packets.push_back(std::move(packets_.front()));
    }
    if (!due_packets.empty()) listener_.on_packets(now, std::move(due_packets));
    if (!packets_.empty()) return std::max(packets_.front().arrival_time, now + kDeliveryInterval);
    if (const std::optional<Result<>> result = std::exchange(end_result_, {})) listener_.on_end(now, *result);
    return kNever;
  }

  InputListener& listener_;
  std::deque<InputPacket> packets_;
  std::optional<Result<>> end_result_;
  Timer timer_;
};

class FileInput final : public Input {
 public:
  FileInput(std::string path, FileDescriptor descriptor, EventLoop& loop, InputListener& listener)
      : path_(std::move(path)),
        descriptor_(std::move(descriptor)),
        is_stream_(!is_regular_file(descriptor_)),
        loop_(loop),
        queue_(std::make_shared<DueQueue>(loop, listener)) {}

  void allow_restart() override { allows_restart_ = is_named_pipe(path_); }

  void start_before_acceptance(DataRate assumed_rate) override {
    if (!thread_.joinable() && is_stream_) start(assumed_rate);
  }

  void start(DataRate declared_rate) override {
    declared_rate_ = declared_rate;
    if (thread_.joinable()) return;
    thread_ = std::jthread([this](const std::stop_token& stop) {
      StreamPacer pacer(declared_rate_);
      Result<> result;
      do {
        result = read_stream(stop, pacer);
        post_to_queue([result](DueQueue& queue) { queue.set_end(result); });
        pacer.restart_schedule();
      } while (result && allows_restart_ && wait_for_writer(stop));
    });
  }

  // A file keeps what is not published, and a pipe does not.
  Duration get_receive_delay() const override {
    if (!thread_.joinable() || !is_stream_) return {};
    const Instant now = read_monotonic_clock();
    return std::max(scheduled_time_.load(), now) - now + kReadAhead + unscheduled_duration_.load();
  }

 private:
  size_t count_backlog_bytes() const {
    int byte_count = 0;
    return ioctl(descriptor_.get(), FIONREAD, &byte_count) == 0 ? static_cast<size_t>(byte_count) : 0;
  }

  // The pipe has a backlog, and its writer is live: it is neither held back by this reader, nor has it left.
  bool is_live_writer_ahead() const {
    pollfd entry{descriptor_.get()};
    const size_t byte_count = count_backlog_bytes();
    return byte_count > 0 && std::cmp_less(byte_count, fcntl(entry.fd, F_GETPIPE_SZ) / 2) && poll(&entry, 1, 0) == 0;
  }

  void update_unscheduled_duration(const StreamPacer& pacer) {
    if (!is_stream_) return;
    const Duration backlog_time = pacer.get_rate().get_duration(static_cast<double>(count_backlog_bytes()));
    unscheduled_duration_ = pacer.estimate_hold_time() + std::min(backlog_time, kMaxBacklogTime);
  }

  // The task is dropped if the input is destroyed first.
  template <class Task>
  void post_to_queue(Task task) {
    loop_.post([weak_queue = std::weak_ptr(queue_), task = std::move(task)](Instant) mutable {
      if (const std::shared_ptr<DueQueue> queue = weak_queue.lock()) task(*queue);
    });
  }

  Result<> read_stream(const std::stop_token& stop, StreamPacer& pacer) {
    Buffer block(kReadBytes);
    while (!stop.stop_requested()) {
      update_unscheduled_duration(pacer);
      if (read_monotonic_clock() + kReadAhead < scheduled_time_.load()) {
        std::this_thread::sleep_for(kScheduleCheckInterval);
        if (is_live_writer_ahead()) pacer.advance_schedule(scale_duration(kScheduleCheckInterval, kMaxClockError));
        continue;
      }
      pollfd entry{descriptor_.get(), POLLIN};
      const int ready_count = poll(&entry, 1, kIdleTimeoutMs);
      // poll does not report the end of a writer that had left before the descriptor was opened.
      const bool is_read = ready_count > 0 || (ready_count == 0 && is_reopened_);
      ssize_t size = is_read ? read(descriptor_.get(), block.data(), block.size()) : ready_count;
      const bool has_ended = is_read && size == 0;
      if (size < 0 && errno == EAGAIN && ready_count == 0) size = 0;
      if (size < 0 && (errno == EINTR || errno == EAGAIN)) continue;
      if (size < 0) return make_error("cannot read \"{}\": {}", path_, describe_errno());
      pacer.set_declared_rate(declared_rate_);
      schedule_bytes(pacer, Bytes(block).first(static_cast<size_t>(size)));
      if (has_ended) break;
      if (size < static_cast<ssize_t>(block.size())) std::this_thread::sleep_for(kDeliveryInterval);
    }
    return {};
  }

  // A descriptor reports the end of its last writer until it is closed, and the pipe may be created again.
  bool wait_for_writer(const std::stop_token& stop) {
    is_reopened_ = true;
    while (!stop.stop_requested()) {
      if (FileDescriptor descriptor = open_for_reading(path_); descriptor.is_open() && is_named_pipe(path_))
        descriptor_ = std::move(descriptor);
      pollfd entry{descriptor_.get(), POLLIN};
      if (poll(&entry, 1, kIdleTimeoutMs) <= 0) continue;
      if ((entry.revents & POLLIN) != 0) return true;
      std::this_thread::sleep_for(20ms);
    }
    return false;
  }

  // Chunks have at most 1,316 bytes, and those of MPEG-TS end between its packets. Empty `bytes` flushes.
  void schedule_bytes(StreamPacer& pacer, Bytes bytes) {
    const Instant now = read_monotonic_clock();
    InputPackets packets;
    if (bytes.empty()) {
      if (!chunk_.empty()) pacer.add_chunk(now, std::exchange(chunk_, {}), packets);
      pacer.flush(now, packets);
    }
    while (!bytes.empty()) {
      const Bytes part = bytes.first(std::min(bytes.size(), kTsDatagramBytes - chunk_.size()));
      chunk_.insert(chunk_.end(), part.begin(), part.end());
      bytes = bytes.subspan(part.size());
      if (chunk_.size() == kTsDatagramBytes) pacer.add_chunk(now, take_chunk(), packets);
    }
    if (packets.empty()) return;
    scheduled_time_ = packets.back().arrival_time;
    post_to_queue([batch = std::move(packets)](DueQueue& queue) mutable { queue.add_packets(std::move(batch)); });
  }

  Buffer take_chunk() {
    const std::optional<TsLayout> layout = TsLayout::find(chunk_);
    const size_t size = layout ? layout->get_last_boundary(chunk_.size()) : chunk_.size();
    Buffer chunk = std::exchange(chunk_, Buffer(chunk_.begin() + static_cast<ptrdiff_t>(size), chunk_.end()));
    chunk.resize(size);
    return chunk;
  }

  std::string path_;
  FileDescriptor descriptor_;
  const bool is_stream_;
  EventLoop& loop_;
  std::shared_ptr<DueQueue> queue_;
  std::atomic<DataRate> declared_rate_;
  bool allows_restart_ = false;
  // Only the thread changes these four.
  bool is_reopened_ = false;
  Buffer chunk_;
  std::atomic<Instant> scheduled_time_ = kLongAgo;
  std::atomic<Duration> unscheduled_duration_{};  // Of what the pacer and the pipe hold.
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Input>> open_file_input(const std::string& path, EventLoop& loop, InputListener& listener) {
  FileDescriptor descriptor = open_for_reading(path);
  if (!descriptor.is_open()) return make_system_error(fmt::format("cannot open \"{}\"", path));
  if (std::error_code error; std::filesystem::is_directory(path, error))
    return make_error("\"{}\" is a directory", path);
  return std::make_unique<FileInput>(path, std::move(descriptor), loop, listener);
}

}  // namespace feedrelay
