// An archive's disk: the packets that it holds, what it knows of the others, and what operators have deleted.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "archive/server/deletion_holds.h"
#include "archive/server/manifest.h"
#include "archive/server/standby_registry.h"
#include "archive/storage/segment_log.h"

namespace feedrelay {

class ArchiveStore {
 public:
  ArchiveStore(std::unique_ptr<Disk> disk, uint64_t segment_bytes, uint64_t seed,
               size_t max_epochs_per_feed = std::numeric_limits<size_t>::max(), WritePolicy write_policy = {});

  // Call the first before using the store, and the second after.
  void run_completions(Instant now);
  Instant poll(Instant now);

  // The functions after these three need an open store.
  bool is_open() const { return is_open_; }
  // Why the last attempt to open has failed. It is repeated every second, unless has_unknown_format.
  const std::optional<Error>& get_open_error() const { return open_error_; }
  bool has_unknown_format() const { return has_unknown_format_; }

  // Returns false if the log is not accepting packets. `age` is that of SegmentLog::append.
  bool store_packets(const StreamKey& stream, PacketRun run, Duration age = {});
  // Also records that the packets have aired. `run` is not empty.
  bool store_live_packets(const StreamKey& stream, PacketRun run, WallTime last_timestamp,
                          const std::optional<EpochCut>& cut, std::optional<Sequence> epoch_start);
  // `knowledge.deleted` is a peer's claim without a signature, and deletes nothing.
  void merge_knowledge(const StreamKey& stream, StreamKnowledge knowledge);
  void merge_standby_run(const FeedStandbyRun& run);
  const StandbyRegistry& get_standbys() const { return standbys_; }
  // Returns false unless the authority of `credentials` has signed `order`. It takes effect at once, and is synced
  // soon after. `is_new`: the operator has just signed it.
  bool add_order(const DeletionOrder& order, const Credentials& credentials, bool is_new = false);
  // The publisher of `stream` has sent an offer at `time` or later. `clock_time` is as in OfferedEpoch.
  void note_offer(const StreamKey& stream, Instant time, std::optional<WallTime> clock_time);
  Instant get_offer_time(const StreamKey& stream) const { return get_state(stream).offer_time; }
  size_t get_synced_order_count() const { return synced_order_count_; }
  bool are_deletions_synced() const { return synced_order_count_ == manifest_.orders.size(); }

  // False for a new epoch of a feed that has too many. What a peer archive holds is stored regardless.
  bool admits_stream(const StreamKey& stream) const;
  // By feed: the epochs from which nothing is deleted.
  const std::map<std::string, size_t>& get_epoch_counts() const { return epoch_counts_; }
  const RangeSet& get_held(const StreamKey& stream) const { return log_.get_index().get_stream(stream).get_held(); }
  const StreamKnowledge& get_knowledge(const StreamKey& stream) const { return get_state(stream).knowledge; }
  // All packets of their ranges are deleted.
  const std::vector<DeletedSpan>& get_deleted_spans(const StreamKey& stream) const { return get_state(stream).spans; }
  // Up to date with all stored packets and orders.
  const DeletionHolds& get_holds();
  // By feed. It omits those without any.
  std::map<std::string, uint64_t> count_withheld_packets();
  // True if an operator has ended the epoch, and no later packet of it is known.
  bool has_operator_end(const StreamKey& stream) const;
  // The same for a run that has not been heard of since.
  bool has_operator_end(const FeedStandbyRun& run) const;
  // The epochs that have taken over from `stream` with the same input, by the end of their cuts.
  const std::map<Sequence, EpochId>& get_seamless_successors(const StreamKey& stream) const;
  // The held packets among `packets` that a replay would still return after a crash. The others wait for a write of the
  // manifest, which this call requests.
  RangeSet confirm_packets(const StreamKey& stream, SequenceRange packets);
  // True once the manifest has the end that `marks` gives, or if this archive does not record the epoch.
  bool confirm_end(const StreamKey& stream, const EpochMarks& marks) const;
  // Every packet below the result was stamped at least `age` ago, whatever the wall clocks of the hosts say.
  Sequence find_aged_end(Instant now, const StreamKey& stream, Duration age) const;
  // The packets that some archive has held, and that are neither deleted nor held here.
  RangeSet get_missing(const StreamKey& stream) const;
  StreamSummary summarize_stream(const StreamKey& stream) const;
  // Those of which a packet is known, deleted or offered. An empty `feed` stands for all.
  std::vector<StreamKey> list_streams(const std::string& feed) const;
  // Rises with every change of what is held or known.
  uint64_t get_version() const { return version_; }
  // The last version up to which at most `max_count` streams and orders have changed after `known_version`.
  uint64_t limit_version(uint64_t known_version, size_t max_count) const;
  std::vector<StreamSummary> summarize_changes(uint64_t known_version, uint64_t last_version = UINT64_MAX) const;
  std::vector<DeletionOrder> list_orders(uint64_t known_version = 0, uint64_t last_version = UINT64_MAX) const;
  bool is_writable(Instant now) const { return !log_.get_write_error() && !manifest_error_ && !log_.find_stall(now); }
  bool was_manifest_damaged() const { return was_manifest_damaged_; }
  const std::optional<Error>& get_manifest_error() const { return manifest_error_; }
  SegmentLog& get_log() { return log_; }
  const SegmentLog& get_log() const { return log_; }

