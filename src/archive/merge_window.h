// The next packets of one epoch in a replay, searchable by payload.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "base/air_time.h"
#include "storage/packet_run.h"

namespace feedrelay {

// Positions count from the first packet that has not been popped.
class MergeWindow {
 public:
  // The largest difference between two publishers' times of one payload that is recognized.
  static constexpr Duration kSpan = 10s;

  void add_run(PacketRun run);
  // The payload stays valid until the next call.
  void pop_packet();
  // Only an indexed window can be searched. It also remembers the payloads of the last kSpan.
  void set_indexed(bool is_indexed);

  size_t get_size() const { return entries_.size(); }
  bool is_full() const;
  const PacketRecord& get_record(size_t position) const { return entries_[position].record; }
  // Another epoch has supplied the packet.
  void mark_returned(size_t position) { entries_[position].is_returned = true; }
  bool is_returned(size_t position) const { return entries_[position].is_returned; }

  // Stuffing repeats, and so identifies no position.
  bool is_unique(size_t position) const;
  bool has_same_payload(size_t position, const MergeWindow& other, size_t other_position) const;
  // Where `other` has the payload at `position`, if it is unique in both.
  std::optional<size_t> find_copy(size_t position, const MergeWindow& other) const;
  // The first such pair of positions after which the two streams go on alike. Two encoders may emit the same table.
  std::optional<std::pair<size_t, size_t>> find_common_position(const MergeWindow& other) const;

 private:
  struct Entry {
    PacketRecord record;
    size_t hash = 0;
    bool is_returned = false;
  };
  struct PastEntry {
    WallTime timestamp;
    size_t hash = 0;
  };
  struct Occurrences {
    size_t count = 0;
    uint64_t last_number = 0;  // The position plus `popped_count_`.
  };

  void index_entry(size_t position);
  size_t find_next_unique(size_t position) const;

  std::deque<PacketRun> runs_;  // They own the payloads.
  std::deque<Entry> entries_;
  uint64_t popped_count_ = 0;
  bool is_indexed_ = false;
  std::deque<PastEntry> past_entries_;
  absl::flat_hash_map<size_t, Occurrences> occurrences_;  // By hash.
};

}  // namespace feedrelay
