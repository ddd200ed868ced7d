// Parses RTP packets (RFC 3550) and puts their payloads back in order.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "media/common/input_packet.h"
#include "media/common/outage_estimator.h"

namespace feedrelay {

// How far apart two sequence numbers may be and still count as neighbours: MAX_MISORDER of RFC 3550, A.1.
inline constexpr int kMaxRtpMisorder = 100;
// A longer step is a restart, unless OutageEstimator finds a loss: MAX_DROPOUT of the same section.
inline constexpr uint16_t kMaxRtpDropout = 3000;

struct RtpPacket {
  uint32_t source_id = 0;
  uint16_t sequence = 0;
  Bytes payload;
  uint32_t timestamp = 0;

  // Returns nothing for RTCP, and for what is not RTP.
  static std::optional<RtpPacket> parse(Bytes datagram);
};

bool is_rtcp_packet(Bytes datagram);

// Takes the packets of one sender at a time. No single packet moves the expected sequence number while the stream goes
// on without it: a hole is skipped, and a restart is followed, only once a second packet confirms it or the sender
// pauses. The packets wait meanwhile, so a restart loses none. Stragglers wait in the same way: if only they follow,
// the hole was skipped for wrong numbers, and the stream returns to it.
class RtpReorderBuffer {
 public:
  // Packets behind a hole wait `timeout` for it.
  explicit RtpReorderBuffer(Duration timeout);

  // Both append the packets that are now in order to `output`. Duplicates and stragglers are dropped.
  void add_packet(Instant arrival_time, const RtpPacket& packet, InputPackets& output);
  void expire_holes(Instant now, InputPackets& output);

  // `packet` is FEC or of another payload type. If it shares the media's sequence numbers, its own is no loss.
  void add_parity(Instant arrival_time, const RtpPacket& packet);

  Instant get_deadline() const;
  // The timeout while packets wait, and otherwise 0.
  Duration get_hold_time() const { return get_deadline() != kNever ? timeout_ : Duration{}; }
  // No packet that waits now, or that a second one confirms, waits for longer.
  Duration get_max_wait() const;
  uint64_t get_lost_count() const { return lost_count_; }
  // Returns how many packets were dropped since the last call for a sequence number that the stream did not follow.
  uint64_t take_stray_count();

 private:
  struct Entry {
    uint16_t sequence = 0;
    size_t fingerprint = 0;
    InputPacket packet;
    bool is_straggler = false;  // Its sequence number was recently skipped as lost.
  };
  struct HistoryEntry {
    Instant time = kLongAgo;
    std::optional<size_t> fingerprint;  // Nothing for a sequence number that was skipped.
  };

  struct Parity {
    Instant arrival_time = kLongAgo;
    uint32_t source_id = 0;
  };

  bool has_parity(uint16_t sequence, Instant earliest_time) const;
  std::vector<uint16_t> list_parity_sequences(int64_t end, Instant arrival_time);
  int64_t get_distance(uint16_t sequence) const;
  const HistoryEntry* find_recent_history(const Entry& entry) const;
  void add_to_current_run(Entry entry, InputPackets& output);
  void add_to_next_run(Entry entry);
  void start_next_run(InputPackets& output);
  void discard_next_run();
  Instant get_run_deadline(const Entry& first, size_t packet_count) const;
  Instant get_hole_deadline() const;
  void release_first_packet(InputPackets& output);

  Duration timeout_;
  std::optional<uint32_t> source_id_;
  std::optional<Instant> start_deadline_;  // Until then, a new sender's first packets wait for earlier ones.
  int64_t next_sequence_ = 0;              // Extended to 64 bits, like the keys.
  std::map<int64_t, Entry> waiting_packets_;
  std::vector<Entry> next_run_;        // Packets that do not continue the sequence, in the order of arrival.
  std::vector<HistoryEntry> history_;  // By sequence number.
  std::vector<Parity> parities_;       // By sequence number. Empty until the first one.
  std::optional<uint32_t> independent_source_id_;  // Its parity and its media have used the same number.
  Instant release_time_ = kLongAgo;
  OutageEstimator outage_estimator_;
  uint64_t lost_count_ = 0;
  uint64_t stray_count_ = 0;
};

}  // namespace feedrelay