 private:
  struct StreamState {
    StreamKnowledge knowledge;
    uint64_t version = 0;
    // The epoch's clock had passed `source_time` at `source_read_time`.
    WallTime source_time;
    Instant source_read_time;
    Instant offer_time = kLongAgo;
    std::optional<ClockSample> clock_sample;  // Of the last offer that had one.
    std::optional<Sequence> operator_end;
    std::vector<DeletedSpan> spans;
    RangeSet claimed_deleted;  // By peers.
    // As in the manifest on disk.
    AirTime synced_air_time;
    std::optional<EpochMarks> synced_marks;
  };

  void start_manifest_load();
  Instant poll_opening(Instant now);
  void adopt_manifest(const LoadedManifest& loaded);
  void apply_order(const DeletionOrder& order, bool is_new = false);
  void erase_span(const StreamKey& stream, const DeletedSpan& span);
  void delete_packets(const StreamKey& stream, const RangeSet& ranges);
  const StreamState& get_state(const StreamKey& stream) const;
  StreamState& find_or_add_stream(const StreamKey& stream);
  void note_held_packets(const StreamKey& stream);
  void update_hold_bounds(const StreamKey& stream);
  void index_succession(const StreamKey& stream);
  SequenceRange find_segment(const StreamKey& stream) const;
  RangeSet select_credible_claims(const StreamKey& stream) const;
  Sequence find_confirmable_end(const StreamKey& stream) const;
  void start_manifest_write(Instant now);

  const std::unique_ptr<Disk> disk_;
  SegmentLog log_;
  DeletionHolds holds_{log_};
  std::set<StreamKey> unchecked_streams_;  // By `holds_`.
  const size_t max_epochs_per_feed_;
  bool is_open_ = false;
  std::optional<Error> open_error_;
  bool has_unknown_format_ = false;
  Instant open_retry_time_ = kNever;
  std::map<StreamKey, StreamState> streams_;
  std::map<std::string, size_t> epoch_counts_;
  StandbyRegistry standbys_;
  std::map<StreamKey, std::map<Sequence, EpochId>> seamless_successors_;
  std::map<StreamKey, Sequence> segment_ends_;  // Where a successor's link or cut continues each epoch.
  uint64_t version_ = 0;
  Instant now_;  // As of run_completions.

  Manifest manifest_;
  std::vector<uint64_t> order_versions_;  // Of each of manifest_.orders.
  std::set<Signature> order_signatures_;
  bool was_manifest_damaged_ = false;
  std::optional<Error> manifest_error_;
  bool is_writing_manifest_ = false;
  Instant manifest_write_time_ = kNever;  // When the next write is due.
  Instant manifest_retry_time_ = kLongAgo;
  size_t synced_order_count_ = 0;
};

}  // namespace feedrelay
