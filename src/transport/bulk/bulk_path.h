// One path of a bulk channel: pacing, loss detection and probing in one direction, acknowledgements in the other.
#pragma once

#include <deque>

#include "core/base/token_bucket.h"
#include "transport/bulk/bulk_messages.h"
#include "transport/bulk/bulk_rate.h"

namespace feedrelay {

// Applies to the messages of `priority` and lower ones.
struct BulkRateLimit {
  DataRate rate = kUnlimitedRate;
  BulkPriority priority = BulkPriority::kData;
};

class BulkPathSender {
 public:
  explicit BulkPathSender(OutgoingMessages& messages) : messages_(messages) {}

  void process_ack(Instant now, const BulkAck& ack);
  // Returns lost fragments to the messages. A path that has stopped answering goes down.
  void detect_losses(Instant now);
  // Sends what the rate allows, or a probe if one is due. `needs_answer`: no path has been heard from lately.
  // Returns the next deadline.
  Instant send_frames(Instant now, Connection& connection, size_t path_index, bool needs_answer);

  void set_rate_limit(BulkRateLimit limit) { limit_ = limit; }

  Instant get_send_time() const { return send_time_; }
  bool is_up() const { return is_up_; }
  Duration get_round_trip() const { return rate_.get_round_trip(); }
  BulkRateController& get_rate_controller() { return rate_; }
  // Lower is better.
  double get_cost() const;

 private:
  struct SentPacket {
    OutgoingMessages::Fragment fragment;  // Without a message for a probe.
    Instant send_time;
    uint32_t size = 0;  // 0 once acknowledged.
  };

  Bytes encode_packet(Instant now, OutgoingMessages::Fragment fragment, uint8_t* output);
  template <class Condition>
  void send_batch(Instant now, Connection& connection, size_t path_index, Condition can_send);
  // Returns when the rate allows more.
  Instant send_fragments(Instant now, Connection& connection, size_t path_index);
  Instant get_loss_time() const;
  void drop_first_packet();

  OutgoingMessages& messages_;
  BulkRateController rate_;
  BulkRateLimit limit_;
  TokenBucket tokens_;
  std::deque<SentPacket> sent_;
  uint64_t first_number_ = 0;  // Of sent_.front().
  uint64_t acked_end_ = 0;     // One past the highest acknowledged packet number.
  double in_flight_bytes_ = 0;
  double loss_fraction_ = 0;
  Instant send_time_ = kLongAgo;
  bool is_up_ = false;
};

class BulkPathReceiver {
 public:
  void add_frame(Instant now, const BulkFrame& frame);
  // `is_path_busy`: something else has just been sent on the path, so the peer wakes up anyway. Returns the next
  // deadline.
  Instant send_ack(Instant now, Connection& connection, size_t path_index, bool is_path_busy);

 private:
  BulkAck ack_;
  std::deque<uint64_t> recent_ack_ends_;
  size_t unacked_count_ = 0;
  Instant arrival_time_;  // Of the last frame.
  Instant ack_time_ = kNever;
};

}  // namespace feedrelay
