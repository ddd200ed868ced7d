// The recent sequence numbers and timestamps of one run of an RTP sender. It tells a packet of that run that a slower
// bonded route brings from the first packet of a new run.
#pragma once

#include <cstdint>
#include <deque>

#include "core/base/bytes.h"
#include "core/base/units.h"

namespace feedrelay {

class RtpRunHistory {
 public:
  using Ticks = std::chrono::duration<int64_t, std::ratio<1, 90'000>>;

  // The longest skew between bonded routes.
  static constexpr Duration kMaxSkew = 5s;
  // A sender may take its timestamps from pictures, which it reorders.
  static constexpr Duration kMaxTimestampJitter = 500ms;
  // A run whose sequence numbers advance by this much at most continues, whatever its timestamps do.
  static constexpr uint16_t kMaxContinuousStep = 100;

  // Returns false if the packet's timestamp or sequence number steps back, and the run cannot have had such a packet.
  bool add_packet(uint16_t sequence, uint32_t timestamp, Bytes payload);
  // The packets that were added have arrived by `now`.
  void note_arrival(Instant now);
  // The sequence number jumps, and the run's clock cannot have reached `timestamp` by `now`.
  bool is_premature(Instant now, uint16_t sequence, uint32_t timestamp) const;

 private:
  // `sequence` and `time` are extended over their wraps.
  struct Entry {
    int64_t sequence = 0;
    Ticks time{};
    size_t payload_hash = 0;
  };

  bool has_position(const Entry& packet) const;
  double estimate_packet_count(Ticks duration) const;

  std::deque<Entry> entries_;    // Ascending by sequence.
  Ticks noted_time_{};           // Of the last entry at note_arrival.
  Instant due_time_ = kLongAgo;  // When noted_time_ would have arrived without a queue or a stall.
};

}  // namespace feedrelay
