// An archive's disk: the packets that it holds, what it knows of the others, and what operators have deleted.
#pragma once

#include <map>
#include <memory>

#include "archive/manifest.h"
#include "storage/segment_log.h"

namespace feedrelay {

class ArchiveStore {
 public:
  ArchiveStore(std::unique_ptr<Disk> disk, uint64_t segment_bytes, uint64_t seed,
               size_t max_epochs_per_feed = std::numeric_limits<size_t>::max());

  // Call the first before using the store, and the second after.
  void run_completions(Instant now);
  Instant poll(Instant now);

  // The functions after these two need an open store.
  bool is_open() const { return is_open_; }
  const std::optional<Error>& get_open_error() const { return open_error_ ? open_error_ : log_.get_open_error(); }

  // Returns false if the log is not accepting packets.
  bool store_packets(const StreamKey& stream, PacketRun run);
  // New deletions take effect at once, and are synced soon after.
  void merge_knowledge(const StreamKey& stream, const StreamKnowledge& knowledge);
  bool are_deletions_synced() const { return synced_deletion_count_ == deletion_count_; }
  // Remembers the mark of peer `name`, and returns true if that peer has lost data.
  bool check_peer_mark(const std::string& name, const InventoryRequest& request);

  // False for a new epoch of a feed that has too many. What a peer archive holds is stored regardless.
  bool admits_stream(const StreamKey& stream) const;
  // By feed: the epochs from which nothing is deleted.
  const std::map<std::string, size_t>& get_epoch_counts() const { return epoch_counts_; }
  const RangeSet& get_held(const StreamKey& stream) const { return log_.get_index().get_stream(stream).get_held(); }
  const StreamKnowledge& get_knowledge(const StreamKey& stream) const;
  StreamSummary summarize_stream(const StreamKey& stream) const {
    return {stream, get_knowledge(stream), get_held(stream)};
  }
  // Those of which a packet is known or deleted. An empty `feed` stands for all.
  std::vector<StreamKey> list_streams(const std::string& feed) const;
  // Rises with every change of what is held or known.
  uint64_t get_version() const { return version_; }
  std::vector<StreamSummary> summarize_changes(uint64_t known_version) const;
  uint64_t get_disk_id() const { return manifest_.disk_id; }
  DiskMark compute_mark() const;
  bool is_writable(Instant now) const { return !log_.get_write_error() && !log_.find_stall(now); }
  bool was_manifest_damaged() const { return was_manifest_damaged_; }
  const std::optional<Error>& get_manifest_error() const { return manifest_error_; }
  SegmentLog& get_log() { return log_; }
  const SegmentLog& get_log() const { return log_; }

 private:
  struct StreamState {
    StreamKnowledge knowledge;
    uint64_t version = 0;
  };

  void adopt_manifest(const Result<LoadedManifest>& loaded, uint64_t new_disk_id);
  StreamState& find_or_add_stream(const StreamKey& stream);
  void note_held_packets(const StreamKey& stream);
  void start_manifest_write(Instant now);

  const std::unique_ptr<Disk> disk_;
  SegmentLog log_;
  const size_t max_epochs_per_feed_;
  bool is_open_ = false;
  std::optional<Error> open_error_;
  std::map<StreamKey, StreamState> streams_;
  std::map<std::string, size_t> epoch_counts_;
  uint64_t version_ = 0;

  Manifest manifest_;  // Its deletions are filled in for each write.
  bool was_manifest_damaged_ = false;
  std::optional<Error> manifest_error_;
  bool is_writing_manifest_ = false;
  Instant manifest_write_time_ = kLongAgo;  // When the next write is due.
  Instant manifest_retry_time_ = kLongAgo;
  uint64_t deletion_count_ = 0;
  uint64_t synced_deletion_count_ = 0;
};

}  // namespace feedrelay
