// Hands a subscription's packets to its output, and accounts for each of them in the events file.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "feed/release_listener.h"
#include "media/event_writer.h"
#include "media/output.h"

namespace feedrelay {

struct DeliveryCounters {
  uint64_t released_packets = 0;
  uint64_t released_bytes = 0;
  uint64_t gap_packets = 0;      // Includes the blocked and the late ones.
  uint64_t blocked_packets = 0;  // Arrived on time, but the output did not take them.
  uint64_t late_packets = 0;     // Arrived on time, but the process did not run at their slots.
  uint64_t unread_packets = 0;   // No receiver was connected, or it was waiting for its first keyframe.
  uint64_t signal_loss_count = 0;
};

// A packet that the output does not take on time is never written later: it is reported as a gap.
class Delivery final : public ReleaseListener {
 public:
  Delivery(Output& output, EventWriter& events) : output_(output), events_(events) {}

  void on_release(Instant now, std::span<const Packet* const> packets, const MediaKey& key) override;
  void on_gap(Instant now, EpochId epoch, SequenceRange range) override;
  void on_late_packet(Duration lateness) override;
  void on_epoch_changed(Instant now, EpochId epoch) override;
  void on_signal_changed(Instant now, bool has_signal) override;

  // Writes the released packets. Call it after any of the callbacks and at the deadline that it returns.
  Instant poll(Instant now);
  // Reports what is still queued as a gap, and the delivery record.
  void finish(Instant now);

  const DeliveryCounters& get_counters() const { return counters_; }
  // The output's permanent failure, if any.
  const Result<>& get_result() const { return result_; }

 private:
  struct QueuedPacket {
    PacketHeader header;
    Instant release_time;
    Buffer payload;
  };
  struct BlockedRange {
    EpochId epoch{};
    SequenceRange range;
  };

  void update_connection(Instant now);
  void write_packets(Instant now);
  void drop_packets(Instant now, Instant latest_release_time);
  void remove_first_packet();
  void report_blocked_range(Instant now);
  void write_record(bool is_final);
  void flush_queue(Instant now);

  Output& output_;
  EventWriter& events_;
  Result<> result_;
  std::deque<QueuedPacket> queue_;
  std::vector<Buffer> spare_buffers_;
  std::vector<Bytes> payloads_;
  std::optional<BlockedRange> blocked_range_;
  Instant retry_time_ = kLongAgo;
  bool is_connected_ = true;
  bool awaits_keyframe_ = false;

  DeliveryCounters counters_;
  std::optional<PacketHeader> first_header_;
  PacketHeader last_header_;
  Duration lateness_{};  // The largest since the last gap.
  Instant record_time_ = kNever;
  Instant next_warning_time_ = kLongAgo;
};

}  // namespace feedrelay
