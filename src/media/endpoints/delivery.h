// Hands a subscription's packets to its output, and accounts for each of them in the events file.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "core/feed/release_listener.h"
#include "media/common/output.h"
#include "media/endpoints/event_writer.h"
#include "platform/clock.h"

namespace feedrelay {

struct DeliveryCounters {
  uint64_t released_packets = 0;
  uint64_t released_bytes = 0;
  uint64_t gap_packets = 0;        // Includes the blocked and the late ones.
  uint64_t blocked_packets = 0;    // Arrived on time, but the output did not take them.
  uint64_t late_packets = 0;       // Arrived on time, but the process did not run at their slots.
  uint64_t unread_packets = 0;     // No receiver was connected, or it was waiting for its first keyframe.
  uint64_t dropped_packets = 0;    // Released, and then given up for one of the output's receivers.
  uint64_t unwritten_packets = 0;  // Queued for the output, or dropped from that queue.
  uint64_t unwritten_bytes = 0;
  uint64_t certain_drops = 0;  // These two bound dropped_packets: see DropBounds.
  uint64_t possible_drops = 0;
  uint64_t signal_loss_count = 0;
  uint64_t source_silence_count = 0;
};

// A packet that the output does not take on time is never written later: it is reported as a gap.
class Delivery final : public ReleaseListener {
 public:
  Delivery(Output& output, EventWriter& events, std::function<Instant()> read_clock = read_monotonic_clock)
      : output_(output), events_(events), read_clock_(std::move(read_clock)) {}

  void on_release(Instant now, Instant deadline, std::span<const Packet* const> packets, const MediaKey& key) override;
  void on_gap(Instant now, EpochId epoch, SequenceRange range) override;
  void on_late_packet(Duration lateness) override;
  void on_epoch_join(JoinFlags flags) override { join_flags_ = flags; }
  void on_epoch_changed(Instant now, EpochId epoch) override;
  void on_signal_changed(Instant now, bool has_signal) override;
  void on_source_changed(Instant now, bool is_silent) override;
  // The edge has suspended the subscription, and has resumed it.
  void report_suspension(Instant now, const std::string& reason);
  void report_resumption();
  // The subscription has ended without knowing which packets from `position` on were due.
  void report_unknown_tail(Instant now, StreamPosition position);

  // Writes the released packets. Call it after any of the callbacks and at the deadline that it returns.
  Instant poll(Instant now);
  // The part of poll that writes.
  void write_timely_packets(Instant now);
  // Settles every queued packet, so that the next event follows them in stream order.
  void flush_queue(Instant now);
  // Flushes the queue, finishes the output unless it has failed, and then writes the delivery record.
  void finish(Instant now);

  // Begins each log line, to tell the outputs of one process apart.
  void set_log_prefix(std::string prefix) { log_prefix_ = std::move(prefix); }

  const DeliveryCounters& get_counters() const { return counters_; }
  // The output's permanent failure, if any.
  const Result<>& get_result() const { return result_; }

 private:
  enum class GapCause { kNotArrived, kHostLate, kOutputBlocked };
  struct QueuedPacket {
    PacketHeader header;
    Instant deadline;
    Buffer payload;
    GapCause cause = GapCause::kHostLate;  // If it is dropped.
  };
  struct Gap {
    EpochId epoch{};
    SequenceRange range;
    GapCause cause{};
  };

  struct EpochChange {
    EpochId epoch{};
    JoinFlags flags;  // When the epoch was entered.
  };

  // Does nothing without `pending_change_`.
  void report_epoch_change(JoinFlags flags);
  void update_connection(Instant now);
  void set_connected(bool is_connected);
  void write_packets(Instant now);
  Result<size_t> write_queue(Instant now);
  void update_dropped_count(Instant now);
  void mark_queue_blocked();
  void drop_expired_packets(Instant now);
  void drop_packets(Instant now, Instant latest_deadline);
  void drop_first_packet(Instant now, GapCause cause);
  void settle_first_packet();
  void remove_first_packet();
  void report_pending_gap(Instant now);
  void report_gap(Instant now, const Gap& gap);
  void report_rtp_discontinuity();
  void write_record(bool is_final);

  Output& output_;
  EventWriter& events_;
  std::function<Instant()> read_clock_;
  std::string log_prefix_;
  Result<> result_;
  std::deque<QueuedPacket> queue_;
  std::vector<Buffer> spare_buffers_;
  std::vector<Bytes> payloads_;
  std::vector<PacketHeader> headers_;  // Of payloads_.
  std::optional<Gap> pending_gap_;
  JoinFlags join_flags_;  // The last ones.
  // An estimated join waits for the epoch's first packet, because a publisher without input has not compared it yet.
  std::optional<EpochChange> pending_change_;
  Instant retry_time_ = kLongAgo;
  Instant connection_check_time_ = kNever;  // Until the first release.
  bool is_connected_ = true;
  bool awaits_keyframe_ = false;
  bool has_receiver_started_ = false;  // The output has taken a packet since it connected or was suspended.
  // Set while the receiver's first keyframe is in a gap. That gap extends to the next keyframe, with this cause.
  std::optional<GapCause> missed_start_cause_;

  DeliveryCounters counters_;
  std::optional<PacketHeader> first_header_;
  PacketHeader last_header_;
  uint64_t late_count_ = 0;  // Calls of on_late_packet since the last on_gap.
  Duration lateness_{};      // The largest in those calls.
  Instant record_time_ = kNever;
  Instant next_warning_time_ = kLongAgo;
  uint64_t reported_dropped_count_ = 0;
  DropBounds reported_drop_bounds_;
  Instant next_drop_report_time_ = kLongAgo;
};

}  // namespace feedrelay
