// Gives librist timestamps that it can schedule by.
//
// librist takes a timestamp for the time of transmission, and discards what seems later than its buffer. A sender may
// take its timestamps from reordered pictures, though, or step them. They pass unchanged until the first such step.
// From then on each packet gets one that never steps back, and never runs ahead of the arrival times.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/base/units.h"

namespace feedrelay {

// For one run of a sender.
class RistTimestampMapper {
 public:
  RistTimestampMapper() : entries_(size_t{UINT16_MAX} + 1) {}

  // Returns the timestamp for librist, which is the same for all copies of a packet.
  uint32_t map_timestamp(Instant arrival_time, uint16_t sequence, uint32_t timestamp);

 private:
  struct Entry {
    std::optional<uint32_t> timestamp;  // Nothing until the packet has arrived.
    std::optional<uint32_t> mapped_timestamp;
  };

  bool is_newest_packet(Instant arrival_time, uint16_t sequence, uint32_t timestamp) const;
  void advance_clock(Instant arrival_time, uint32_t timestamp);

  std::vector<Entry> entries_;  // By sequence number.
  // Of the newest packet.
  std::optional<uint16_t> sequence_;
  uint32_t timestamp_ = 0;
  uint32_t mapped_timestamp_ = 0;
  Instant due_time_;  // When it would have arrived without a queue or a stall.
  bool has_stepped_ = false;
};

}  // namespace feedrelay
