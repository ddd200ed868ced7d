// Reads indexed blocks. Its calls block, so it is used only in disk jobs.
#pragma once

#include <vector>

#include "archive/storage/disk.h"
#include "archive/storage/log_index.h"

namespace feedrelay {

struct BlockLocation {
  SegmentId segment;
  IndexEntry entry;
};

// An I/O error, or the whole block, or nullopt if the bytes that were read are not that block.
using BlockReadResult = Result<std::optional<PacketRun>>;

BlockReadResult read_block(FileSystem& file_system, const StreamKey& stream, const BlockLocation& location);

}  // namespace feedrelay
