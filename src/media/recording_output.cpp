#include "media/recording_output.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <deque>

#include "media/background_writer.h"
#include "media/ts_framer.h"

namespace feedrelay {
namespace {

// Returns the bytes that complete the last packet of the regular file at `path`, if that is MPEG-TS.
Buffer create_padding(const std::string& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return {};
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  Buffer tail(kTsDatagramBytes);
  if (pread(descriptor.get(), tail.data(), tail.size(), status.st_size - std::ssize(tail)) != std::ssize(tail))
    return {};
  const std::optional<TsLayout> layout = TsLayout::find(tail);
  if (!layout) return {};
  return Buffer(layout->get_last_boundary(tail.size() + layout->packet_size - 1) - tail.size(), 0xff);
}

// Datagrams that split packets have no boundary to continue at.
bool starts_at_ts_packet(Bytes payload) {
  const std::optional<TsLayout> layout = payload.empty() ? std::nullopt : TsLayout::find(payload);
  return layout && payload.size() % layout->packet_size == 0;
}

class RecordingOutput final : public Output {
 public:
  RecordingOutput(std::unique_ptr<BackgroundWriter> writer, Buffer padding)
      : writer_(std::move(writer)), padding_(std::move(padding)) {}

  Result<size_t> write(Instant /*now*/, Instant /*deadline*/, std::span<const Bytes> payloads) override {
    if (payloads.empty()) return 0;
    if (const Buffer padding = std::exchange(padding_, {}); !padding.empty() && starts_at_ts_packet(payloads[0]))
      std::ignore = writer_->append(std::array{Bytes(padding)});  // The next call reports a failure.
    const Result<bool> is_queued = writer_->append(payloads);
    if (is_queued.value_or(false)) {
      for (const Bytes payload : payloads) end_offsets_.push_back(queued_bytes_ += payload.size());
    }
    settle_packets(!is_queued);
    return is_queued.map([&](bool is_taken) { return is_taken ? payloads.size() : 0; });
  }

  uint64_t get_dropped_count() const override { return dropped_count_; }

  Result<> finish() override {
    Result<> result = writer_->flush();
    settle_packets(!result);
    return result;
  }

 private:
  // Forgets the packets that are written. After a failure, the others never will be.
  void settle_packets(bool has_failed) {
    const size_t unwritten_bytes = writer_->count_unwritten_bytes();
    while (!end_offsets_.empty() && end_offsets_.front() + unwritten_bytes <= queued_bytes_) end_offsets_.pop_front();
    if (has_failed) dropped_count_ = end_offsets_.size();
  }

  const std::unique_ptr<BackgroundWriter> writer_;
  Buffer padding_;
  uint64_t queued_bytes_ = 0;         // In total.
  std::deque<uint64_t> end_offsets_;  // Of the packets that may be unwritten.
  uint64_t dropped_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<Output>> open_recording_output(const std::string& path, bool appends) {
  return open_recording_writer(path, appends)
      .map([&](std::unique_ptr<BackgroundWriter> writer) -> std::unique_ptr<Output> {
        return std::make_unique<RecordingOutput>(std::move(writer),
                                                 appends && path != "-" ? create_padding(path) : Buffer());
      });
}

}  // namespace feedrelay
