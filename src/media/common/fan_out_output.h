// An output whose decoders come and go independently. Each starts at a keyframe.
//
// libsrt and librist take locks that their own threads hold while they wait. So a write only queues its payloads, and
// a thread of the output passes them to the library.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "media/common/output.h"

namespace feedrelay {

inline constexpr size_t kMaxDecoderCount = 8;

// Unique for each connection.
using DecoderId = int32_t;

// The connections of one protocol.
class DecoderTransport {
 public:
  struct Payload {
    Bytes bytes;
    uint64_t sequence = 0;  // Counts the packets that the output has taken.
    Instant release_time;   // The timestamp by which the decoder schedules it.
    Instant deadline;       // Of the write.
  };
  enum class SendResult : uint8_t {
    kSent,
    kBufferFull,
    kExpired,  // It is given up, mostly because the decoder's latency has passed since the deadline.
    kDisconnected,
  };

  virtual ~DecoderTransport() = default;
  // The release thread calls these four, so they neither block nor call the library.
  virtual std::vector<DecoderId> list_decoders() const = 0;
  virtual uint64_t get_dropped_count() const { return 0; }
  virtual DropBounds get_drop_bounds() const { return {get_dropped_count()}; }
  // See Output::has_possible_drop.
  virtual bool has_possible_drop() const { return false; }

  // How long after its deadline a packet may leave the library and still be on time at the decoder. Nothing if the
  // transport counts late packets by itself.
  virtual std::optional<Duration> get_max_send_delay() const { return std::nullopt; }
  virtual SendResult send_payload(DecoderId decoder, const Payload& payload) = 0;
  // Waits, for a bounded time, until the library has sent what it has taken. Returns the decoders that are not
  // known to have left before the last packet.
  virtual std::vector<DecoderId> finish() = 0;
};

class FanOutOutput final : public Output {
 public:
  explicit FanOutOutput(std::unique_ptr<DecoderTransport> transport);

  // Is false once when no decoder that has started is left, even if another one waits for its keyframe.
  bool is_connected(Instant now) override;
  // Takes all payloads or none. A decoder that is dead does not block the others.
  Result<size_t> write(Instant now, Instant deadline, std::span<const Bytes> payloads) override;
  Result<size_t> write_continuation(Instant now, Instant deadline, std::span<const Bytes> payloads) override;
  uint64_t get_dropped_count() const override { return skipped_count_ + transport_->get_dropped_count(); }
  DropBounds get_drop_bounds() const override;
  bool has_possible_drop() const override { return transport_->has_possible_drop(); }
  bool has_continuous_receiver() const override { return !continuous_decoders_ || !continuous_decoders_->empty(); }
  Result<> finish() override;

 private:
  struct Batch {
    std::vector<DecoderId> decoders;
    std::vector<Buffer> payloads;
    Instant release_time;
    Instant deadline;
  };

  // Packets that the library has taken, and may not have sent yet.
  struct Handover {
    Instant time;
    Instant late_time;
    uint64_t packet_count = 0;  // Over all decoders.
  };

  void send_batches(const std::stop_token& stop);
  size_t send_to_decoders(const std::stop_token& stop, std::span<const DecoderId> decoders,
                          const DecoderTransport::Payload& payload);
  void settle_handovers(Instant now);

  const std::unique_ptr<DecoderTransport> transport_;
  std::vector<DecoderId> started_decoders_;
  std::optional<std::vector<DecoderId>> continuous_decoders_;  // Those of every batch so far.
  std::atomic<size_t> queued_count_ = 0;                       // Payloads in batches_ or in a call of the transport.
  std::atomic<uint64_t> skipped_count_ = 0;
  std::atomic<uint64_t> possibly_late_count_ = 0;
  std::deque<Handover> handovers_;  // Belongs to thread_.
  std::mutex mutex_;                // Is never held during a call of the transport.
  std::condition_variable_any has_batches_;
  std::deque<Batch> batches_;
  std::jthread thread_;
};

}  // namespace feedrelay
