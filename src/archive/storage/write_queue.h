// The blocks that wait for a log's disk, and the choice of those that the next commit writes.
#pragma once

#include <functional>
#include <vector>

#include "archive/storage/segment_format.h"

namespace feedrelay {

struct WritePriority {
  RangeSet unsaved;  // Packets whose acknowledgement a publisher awaits. A block without any is a background write.
  Duration delay{};  // Until it has been queued this long, any block is a background write.
};
using WritePolicy = std::function<WritePriority(const StreamKey& stream)>;

// Background writes use only the disk time that unsaved packets leave.
class WriteQueue {
 public:
  // Without `policy`, each commit takes all blocks.
  explicit WriteQueue(WritePolicy policy);

  // Queues the packets of `run` that are in `ranges`. They count as queued for `age` at the next stamp_blocks.
  void add_packets(const StreamKey& stream, std::optional<Sequence> epoch_start, PacketRun run, const RangeSet& ranges,
                   Duration age);
  void stamp_blocks(Instant now);
  // Removes the blocks of the next commit: at least one, unless the queue is empty.
  std::vector<StoredBlock> take_commit(Instant now);
  // How long the blocks of the last take_commit took to write.
  void record_write_time(Duration duration);
  // Removes blocks without unsaved packets, the oldest first, until at most `max_bytes` are queued or none is left.
  std::vector<StoredBlock> evict_saved_blocks(Instant now, size_t max_bytes);
  // Removes the blocks of `stream` that have none of `kept`. Only for a queue without a policy.
  std::vector<StoredBlock> take_other_blocks(const StreamKey& stream, const RangeSet& kept);
  void visit_blocks(const std::function<void(const StoredBlock& block)>& visit) const {
    for (const Entry& entry : entries_) visit(entry.block);
  }
  bool is_empty() const { return entries_.empty(); }
  size_t get_byte_size() const { return byte_size_; }
  // As of the last commit.
  size_t get_background_bytes() const { return background_bytes_; }
  // True if the last commit left blocks that were due.
  bool is_behind() const { return is_behind_; }

 private:
  struct Entry {
    StoredBlock block;
    Duration initial_age{};
    Instant queue_time = kNever;
    // These two are as of sort_entries.
    Instant due_time = kNever;  // kNever for a background write.
    bool is_saved = false;
  };

  StoredBlock* find_open_block(const StreamKey& stream);
  bool add_whole_run(const StreamKey& stream, std::optional<Sequence> epoch_start, PacketRun& run, Duration age);
  void sort_entries(Instant now);
  size_t plan_commit_bytes(Instant now);
  std::vector<StoredBlock> take_entries(size_t begin, size_t min_bytes);

  const WritePolicy policy_;
  std::vector<Entry> entries_;
  size_t byte_size_ = 0;
  size_t background_bytes_ = 0;
  bool is_behind_ = false;
  size_t commit_limit_;      // For due blocks.
  double spare_bytes_ = 0;   // For further blocks. What is too little for the next one is carried over.
  size_t commit_bytes_ = 0;  // Of the last take_commit.
  // Of the last commit that has finished.
  size_t written_bytes_ = 0;
  DataRate write_rate_ = kUnlimitedRate;
};

}  // namespace feedrelay
