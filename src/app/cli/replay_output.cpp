#include "app/cli/replay_output.h"

#include <filesystem>
#include <thread>

#include "media/common/background_writer.h"
#include "media/common/output.h"
#include "media/endpoints/factory.h"
#include "platform/clock.h"

namespace feedrelay {
namespace {

constexpr Duration kRetryInterval = 1ms;
constexpr size_t kBatchBytes = size_t{256} << 10;
// Longer pauses of the source, and the time between epochs, are shortened to this.
constexpr Duration kMaxPause = 1s;
// After a longer stall, pacing starts afresh instead of catching up in a burst.
constexpr Duration kMaxLateness = 100ms;
// Of the original spacing, while a follower catches up.
constexpr double kCatchUpSpacing = 0.8;
// A slow link refuses a packet briefly.
constexpr Duration kMinSendTimeout = 1s;

// Keeps the bytes that its destination has not taken yet.
class BufferedOutput : public ReplayOutput {
 public:
  Instant flush(Instant now) override { return drain_buffer(now).value_or(true) ? kNever : now + kRetryInterval; }

 protected:
  // Returns true once the buffer is empty.
  virtual Result<bool> drain_buffer(Instant now) = 0;

  Result<> wait_until_drained(const std::function<bool()>& is_interrupted) {
    while (true) {
      const Result<bool> is_drained = drain_buffer(read_monotonic_clock());
      if (!is_drained) return tl::unexpected(is_drained.error());
      if (*is_drained || is_interrupted()) return {};
      std::this_thread::sleep_for(kRetryInterval);
    }
  }

  Buffer buffer_;
};

class FileReplayOutput final : public BufferedOutput {
 public:
  FileReplayOutput(std::string path, std::unique_ptr<BackgroundWriter> writer)
      : path_(std::move(path)), writer_(std::move(writer)) {}

  Result<Instant> get_ready_time(Instant now, const PacketHeader& /*header*/) override {
    if (buffer_.size() < kBatchBytes && !has_failed_) return now;
    return drain_buffer(now).map([&](bool is_drained) { return is_drained ? now : now + kRetryInterval; });
  }

  void write(Instant /*now*/, Bytes payload) override {
    buffer_.insert(buffer_.end(), payload.begin(), payload.end());
    has_written_ |= !payload.empty();
  }

  Result<> finish(const std::function<bool()>& is_interrupted) override {
    if (Result<> drained = wait_until_drained(is_interrupted); !drained) return drained;
    // A flush also gives up on a reader that merely pauses. Only a failed write makes append fail.
    while (true) {
      Result<> flushed = writer_->flush();
      if (flushed || !writer_->append({}) || is_interrupted()) return flushed;
    }
  }

  Result<std::string> mark_partial() override {
    // Through a symbolic link, it is the target that is short.
    std::error_code error;
    const std::filesystem::path path = std::filesystem::canonical(path_, error);
    if (path_ == "-" || !std::filesystem::is_regular_file(path, error)) return {};
    // Until the first packet, the file has its earlier contents.
    if (!has_written_ && std::filesystem::file_size(path, error) > 0) return {};
    std::string new_path = path.string() + ".partial";
    std::filesystem::rename(path, new_path, error);
    if (error) return make_error("cannot rename \"{}\" to \"{}\": {}", path.string(), new_path, error.message());
    return new_path;
  }

 private:
  Result<bool> drain_buffer(Instant /*now*/) override {
    const Bytes bytes = buffer_;
    Result<bool> is_queued = bytes.empty() ? Result<bool>(true) : writer_->append({&bytes, 1});
    if (is_queued.value_or(false)) buffer_.clear();
    has_failed_ = !is_queued;
    return is_queued;
  }

  const std::string path_;
  const std::unique_ptr<BackgroundWriter> writer_;
  bool has_written_ = false;
  bool has_failed_ = false;
};

class PacedReplayOutput final : public BufferedOutput {
 public:
  // Fails if `output` refuses a packet for `send_timeout`.
  PacedReplayOutput(std::unique_ptr<Output> output, std::optional<Duration> send_timeout, bool keeps_time)
      : output_(std::move(output)), send_timeout_(send_timeout), keeps_time_(keeps_time) {}

