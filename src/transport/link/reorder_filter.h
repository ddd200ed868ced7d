// Tells a path's loss from its reordering, in the packet counts between two progress messages.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/base/units.h"

namespace feedrelay {

// A message that overtakes packets shows a deficit, and the next one a surplus. Packets that have turned up in that way
// excuse as many of the next deficit. Duplicates without a recent deficit excuse nothing.
class ReorderFilter {
 public:
  // Returns how many of `sent_count` packets count as lost.
  uint64_t count_lost_packets(Instant now, uint64_t sent_count, uint64_t received_count) {
    if (now - deficit_time_ > kMaxReorderTime) recent_deficit_ = 0;
    if (now - credit_time_ > kCreditLifetime) credit_ = 0;
    if (received_count >= sent_count) {
      const uint64_t late_count = std::min(received_count - sent_count, recent_deficit_);
      recent_deficit_ -= late_count;
      credit_ += late_count;
      if (late_count > 0) credit_time_ = now;
      return 0;
    }
    const uint64_t deficit = sent_count - received_count;
    const uint64_t excused_count = std::min(deficit, credit_);
    credit_ -= excused_count;
    recent_deficit_ += deficit;
    deficit_time_ = now;
    return deficit - excused_count;
  }

 private:
  static constexpr Duration kMaxReorderTime = 300ms;
  static constexpr Duration kCreditLifetime = 1s;

  uint64_t recent_deficit_ = 0;
  Instant deficit_time_ = kLongAgo;
  uint64_t credit_ = 0;
  Instant credit_time_ = kLongAgo;
};

}  // namespace feedrelay
