// Keeps a log's index true to its disk: quarantines the blocks that cannot be read or whose file is gone, and reads
// them again until they are intact, removed or replaced. The same goes for segments that did not load completely.
#pragma once

#include <map>
#include <set>

#include "archive/storage/block_reader.h"
#include "archive/storage/log_recovery.h"

namespace feedrelay {

class LogMonitor {
 public:
  // Adds each stream whose held packets it changes to `changed_streams`. Unless `checks_files_periodically`, it looks
  // for missing files only after a failure.
  LogMonitor(Disk& disk, LogIndex& index, std::set<StreamKey>& changed_streams, bool checks_files_periodically)
      : disk_(disk),
        index_(index),
        changed_streams_(changed_streams),
        checks_files_periodically_(checks_files_periodically) {}

  // Indexes the blocks of `contents` that no earlier call has.
  void add_segment(const SegmentContents& contents);
  // `error` is nullopt for a block that was read, and is damaged.
  void record_failed_read(const StreamKey& stream, const IndexEntry& entry, const std::optional<Error>& error);
  // Call it before a new copy of `range` is indexed.
  void record_replacement(const StreamKey& stream, SequenceRange range);
  void request_file_check() { file_check_time_ = kLongAgo; }
  Instant poll(Instant now);

  // Such a segment may hold packets that the index lacks.
  bool is_incomplete(uint64_t segment_number) const { return incomplete_segments_.contains(segment_number); }
  bool has_incomplete_segments() const { return !incomplete_segments_.empty(); }
  // Set while an I/O error hides any packets.
  std::optional<Error> find_read_error() const;
  uint64_t get_damaged_count() const { return damaged_count_; }
  uint64_t get_read_failure_count() const { return read_failure_count_; }
  // The packets that add_segment has found since the last call.
  std::map<StreamKey, RangeSet> take_loaded_packets() { return std::exchange(loaded_packets_, {}); }
  // The segments that are no longer incomplete, or that add_segment has found complete, since the last call.
  std::vector<uint64_t> take_loaded_segments() { return std::exchange(loaded_segments_, {}); }

 private:
  struct IncompleteSegment {
    std::set<uint32_t> indexed_offsets;
    Error error;
  };

  void quarantine_entry(const StreamKey& stream, const IndexEntry& entry, bool is_damaged);
  void start_block_retry();
  void start_segment_retry();
  void start_file_check();
  void quarantine_segment_tails(const std::map<uint64_t, uint64_t>& file_sizes);

  Disk& disk_;
  LogIndex& index_;
  std::set<StreamKey>& changed_streams_;
  const bool checks_files_periodically_;

  std::map<uint64_t, IncompleteSegment> incomplete_segments_;
  std::map<StreamKey, RangeSet> loaded_packets_;
  std::vector<uint64_t> loaded_segments_;
  Error block_error_;  // Of the last failed read.
  uint64_t damaged_count_ = 0;
  uint64_t read_failure_count_ = 0;

  // Where the next retry of blocks begins.
  StreamKey retry_stream_;
  Sequence retry_sequence_ = 0;
  // These two are kNever while their job runs.
  Instant block_retry_time_ = kLongAgo;
  Instant segment_retry_time_ = kLongAgo;
  Instant file_check_time_ = kLongAgo;
  bool is_checking_files_ = false;
  Duration segment_retry_delay_{};
};

}  // namespace feedrelay
