// Owns a librist context, which is one sender or receiver with its threads.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "core/base/bytes.h"
#include "media/rist/rist_options.h"

namespace feedrelay {

struct RistContextDeleter {
  void operator()(rist_ctx* context) const { rist_destroy(context); }
};
using RistContext = std::unique_ptr<rist_ctx, RistContextDeleter>;

// Called on the threads of librist.
class RistReceiverListener {
 public:
  virtual ~RistReceiverListener() = default;
  // A packet has left the recovery buffer.
  virtual void on_block(const rist_data_block& block) = 0;
  // Every RistOptions::get_receive_delay while a sender's session lasts, from its first data on.
  virtual void on_statistics(const rist_stats_receiver_flow& statistics) = 0;
};

// Has the main profile, and no peer yet. `listener` must outlive the context.
Result<RistContext> start_rist_receiver(const RistOptions& options, RistReceiverListener& listener);
// Listens at `address` or calls it, as options.is_listener says.
Result<> add_rist_peer(rist_ctx* context, const RistOptions& options, const SocketAddress& address);

// A RIST listener ignores a caller whose secret differs, so silence is all that the caller can report.
class RistSilenceReporter {
 public:
  // Warns once for each period of 2 s or more without `has_answer`.
  void update_state(Instant now, bool has_answer, const SocketAddress& address);

 private:
  std::optional<Instant> warning_time_;
};

// Thread-safe.
class RistSender {
 public:
  // `flow_id` is even and not 0.
  static Result<std::unique_ptr<RistSender>> start(const RistOptions& options, uint32_t flow_id);

  // May block. The receiver schedules `payload` by `release_time`.
  bool send_payload(uint64_t sequence, Instant release_time, Bytes payload);
  // When the receiver last sent RTCP that could be decrypted, to within 100 ms.
  Instant get_response_time() const { return response_time_; }

 private:
  RistSender() = default;

  std::atomic<Instant> response_time_ = kLongAgo;
  RistContext context_;
};

}  // namespace feedrelay
