// The next packets of one epoch in a replay, searchable by payload and time.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <optional>
#include <tuple>

#include "base/air_time.h"
#include "storage/packet_run.h"

namespace feedrelay {

// Positions count from the first packet that has not been popped.
class MergeWindow {
 public:
  // How far it reaches ahead, and how long it remembers popped payloads.
  static constexpr Duration kSpan = 10s;

  // Stuffing, tables and looped clips repeat, so a payload identifies a position only near an expected time.
  struct Search {
    Duration offset{};  // The other window's timestamp of a payload minus this one's.
    Duration radius{};  // Bounds the error of `offset`.
  };
  // Of the unique payloads that follow a common one in two windows.
  struct Comparison {
    // Between common payloads, both keep having others. Two encoders can have equal audio and clock references.
    bool has_conflicts = false;
    bool has_other_framing = false;  // The same bytes are split into other datagrams.
    bool has_same_framing = false;   // Between common payloads, at most one of the two has others.
    Duration common_span{};          // Up to the last common payload.
  };

  void add_run(PacketRun run);
  // The payload stays valid until the next call.
  void pop_packet();
  // Only an indexed window can be searched.
  void set_indexed(bool is_indexed);

  size_t get_size() const { return entries_.size(); }
  bool is_full() const;
  const PacketRecord& get_record(size_t position) const { return entries_[position].record; }
  // Another epoch has supplied the packet.
  void mark_returned(size_t position) { entries_[position].is_returned = true; }
  bool is_returned(size_t position) const { return entries_[position].is_returned; }

  // True if no search with `radius` can confuse the payload with an earlier or later one of its stream.
  bool is_unique(size_t position, Duration radius) const;
  // True if the first payloads recur after `period`, within `radius`, as those of a looped clip do.
  bool has_period(Duration period, Duration radius) const;
  // The shortest such period.
  std::optional<Duration> find_period(Duration radius) const;
  bool has_same_payload(size_t position, const MergeWindow& other, size_t other_position) const;
  // Where `other` has the payload at `position`, if it is unique in both.
  std::optional<size_t> find_copy(size_t position, const MergeWindow& other, Search search) const;
  // As find_copy for position 0, which may also be stuffing before a unique payload.
  std::optional<size_t> find_first_copy(const MergeWindow& other, Search search) const;
  // The first pair of copies after which the two streams go on alike. Two encoders may emit the same table.
  std::optional<std::pair<size_t, size_t>> find_common_position(const MergeWindow& other, Search search) const;
  // The first pair of unique payloads from which the two streams are equal up to `positions`, which is such a pair.
  std::pair<size_t, size_t> find_common_start(const MergeWindow& other, std::pair<size_t, size_t> positions,
                                              Duration radius) const;
  // True if the two streams have the same bytes from these positions on, in datagrams of different sizes.
  bool has_other_framing(size_t position, const MergeWindow& other, size_t other_position, Duration radius) const {
    return is_split_copy(position, other, other_position, radius) ||
           other.is_split_copy(other_position, *this, position, radius);
  }
  Comparison compare_payloads(const MergeWindow& other, std::pair<size_t, size_t> positions, Duration radius) const;

 private:
  class UniqueIndex;
  struct Entry {
    PacketRecord record;
    size_t hash = 0;
    bool is_returned = false;
  };
  // The payload's hash, its timestamp, and its position plus `popped_count_`.
  using Key = std::tuple<size_t, WallTime, uint64_t>;

  void index_entry(size_t position);
  Key make_key(size_t position) const;
  // The last element of the only key with `hash` within `radius` of `time`.
  std::optional<uint64_t> find_only_number(size_t hash, WallTime time, Duration radius) const;
  // At any time, including the popped payloads that it remembers.
  bool contains_hash(size_t hash) const;
  size_t find_unique(size_t begin, size_t end, Duration radius) const;
  // True if the payload of `other` begins with this one's, and goes on as the next one, if any, does.
  bool is_split_copy(size_t position, const MergeWindow& other, size_t other_position, Duration radius) const;
  // `index` is of this window.
  bool continues_alike(UniqueIndex& index, size_t position, UniqueIndex& other_index, size_t other_position) const;

  std::deque<PacketRun> runs_;  // They own the payloads.
  std::deque<Entry> entries_;
  uint64_t popped_count_ = 0;
  bool is_indexed_ = false;
  std::deque<Key> popped_keys_;
  absl::btree_set<Key> keys_;
};

}  // namespace feedrelay
