// The packets that a disk has recently synced or returned intact. An older index entry does not prove a copy.
#pragma once

#include <deque>
#include <map>

#include "archive/storage/packet_run.h"

namespace feedrelay {

class VerifiedPacketRanges {
 public:
  void add_range(Instant now, const StreamKey& stream, SequenceRange range);
  RangeSet get_ranges(Instant now, const StreamKey& stream) const;
  void clear() { periods_.clear(); }

 private:
  struct Period {
    Instant start_time;
    std::map<StreamKey, RangeSet> ranges;
  };

  std::deque<Period> periods_;
};

}  // namespace feedrelay
