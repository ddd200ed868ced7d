// Finds the blocks of a log's segments at start-up. Its calls block, so it is used only in disk jobs.
#pragma once

#include "archive/storage/disk.h"
#include "archive/storage/segment_format.h"

namespace feedrelay {

struct SegmentContents {
  SegmentId segment;
  uint64_t size = 0;
  std::vector<BlockSummary> blocks;  // In the order written. All are synced.
  uint64_t damaged_block_count = 0;  // A lower bound. Neither a torn tail nor a freed block is damage.
  std::optional<Error> error;        // If set, the segment may have further blocks, and its files are unchanged.
};

// Loads every segment, newest first, and syncs the directory. A segment whose number another one has too, as after
// copying a peer's files into the directory, is first renamed to a new number.
Result<std::vector<SegmentContents>> load_segments(FileSystem& file_system);
// True if load_segments fails for that reason, and not only because of an I/O error.
bool has_unknown_segment_format(FileSystem& file_system);
// Syncs the segment, and reads its index file. Without an intact one, it scans the segment, cuts off a torn tail and
// writes the index file. `files` is the directory's listing.
SegmentContents load_segment(FileSystem& file_system, const std::vector<FileInfo>& files, SegmentId segment);
std::optional<uint64_t> find_file_size(const std::vector<FileInfo>& files, const std::string& name);

}  // namespace feedrelay
