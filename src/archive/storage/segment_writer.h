// Appends blocks to segment files. Its calls block, so it is used only in jobs of the write queue.
#pragma once

#include <vector>

#include "archive/storage/disk.h"
#include "archive/storage/segment_format.h"
#include "core/base/random.h"

namespace feedrelay {

// An index file only saves a scan, so a failure to write it is not an error.
void write_index_file(FileSystem& file_system, SegmentId segment, const std::vector<BlockSummary>& blocks,
                      Durability durability);

// Writes, syncs and removes a temporary file of `size` bytes.
Result<> probe_disk(FileSystem& file_system, size_t size);

struct Commit {
  SegmentId segment;
  uint64_t segment_size = 0;
  std::vector<BlockSummary> blocks;
  std::optional<SegmentId> closed_segment;  // Its index file is written, and not synced.
};

class SegmentWriter {
 public:
  SegmentWriter(uint64_t first_segment_number, uint64_t segment_bytes, Durability durability, uint64_t seed);

  // With Durability::kSynced, success means that the blocks and the segment's name survive power loss. After a
  // failure, none of `blocks` is stored and the next call starts a new segment.
  Result<Commit> write_blocks(FileSystem& file_system, const std::vector<StoredBlock>& blocks);
  void remove_segment(FileSystem& file_system, SegmentId segment);

 private:
  void close_segment(FileSystem& file_system, Durability index_durability);
  void abandon_segment(FileSystem& file_system);

  const uint64_t segment_bytes_;
  const Durability durability_;
  Random random_;
  SegmentId segment_;
  uint64_t segment_size_ = 0;
  std::vector<BlockSummary> segment_blocks_;
};

}  // namespace feedrelay
