// The sending end of an established SRT connection in live mode. The receiver outputs each payload at its due time.
#pragma once

#include "core/base/token_bucket.h"
#include "transport/srt/srt_key_schedule.h"
#include "transport/srt/srt_packet.h"
#include "transport/srt/srt_send_buffer.h"

namespace feedrelay {

// The outcome of a handshake.
struct SrtConnectionTerms {
  Route route;
  uint32_t peer_socket_id = 0;
  uint32_t initial_sequence = 0;
  uint32_t mss_bytes = kSrtMaxMssBytes;
  uint32_t flow_window = 8192;
  Duration latency{};
  Instant time_origin;  // Of this end's timestamps. Outside groups it is the time of its conclusion, as gosrt assumes.
  std::optional<SrtKeys> keys;
  std::optional<Duration> round_trip;  // If the handshake has measured it.
  uint64_t key_refresh_packet_count = 1 << 24;
  SrtCapabilities peer;
};

// The largest payload that a packet of a connection with `mss_bytes` to `peer` can carry.
size_t get_srt_payload_capacity(uint32_t mss_bytes, const SocketAddress& peer);

// A sender transmits at multiples of this interval, so that all senders of a thread share their wake-ups and fill their
// GSO batches. It takes at most 1/16 of the time for repairs.
Duration get_srt_send_interval(Duration latency);

enum class SrtCloseReason : uint8_t {
  kClosedLocally,
  kClosedByPeer,
  kIdleTimeout,
  kKeyUnconfirmed,
  kAcknowledgementTimeout,  // A receiver that skips no packet does not acknowledge one.
  kTimestampWrap,           // The receiver has had no packet from which to learn that the timestamps have wrapped.
};
std::string_view describe_close_reason(SrtCloseReason reason);

// What the members of a group have to agree on for each payload.
struct SrtGroupPosition {
  uint32_t sequence = 0;
  Duration stream_time{};  // The timestamp, without a wrap. The sender's clock follows it.
};

class SrtSender {
 public:
  SrtSender(Instant now, SrtConnectionTerms terms, Network& network);

  // Due times must not decrease by more than a few milliseconds. A payload with a `position` is never divided.
  void add_payload(Instant now, Instant due_time, SrtPayload payload, std::optional<SrtGroupPosition> position = {});
  // `packet` is from the peer, and has waited for `wait` in the socket. Handshakes are ignored.
  void receive(Instant now, Duration wait, const SrtPacket& packet);
  // Call it at get_deadline.
  void poll(Instant now);
  // Tells the receiver, unless the connection is closed already.
  void close(Instant now, SrtCloseReason reason = SrtCloseReason::kClosedLocally);

  Instant get_deadline() const;
  std::optional<SrtCloseReason> get_close_reason() const { return close_reason_; }
  const SrtConnectionTerms& get_terms() const { return terms_; }
  const SrtSendCounters& get_counters() const { return buffer_.get_counters(); }
  std::vector<SrtLoss> take_losses() { return buffer_.take_losses(); }
  // Once the connection is closed: the receiver is not known to have output anything that was due later.
  Instant get_output_end_time() const { return output_end_time_; }
  // True once the receiver is known to have completed the handshake.
  bool has_peer_answered() const { return has_round_trip_; }
  Duration get_one_way_delay() const { return buffer_.timing.one_way_delay; }
  // The timestamp of a payload with `due_time`, without a wrap.
  Duration get_stream_time(Instant due_time) const;

 private:
  uint32_t get_sequence(int64_t index) const;
  int64_t get_index(uint32_t sequence, int64_t nearby_index) const;
  Instant get_next_tick(Instant now) const;
  void receive_ack(Instant now, Duration wait, const SrtPacket& packet);
  void receive_loss_report(Instant now, Duration wait, const SrtPacket& packet);
  void record_round_trip(Duration sample);
  void record_timestamp(Duration stream_time);
  bool has_missed_wrap(Instant now) const;
  void send_packets(Instant now);
  void send_batch(Instant now, std::span<const SrtSendBuffer::Transmission> batch);
  void send_drop_request(Instant now, int64_t begin_index, int64_t end_index);
  void send_control(Instant time, SrtControl type, uint32_t info_word = 0, Bytes body = {});

  SrtConnectionTerms terms_;
  Network& network_;
  const Duration send_interval_;
  SrtSendBuffer buffer_;
  std::optional<SrtKeySchedule> keys_;
  std::optional<SrtCloseReason> close_reason_;
  std::optional<int64_t> last_assigned_index_;
  bool has_round_trip_ = false;
  TokenBucket feedback_budget_;
  Instant send_time_ = kNever;
  std::optional<Duration> burst_interval_;  // Set while packets wait for their turn.
  Instant review_time_ = kLongAgo;
  Instant last_send_time_;  // Of a data packet.
  Instant last_receive_time_;
  Instant output_end_time_ = kNever;
  Instant ack_answer_time_ = kLongAgo;
  std::optional<Duration> first_ack_wait_;
  Duration wrap_window_start_;  // In stream time: of the next interval in which the receiver needs a packet.
};

}  // namespace feedrelay
