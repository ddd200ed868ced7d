// An output whose decoders come and go independently. Each starts at a keyframe.
#pragma once

#include <vector>

#include "media/output.h"

namespace feedrelay {

inline constexpr size_t kMaxDecoderCount = 8;

class FanOutOutput : public Output {
 public:
  // Is false once when no decoder that has started is left, even if another one waits for its keyframe.
  bool is_connected(Instant now) final;
  // A packet counts as taken if any decoder takes it: one that is dead must not block the others.
  Result<size_t> write(Instant now, Instant deadline, std::span<const Bytes> payloads) final;
  Result<size_t> write_continuation(Instant now, Instant deadline, std::span<const Bytes> payloads) final;
  uint64_t get_dropped_count() const override { return skipped_count_; }

 protected:
  // Unique for each connection.
  using DecoderId = int32_t;

  virtual std::vector<DecoderId> list_decoders(Instant now) = 0;
  // `sequence` counts the packets that the output has taken. Returns false if the decoder cannot take `payload`.
  virtual bool send_payload(DecoderId decoder, uint64_t sequence, Bytes payload) = 0;

 private:
  std::vector<DecoderId> started_decoders_;
  uint64_t next_sequence_ = 0;
  uint64_t skipped_count_ = 0;
};

}  // namespace feedrelay
