// Rebuilds a log's index at start-up. Its calls block, so it is used only in a job of the write queue.
#pragma once

#include "storage/disk.h"
#include "storage/log_index.h"

namespace feedrelay {

struct RecoveredLog {
  LogIndex index;
  uint64_t next_segment_number = 1;
  uint64_t damaged_block_count = 0;  // A lower bound. A torn tail is not damage.
};

// Reads the index files, and scans only the segments that lack an intact one. Everything in the result is synced.
Result<RecoveredLog> recover_log(FileSystem& file_system);

}  // namespace feedrelay
