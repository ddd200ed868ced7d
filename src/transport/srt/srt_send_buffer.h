// The packets of one SRT sender: which to send or retransmit next, and which the receiver has not got in time.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/units.h"
#include "transport/srt/srt_keys.h"
#include "transport/srt/srt_packet.h"

namespace feedrelay {

// A connection ends when its receiver has been silent for this long.
inline constexpr Duration kSrtIdleTimeout = 5s;

// SRT's default in live mode. The handshake does not tell whether a receiver reads larger messages whole.
inline constexpr size_t kSrtLivePayloadBytes = 1316;

// Plaintext, which the senders of one feed share.
using SrtPayload = std::shared_ptr<const Buffer>;

struct SrtSendCounters {
  uint64_t sent_packets = 0;  // Without retransmissions.
  uint64_t retransmitted_packets = 0;
  // The rest count payloads, of which the receiver lacks at least a part.
  uint64_t late_payloads = 0;         // Not sent, because this host ran too late.
  uint64_t blocked_payloads = 0;      // Not sent, because the receiver took no more.
  uint64_t unconfirmed_payloads = 0;  // Sent, and not acknowledged in time.
  // Those three, and the payloads that are not acknowledged yet.
  uint64_t unwritten_payloads = 0;
  uint64_t unwritten_bytes = 0;
};

// Payloads that the receiver lacks, or may lack, and what shows that.
struct SrtLoss {
  enum class Kind : uint8_t {
    kOverdue,       // Their acknowledgements are overdue. Another loss follows for each of them.
    kUnconfirmed,   // Acknowledged too late to prove their arrival, and never reported as lost.
    kLink,          // Reported as lost, or not sent for lack of feedback.
    kReceiverFull,  // The receiver has announced that it has no room for them.
    kLate,          // This host ran too late.
  };
  Kind kind = Kind::kOverdue;
  Instant first_due_time;
  Instant last_due_time;
  uint64_t payload_count = 0;
};

// A packet's index is its sequence number minus the initial one, without a wrap.
class SrtSendBuffer {
 public:
  struct Entry {
    SrtPayload payload;
    Instant due_time;   // When the receiver is to output it.
    Instant send_time;  // Before the first transmission, the earliest one. Then that of the last one.
    int64_t index = kNoIndex;
    std::optional<Duration> stream_time;  // Its timestamp without a wrap, if a group has agreed on one.
    uint32_t payload_number = 0;          // The same for the parts of one payload.
    uint16_t offset = 0;
    uint16_t size = 0;
    uint8_t send_count = 0;
    std::optional<SrtKeyIndex> key;
    bool is_reported = false;    // As lost.
    bool has_timed_out = false;  // It was retransmitted for lack of an acknowledgement.
    bool was_blocked = false;    // It has waited for the receiver's window.
    bool is_repair_queued = false;

    Bytes get_bytes() const { return Bytes(*payload).subspan(offset, size); }
  };
  // Valid until the next call of a function that is not const.
  struct Transmission {
    const Entry* entry = nullptr;
    bool is_retransmission = false;
  };
  struct Timing {
    Duration one_way_delay{};
    Duration round_trip{};
    Duration round_trip_variation{};
  };

  static constexpr int64_t kNoIndex = INT64_MIN;

  // `flow_window` is the size of the receiver's buffer, in packets.
  SrtSendBuffer(size_t max_payload_bytes, uint32_t flow_window, const SrtCapabilities& receiver)
      : max_payload_bytes_(max_payload_bytes),
        flow_window_(flow_window),
        drops_late_packets_(receiver.has_flag(SrtCapabilities::kDropsLatePackets)),
        repeats_loss_reports_(receiver.has_flag(SrtCapabilities::kRepeatsLossReports)),
        free_window_(flow_window) {}

  Timing timing;

  // Without an `index`, a packet gets the next one when it is sent, and a payload above kSrtLivePayloadBytes or
  // `max_payload_bytes` is divided. With one, which must ascend, a payload above `max_payload_bytes` is lost.
  void add_payload(SrtPayload payload, Instant send_time, Instant due_time, int64_t index,
                   std::optional<Duration> stream_time);

  // The receiver needs nothing before `end_index`, and has room for `free_window` packets from there on.
  void acknowledge(Instant arrival_time, int64_t end_index, std::optional<uint32_t> free_window);
  // Queues the retransmissions from `begin_index` up to `end_index`. Returns how many packets it has examined.
  size_t report_loss(Instant now, Instant arrival_time, int64_t begin_index, int64_t end_index);
  void note_feedback(Instant arrival_time) { feedback_time_ = arrival_time; }

