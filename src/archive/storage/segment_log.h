// An append-only, checksummed store of packets with group commit. Archives and spools both use it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "archive/storage/disk.h"
#include "archive/storage/log_index.h"
#include "archive/storage/log_monitor.h"
#include "archive/storage/segment_writer.h"
#include "archive/storage/verified_packets.h"
#include "archive/storage/write_queue.h"

namespace feedrelay {

struct LogOptions {
  uint64_t segment_bytes = 0;
  Duration commit_interval{};  // The least time between the starts of two writes.
  // kSynced: the index holds only what survives power loss, and removed blocks are freed one by one.
  // kBuffered: the index holds what survives SIGKILL, and only whole segments are freed.
  Durability durability = Durability::kSynced;
  uint64_t max_bytes = std::numeric_limits<uint64_t>::max();
  size_t max_pending_bytes = size_t{512} << 20;
  WritePolicy write_policy;  // With one, a log that is far behind drops queued copies of saved packets.
};

struct LogCounters {
  uint64_t commits = 0;
  uint64_t write_failures = 0;
  uint64_t dropped_packets = 0;  // Accepted by append, and lost in a failed write.
  uint64_t damaged_blocks = 0;   // Corrupt, in a missing file, or unreadable until they were replaced.
  uint64_t read_failures = 0;    // Blocks and segments that an I/O error has hidden.
};

class SegmentLog {
 public:
  using ReadCallback = std::function<void(Instant now, std::vector<PacketRun> runs)>;
  using ReadProcessor = std::function<Disk::Completion(std::vector<PacketRun> runs)>;

  // Starts recovery. The owner of `disk` runs its completions, and not after destroying the log. A failed recovery
  // is repeated every second.
  SegmentLog(Disk& disk, const LogOptions& options, uint64_t seed);

  bool is_open() const { return writer_ != nullptr; }
  const std::optional<Error>& get_open_error() const { return open_error_; }
  // The open error is no I/O error.
  bool has_unknown_format() const { return has_unknown_format_; }
  // Set from a failed write or sync until a write succeeds.
  const std::optional<Error>& get_write_error() const { return write_error_; }
  // Set while an I/O error hides any packets. They are read again until it ends, or they are removed or replaced.
  std::optional<Error> find_read_error() const { return monitor_.find_read_error(); }
  // True while an I/O error keeps the index from listing all packets on the disk.
  bool has_incomplete_segments() const { return monitor_.has_incomplete_segments(); }

  // Set while a write has taken so long that the disk counts as failing.
  std::optional<Error> find_stall(Instant now) const;

  // True while commits, the current one or one of the last second, are slow or leave unsaved packets in the queue.
  bool is_congested(Instant now) const;

  // True while a read of packets has taken as long.
  bool are_reads_stalled(Instant now) const;

  // False while the log is full, too far behind, or pausing after a failure.
  bool is_accepting() const;
  // Queues the packets of `run` that are neither held nor queued. Returns false, and drops them, unless is_accepting.
  // They are written ahead of packets that have been queued for less than `age`.
  bool append(const StreamKey& stream, std::optional<Sequence> epoch_start, PacketRun run, Duration age = {});
  // Passes the held packets of `range` to `callback`, in order, from a completion. Blocks that fail are quarantined.
  void read(const StreamKey& stream, SequenceRange range, ReadCallback callback);
  // The same, but `process` runs on the disk's thread, and returns the completion.
  void read_and_process(const StreamKey& stream, SequenceRange range, ReadProcessor process);
  // The packets of `range` that are queued or being written, in order. It needs no disk.
  std::vector<PacketRun> copy_pending(const StreamKey& stream, SequenceRange range) const;
  // Drops the queued blocks of `stream` that have none of `kept`. Only for a log without a write policy.
  void discard_queued(const StreamKey& stream, const RangeSet& kept) {
    forget_pending(queue_.take_other_blocks(stream, kept));
  }
  // Not durable: removed packets can reappear after a restart. Does not affect queued packets.
  void remove(const StreamKey& stream, const RangeSet& ranges);
  // Makes earlier buffered writes durable. Does nothing while a sync is running.
  void start_sync();
  // True if a commit has finished since the last sync started.
  bool has_unsynced_commit() const { return synced_commit_count_ != counters_.commits; }
  Instant poll(Instant now);

  // True if every write and every removal has been submitted, and every write has completed.
  bool is_idle() const { return pending_.empty() && removed_blocks_.empty(); }
  Durability get_durability() const { return options_.durability; }
  const LogIndex& get_index() const { return index_; }
  // The packets that the disk has synced or returned intact in the last seconds, and since its last failure.
  RangeSet get_verified(Instant now, const StreamKey& stream) const { return verified_.get_ranges(now, stream); }
  // Call it when other I/O on the log's disk has failed.
  void forget_verified_packets() { verified_.clear(); }
  // The packets that recovery has found since the last call. After an I/O error, it finds some late.
  std::map<StreamKey, RangeSet> take_recovered_packets() { return monitor_.take_loaded_packets(); }
  // The packets that are queued or being written.
  const RangeSet& get_pending(const StreamKey& stream) const;
  size_t get_pending_bytes() const { return queue_.get_byte_size() + writing_bytes_; }
  // The same without the queued background writes.
  size_t get_foreground_bytes() const { return get_pending_bytes() - queue_.get_background_bytes(); }
  // The streams whose held packets have changed since the last call, other than by remove.
  std::set<StreamKey> take_changed_streams() { return std::exchange(changed_streams_, {}); }
  LogCounters get_counters() const;

 private:
  void start_recovery();
  Instant poll_writes(Instant now);
  void start_commit(Instant now);
  void start_probe(Instant now);
  uint64_t forget_pending(const std::vector<StoredBlock>& blocks);
  void finish_commit(Instant now, const std::vector<StoredBlock>& blocks, const Result<Commit>& commit);
  void record_failure(Instant now, const Error& error);
  void free_removed_blocks();

  Disk& disk_;
  const LogOptions options_;
  const uint64_t seed_;
  LogIndex index_;
  std::set<StreamKey> changed_streams_;
  LogMonitor monitor_;
  VerifiedPacketRanges verified_;
  std::shared_ptr<SegmentWriter> writer_;  // Used only inside jobs.
  std::optional<Error> open_error_;
  bool has_unknown_format_ = false;
  Instant recovery_time_ = kNever;  // When to repeat a failed recovery.
  std::optional<Error> write_error_;
  size_t failed_write_bytes_ = 0;

  WriteQueue queue_;
  std::map<StreamKey, RangeSet> pending_;
  std::shared_ptr<const std::vector<StoredBlock>> writing_blocks_;  // Shared with the write, or null.
  size_t writing_bytes_ = 0;
  std::optional<Instant> write_start_time_;  // Set during a write.
  Instant slow_write_time_ = kLongAgo;       // When the last slow write finished.
  bool is_syncing_ = false;
  uint64_t synced_commit_count_ = 0;
  bool is_pausing_ = false;
  Instant next_commit_time_ = kLongAgo;
  Instant eviction_time_ = kLongAgo;

  std::map<uint64_t, RangeSet> removed_blocks_;  // Their offsets, by segment number.
  bool is_freeing_ = false;
  size_t read_count_ = 0;
  Instant read_progress_time_ = kNever;  // While reads are outstanding: since when none has finished.
  uint64_t first_unsynced_segment_ = 0;
  LogCounters counters_;
};

}  // namespace feedrelay
