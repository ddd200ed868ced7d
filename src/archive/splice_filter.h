// A replaced epoch can have saved packets beyond the end of its successor, which is still being stored or has died.
// Either input may lack datagrams, so the payloads decide where the replaced epoch continues the successor.
#pragma once

#include <deque>
#include <optional>

#include "storage/packet_run.h"

namespace feedrelay {

struct Splice {
  // Bounds the error of `timestamp_offset`.
  static constexpr Duration kSearchWindow = 1s;

  WallTime successor_end;       // The timestamp of the successor's last packet.
  Duration timestamp_offset{};  // The successor's timestamp of a payload minus the replaced epoch's.

  bool operator==(const Splice&) const = default;
};

class SpliceFilter {
 public:
  explicit SpliceFilter(const Splice& splice) : splice_(splice) {}

  // Call it for the successor's packets, in order.
  void add_successor_packet(const PacketRecord& record);
  // Then call it for the replaced epoch's packets after the cut, in order. True unless `record` is after the
  // successor's last packet.
  bool is_covered(const PacketRecord& record);

 private:
  struct Entry {
    WallTime timestamp;
    size_t payload_hash = 0;
  };

  Splice splice_;
  std::deque<Entry> entries_;         // The successor's last packets.
  std::optional<size_t> next_index_;  // Into `entries_`, after the last match.
  bool is_past_end_ = false;
};

}  // namespace feedrelay
