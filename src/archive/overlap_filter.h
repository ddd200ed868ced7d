// Two publishers stamp the same input a little apart, so a cut by time between their epochs can repeat some payloads.
#pragma once

#include <deque>

#include "storage/packet_run.h"

namespace feedrelay {

size_t hash_payload(Bytes payload);

class OverlapFilter {
 public:
  // The following packets are of another epoch, and may start with payloads that the earlier ones ended with.
  void start_overlap() { is_at_cut_ = true; }
  // Call it once for each packet, in order. True if the packet repeats one from before the cut.
  bool is_repeat(const PacketRecord& record);

 private:
  struct Entry {
    WallTime timestamp;
    size_t payload_hash = 0;
  };

  std::deque<Entry> recent_;
  size_t expected_count_ = 0;  // So many entries at the end of recent_ are expected to be repeated next.
  bool is_at_cut_ = false;
};

}  // namespace feedrelay
