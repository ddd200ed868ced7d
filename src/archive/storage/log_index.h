// Where each stored packet is: one entry per block, searchable by sequence number, time and keyframe.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <vector>

#include "archive/storage/segment_format.h"

namespace feedrelay {

// The entries of a stream do not overlap, so `range` may be only a part of the block.
struct IndexEntry {
  SequenceRange range;
  // Bounds of the packets' timestamps, which are exact unless `is_partial`.
  WallTime first_timestamp;
  WallTime last_timestamp;
  uint64_t segment_number = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
  bool has_keyframe = false;
  bool is_partial = false;
};

class StreamIndex {
 public:
  const RangeSet& get_held() const { return held_; }
  std::optional<Sequence> get_epoch_start() const { return epoch_start_; }
  // The first entry that ends after `sequence`.
  const IndexEntry* find_entry(Sequence sequence) const;
  // One past the last held packet below `sequence`, or 0.
  Sequence find_held_end(Sequence sequence) const { return held_.get_intersection({{0, sequence}}).get_bounds().end; }
  // An entry whose last timestamp is not before `time`, while the packets of all earlier entries are. Null if all are.
  const IndexEntry* find_entry_at_time(WallTime time) const;
  // The last entry with a keyframe that begins before `sequence`, within a few minutes of recording.
  const IndexEntry* find_keyframe_entry(Sequence sequence) const;

 private:
  friend class LogIndex;

  absl::btree_map<Sequence, IndexEntry> entries_;  // By range.end.
  RangeSet held_;
  std::optional<Sequence> epoch_start_;
};

struct SegmentUsage {
  SegmentId id;
  uint64_t size = 0;
  uint64_t entry_count = 0;
};

// A packet is in at most one of three sets: held, unreadable because of an I/O error, or damaged. The last two are
// quarantined: they are not served, and still keep their blocks and segments from being freed.
class LogIndex {
 public:
  using StreamMap = std::map<StreamKey, StreamIndex>;

  void set_segment_size(SegmentId segment, uint64_t size);
  // The segment must have no entries.
  void remove_segment(uint64_t segment_number);
  // Indexes the packets of `block` that are not held yet. They replace quarantined ones.
  void add_block(uint64_t segment_number, const BlockSummary& block);
  // Returns the entries whose blocks no entry refers to any more, and the duplicate blocks whose packets are all gone.
  std::vector<IndexEntry> remove_range(const StreamKey& stream, SequenceRange range);
  // In these two, `range` is that of an entry.
  void quarantine_entry(const StreamKey& stream, SequenceRange range, bool is_damaged);
  void restore_entry(const StreamKey& stream, SequenceRange range);

  // These three are empty for an unknown stream.
  const StreamIndex& get_stream(const StreamKey& stream) const { return find_stream(streams_, stream); }
  const StreamIndex& get_unreadable(const StreamKey& stream) const { return find_stream(unreadable_, stream); }
  const StreamIndex& get_damaged(const StreamKey& stream) const { return find_stream(damaged_, stream); }
  const StreamMap& get_streams() const { return streams_; }
  const StreamMap& get_unreadable_streams() const { return unreadable_; }
  const StreamMap& get_damaged_streams() const { return damaged_; }
  // The first quarantined entry that ends after `sequence` of `stream`, or is of a later stream.
  std::optional<std::pair<StreamKey, IndexEntry>> find_quarantined_entry(const StreamKey& stream,
                                                                         Sequence sequence) const;
  const std::map<uint64_t, SegmentUsage>& get_segments() const { return segments_; }
  uint64_t get_entry_count() const { return entry_count_; }
  uint64_t get_file_bytes() const { return file_bytes_; }

 private:
  void insert_entry(StreamIndex& stream, IndexEntry entry, SequenceRange range);
  void remove_entries(StreamMap& streams, const StreamKey& key, SequenceRange range,
                      std::vector<IndexEntry>& unreferenced);
  void remove_duplicates(const StreamKey& stream, SequenceRange range, std::vector<IndexEntry>& unreferenced);
  const IndexEntry& move_entry(const StreamKey& key, SequenceRange range, StreamMap& destination);
  static const StreamIndex& find_stream(const StreamMap& streams, const StreamKey& stream);

  StreamMap streams_;
  StreamMap unreadable_;
  StreamMap damaged_;
  // Blocks without an entry, because others have their packets. By range.end.
  std::map<StreamKey, absl::btree_multimap<Sequence, IndexEntry>> duplicates_;
  std::map<uint64_t, SegmentUsage> segments_;
  // How many entries beyond the first refer to the block at a segment number and offset. Nearly always empty.
  std::map<std::pair<uint64_t, uint32_t>, uint64_t> extra_references_;
  uint64_t entry_count_ = 0;
  uint64_t file_bytes_ = 0;
};

}  // namespace feedrelay