  // Gives up the packets that cannot be on time, and queues retransmissions of those that lack an acknowledgement.
  // The host has read all feedback that arrived before `input_time`. `is_blocked`: something else than this host's
  // lateness keeps the sender from sending.
  void expire_packets(Instant now, Instant input_time, bool is_blocked);
  // Appends up to `max_count` packets and their copies, retransmissions first. New ones get `key`.
  void take_transmissions(Instant now, size_t max_count, std::optional<SrtKeyIndex> key,
                          std::vector<Transmission>& output);
  // The interval at which bursts of `burst_size` send the waiting packets in a quarter of their remaining time. Nullopt
  // if none can be sent now.
  std::optional<Duration> get_burst_interval(Instant now, size_t burst_size) const;
  // The receiver has output nothing that was due after `end_time`. An earlier packet is lost unless it is acknowledged.
  void abandon_packets(Instant end_time);
  // Since the last call. Adjacent ones of the same kind are merged.
  std::vector<SrtLoss> take_losses() { return std::exchange(losses_, {}); }

  bool is_empty() const { return waiting_.empty() && sent_.empty(); }
  // True if the receiver has acknowledged a packet that is not due yet.
  bool has_held_packet(Instant now) const { return !confirmations_.empty() && confirmations_.back().due_time > now; }
  int64_t get_next_index() const { return next_index_; }
  int64_t get_acknowledged_index() const { return acknowledged_index_; }
  // No packet from `begin_index` up to the result will be retransmitted.
  int64_t find_first_repairable_index(Instant now, int64_t begin_index) const;
  // True if a receiver that skips no packet has waited for one for so long that the connection has to end.
  bool has_acknowledgement_timed_out(Instant input_time) const;
  std::optional<SrtKeyIndex> get_oldest_key() const { return sent_.empty() ? std::nullopt : sent_.front().key; }
  const SrtSendCounters& get_counters() const { return counters_; }

 private:
  // The payloads that one acknowledgement has confirmed, which the receiver holds until they are due.
  struct Confirmation {
    Instant due_time;  // Of the last one.
    uint64_t payload_count = 0;
    uint64_t byte_count = 0;
  };

  bool can_arrive(Instant now, const Entry& entry) const { return now + timing.one_way_delay <= entry.due_time; }
  // A receiver that skips no packet needs each one, however late.
  bool is_repairable(Instant now, const Entry& entry) const { return !drops_late_packets_ || can_arrive(now, entry); }
  bool has_window(Instant now, int64_t index) const;
  Duration get_acknowledgement_timeout() const;
  size_t find_position(int64_t index) const;
  void queue_repair(Entry& entry);
  void queue_unacknowledged_packets(Instant now);
  uint32_t get_window_reserve() const;
  SrtLoss::Kind classify_shortage() const;
  bool is_joining() const;
  std::optional<SrtLoss::Kind> find_loss(const Entry& entry, Instant acknowledgement_time) const;
  void find_overdue_packets(Instant input_time);
  void add_loss(const Entry& entry, SrtLoss::Kind kind);
  void count_loss(const Entry& entry, SrtLoss::Kind kind);

  const size_t max_payload_bytes_;
  const uint32_t flow_window_;
  const bool drops_late_packets_;
  const bool repeats_loss_reports_;
  uint32_t free_window_;
  std::deque<Entry> waiting_;
  std::deque<Entry> sent_;  // Ascending by index.
  std::deque<int64_t> repair_queue_;
  std::deque<Confirmation> confirmations_;  // Those that are not due yet.
  std::vector<SrtLoss> losses_;
  int64_t overdue_end_index_ = kNoIndex;  // Follows the last packet that has been overdue.
  int64_t next_index_ = 0;
  int64_t acknowledged_index_ = 0;
  uint32_t payload_count_ = 0;
  std::optional<uint32_t> last_lost_payload_;
  int repair_credit_ = 0;
  Instant first_transmission_time_ = kLongAgo;  // Of the newest packet.
  Instant feedback_time_ = kLongAgo;
  Instant full_window_time_ = kLongAgo;
  Instant timeout_repair_time_ = kLongAgo;
  Instant progress_time_ = kLongAgo;      // Of the last acknowledgement of a new packet.
  Instant scan_time_ = kLongAgo;          // Of queue_unacknowledged_packets.
  Instant blind_repair_time_ = kLongAgo;  // Of the last retransmission of all unacknowledged packets.
  bool has_acknowledgement_ = false;
  bool was_blocked_ = false;
  SrtSendCounters counters_;
};

}  // namespace feedrelay
