#include "archive/storage/block_reader.h"

namespace feedrelay {

BlockReadResult read_block(FileSystem& file_system, const StreamKey& stream, const BlockLocation& location) {
  const IndexEntry& entry = location.entry;
  const auto read_bytes = [&] { return file_system.read(location.segment.get_log_name(), {entry.offset, entry.size}); };
  Result<Buffer> bytes = read_bytes();
  if (!bytes) bytes = read_bytes();
  if (!bytes) return tl::unexpected(bytes.error());
  auto block = decode_frame_body<StoredBlock>(find_frame_body(*bytes, {location.segment.salt, entry.offset}));
  if (!block || block->stream != stream || intersect_ranges(block->run.get_range(), entry.range) != entry.range) {
    return std::nullopt;
  }
  return std::move(block->run);
}

}  // namespace feedrelay