  Result<Instant> get_ready_time(Instant now, const PacketHeader& header) override {
    if (const auto previous = std::exchange(timestamp_, header.timestamp)) {
      const Duration spacing = std::clamp(header.timestamp - *previous, Duration{}, kMaxPause);
      send_time_ += keeps_time_ ? scale_duration(spacing, kCatchUpSpacing) : spacing;
    }
    const Result<bool> is_drained = drain_buffer(now);
    if (!is_drained) return tl::unexpected(is_drained.error());
    if (!*is_drained || (!check_connection(now) && !keeps_time_)) return now + kRetryInterval;
    is_keyframe_ = header.is_keyframe;
    if (now - send_time_ > kMaxLateness) send_time_ = now;
    return std::max(now, send_time_);
  }

  void write(Instant now, Bytes payload) override {
    buffer_.assign(payload.begin(), payload.end());
    has_packet_ = true;
    packet_time_ = now;
    if (const Result<bool> is_drained = drain_buffer(now); !is_drained) error_ = is_drained.error();
  }

  Result<> finish(const std::function<bool()>& is_interrupted) override {
    return wait_until_drained(is_interrupted).and_then([this] { return output_->finish(); });
  }

  std::optional<std::string> describe_drops() const override {
    const DropBounds bounds = output_->get_drop_bounds();
    const uint64_t certain_count = skipped_count_ + bounds.certain_count;
    if (certain_count == 0 && output_->get_dropped_count() == 0 && !output_->has_possible_drop()) return std::nullopt;
    std::string certain_text = fmt::format("the output has dropped {} packets", certain_count);
    if (bounds.possible_count == 0) return certain_text;
    return fmt::format("{}{} possible drops, which the decoder has acknowledged late: raise the output's latency",
                       certain_count > 0 ? certain_text + ", and has " : "the output has ", bounds.possible_count);
  }
  bool has_continuous_receiver() const override { return output_->has_continuous_receiver(); }

 private:
  bool check_connection(Instant now) {
    const bool is_connected = output_->is_connected(now);
    if (!is_connected && has_written_) needs_keyframe_ = true;
    return is_connected;
  }

  Result<bool> drain_buffer(Instant now) override {
    if (error_) return tl::unexpected(*error_);
    if (!has_packet_) return true;
    const bool is_connected = check_connection(now);
    if (!is_connected && !keeps_time_) return false;
    if (!is_connected || (needs_keyframe_ && !is_keyframe_)) {
      needs_keyframe_ = true;
      ++skipped_count_;
      has_packet_ = false;
      return true;
    }
    needs_keyframe_ = false;
    const Bytes payload = buffer_;
    const Result<size_t> written = is_keyframe_ ? output_->write(now, kNever, {&payload, 1})
                                                : output_->write_continuation(now, kNever, {&payload, 1});
    if (written.value_or(1) == 0 && send_timeout_ && now - packet_time_ > *send_timeout_) {
      return make_error("the host could not send to the output's address for {} s (--timeout)",
                        to_seconds(*send_timeout_));
    }
    return written.map([this](size_t count) {
      has_packet_ = count == 0;
      has_written_ |= count > 0;
      return !has_packet_;
    });
  }

  const std::unique_ptr<Output> output_;
  const std::optional<Duration> send_timeout_;
  const bool keeps_time_;
  std::optional<WallTime> timestamp_;
  Instant packet_time_;  // When the packet in buffer_ was first offered.
  Instant send_time_ = kLongAgo;
  bool has_packet_ = false;
  bool is_keyframe_ = false;
  bool has_written_ = false;
  bool needs_keyframe_ = false;
  uint64_t skipped_count_ = 0;
  std::optional<Error> error_;
};

}  // namespace

Result<std::unique_ptr<ReplayOutput>> open_replay_output(const Url& url, Duration timeout, bool keeps_time) {
  using Opened = std::unique_ptr<ReplayOutput>;
  // Unlike a site, a replay has no other output to serve until the name resolves.
  const bool is_connectionless = url.scheme == Scheme::kUdp || url.scheme == Scheme::kRtp;
  if (is_connectionless) {
    if (const Result<SocketAddress> address = resolve_address(url.host, url.port); !address)
      return tl::unexpected(address.error());
  }
  if (url.scheme != Scheme::kFile) {
    const std::optional<Duration> send_timeout =
        is_connectionless ? std::optional(std::max(timeout, kMinSendTimeout)) : std::nullopt;
    return open_output(url).map([&](std::unique_ptr<Output> output) -> Opened {
      return std::make_unique<PacedReplayOutput>(std::move(output), send_timeout, keeps_time);
    });
  }
  return open_recording_writer(url.path).map([&](std::unique_ptr<BackgroundWriter> writer) -> Opened {
    return std::make_unique<FileReplayOutput>(url.path, std::move(writer));
  });
}

}  // namespace feedrelay
