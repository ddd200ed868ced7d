// The recent sequence numbers and timestamps of one run of an RTP sender. It tells a packet of that run that a slower
// bonded route brings from the first packet of a new run with earlier timestamps.
#pragma once

#include <cstdint>
#include <deque>

#include "base/bytes.h"
#include "base/units.h"

namespace feedrelay {

class RtpRunHistory {
 public:
  using Ticks = std::chrono::duration<int64_t, std::ratio<1, 90'000>>;

  // The longest skew between bonded routes.
  static constexpr Duration kMaxSkew = 5s;
  // A run whose sequence numbers advance by this much at most continues, whatever its timestamps do.
  static constexpr uint16_t kMaxContinuousStep = 100;

  // Returns false if the packet's timestamp steps back, and the run cannot have had such a packet.
  bool add_packet(uint16_t sequence, uint32_t timestamp, Bytes payload);

 private:
  // `sequence` and `time` are extended over their wraps.
  struct Entry {
    int64_t sequence = 0;
    Ticks time{};
    size_t payload_hash = 0;
  };

  bool has_position(const Entry& packet) const;

  std::deque<Entry> entries_;  // Ascending by sequence.
};

}  // namespace feedrelay
