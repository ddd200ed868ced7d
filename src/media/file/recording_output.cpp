#include "media/file/recording_output.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <deque>

#include "media/common/background_writer.h"
#include "media/mpegts/ts_framer.h"

namespace feedrelay {
namespace {

struct FileTail {
  size_t offset = 0;
  Buffer bytes;
};

// Is empty unless `path` is a regular file.
FileTail read_file_tail(const std::string& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return {};
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  Buffer bytes(std::min(static_cast<size_t>(status.st_size), 8 * kTsPacketSizes.back()));
  const off_t offset = status.st_size - std::ssize(bytes);
  if (pread(descriptor.get(), bytes.data(), bytes.size(), offset) != std::ssize(bytes)) return {};
  return {static_cast<size_t>(offset), std::move(bytes)};
}

// Returns the bytes that complete the last packet of `tail`, if that is MPEG-TS of the format of `payload`. Datagrams
// that split packets have no boundary to continue at.
Buffer create_padding(const FileTail& tail, Bytes payload) {
  if (tail.bytes.empty() || payload.empty()) return {};
  const std::optional<TsLayout> payload_layout = TsLayout::find(payload);
  if (!payload_layout || payload.size() % payload_layout->packet_size != 0) return {};
  const size_t packet_size = payload_layout->packet_size;
  // The search begins where a packet is expected, because a byte of the M2TS timestamp can look like the sync byte.
  const Bytes bytes = Bytes(tail.bytes).subspan((packet_size - tail.offset % packet_size) % packet_size);
  const std::optional<TsLayout> layout = TsLayout::find(bytes);
  if (!layout || layout->packet_size != packet_size) return {};
  return Buffer(layout->get_last_boundary(bytes.size() + packet_size - 1) - bytes.size(), 0xff);
}

class RecordingOutput final : public Output {
 public:
  RecordingOutput(std::unique_ptr<BackgroundWriter> writer, FileTail tail)
      : writer_(std::move(writer)), tail_(std::move(tail)) {}

  Result<size_t> write(Instant /*now*/, Instant /*deadline*/, std::span<const Bytes> payloads) override {
    if (payloads.empty()) return 0;
    if (const Buffer padding = create_padding(std::exchange(tail_, {}), payloads[0]); !padding.empty())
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
  FileTail tail_;                     // Of the earlier contents, until the first write.
  uint64_t queued_bytes_ = 0;         // In total.
  std::deque<uint64_t> end_offsets_;  // Of the packets that may be unwritten.
  uint64_t dropped_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<Output>> open_recording_output(const std::string& path, bool appends) {
  return open_recording_writer(path, appends)
      .map([&](std::unique_ptr<BackgroundWriter> writer) -> std::unique_ptr<Output> {
        return std::make_unique<RecordingOutput>(std::move(writer),
                                                 appends && path != "-" ? read_file_tail(path) : FileTail());
      });
}

}  // namespace feedrelay
