#include "storage/log_recovery.h"

#include <algorithm>
#include <cstring>

#include "storage/segment_writer.h"

namespace feedrelay {
namespace {

constexpr size_t kScanWindowBytes = size_t{8} << 20;
constexpr uint64_t kMaxIndexFileBytes = uint64_t{1} << 30;

struct SegmentScan {
  std::vector<BlockSummary> blocks;
  uint64_t intact_end = 0;  // Of the last intact block.
  uint64_t damaged_block_count = 0;
  bool has_read_error = false;
};

// Collects the blocks that start in the first kScanWindowBytes of `window`. After damage, it resumes at the next
// occurrence of the magic number.
void scan_window(Bytes window, FramePosition start, SegmentScan& scan) {
  size_t position = std::max(scan.intact_end, start.offset) - start.offset;
  while (position < window.size()) {
    const void* const match = ::memmem(&window[position], window.size() - position, &kFrameMagic, sizeof kFrameMagic);
    if (match == nullptr) return;
    position = static_cast<size_t>(static_cast<const uint8_t*>(match) - window.data());
    if (position >= kScanWindowBytes) return;
    const uint64_t offset = start.offset + position;
    const std::optional<Bytes> body = find_frame_body(window.subspan(position), {start.salt, offset});
    const std::optional<StoredBlock> block = decode_frame_body<StoredBlock>(body);
    if (!block) {
      ++position;
      continue;
    }
    if (offset != scan.intact_end && offset != align_to_sector(scan.intact_end)) ++scan.damaged_block_count;
    scan.blocks.push_back(summarize_block(*block, offset, kFrameHeaderBytes + body->size()));
    position += kFrameHeaderBytes + body->size();
    scan.intact_end = start.offset + position;
  }
}

// Reads an unreadable extent again sector by sector, with zeros for the sectors that still fail.
Buffer read_around_errors(FileSystem& file_system, const std::string& name, Extent extent, SegmentScan& scan) {
  if (Result<Buffer> bytes = file_system.read(name, extent)) return std::move(*bytes);
  Buffer bytes(extent.size);
  for (size_t offset = 0; offset < extent.size; offset += kSectorBytes) {
    const auto sector =
        file_system.read(name, {extent.offset + offset, std::min<uint64_t>(kSectorBytes, extent.size - offset)});
    scan.has_read_error |= !sector;
    if (sector) std::ranges::copy(*sector, &bytes[offset]);
  }
  return bytes;
}

class Recovery {
 public:
  Recovery(FileSystem& file_system, const std::vector<FileInfo>& files) : file_system_(file_system), files_(files) {}

  void load_segment(SegmentId segment, uint64_t size) {
    log_.next_segment_number = std::max(log_.next_segment_number, segment.number + 1);
    std::optional<std::vector<BlockSummary>> blocks = read_index_file(segment);
    if (!blocks) blocks = scan_segment(segment, size);
    if (!blocks) return;
    log_.index.set_segment_size(segment, size);
    std::reverse(blocks->begin(), blocks->end());
    for (const BlockSummary& block : *blocks) {
      if (uint64_t{block.offset} + block.size > size || block.size > kMaxBlockBytes || block.range.is_empty() ||
          block.range.end > kEndOfSequences) {
        ++log_.damaged_block_count;
      } else {
        log_.index.add_block(segment.number, block);
      }
    }
  }

  RecoveredLog& get_log() { return log_; }

 private:
  std::optional<std::vector<BlockSummary>> read_index_file(SegmentId segment) {
    const std::string name = segment.get_index_name();
    const auto file = std::ranges::lower_bound(files_, name, {}, &FileInfo::name);
    if (file == files_.end() || file->name != name || file->size > kMaxIndexFileBytes) return std::nullopt;
    const Result<Buffer> bytes = file_system_.read(name, {0, file->size});
    if (!bytes) return std::nullopt;
    return decode_frame_body<std::vector<BlockSummary>>(find_frame_body(*bytes, {segment.salt, 0}));
  }

  // Cuts off a torn tail, which reduces `size`, and writes the index file. Returns nullopt if the segment is unusable.
  std::optional<std::vector<BlockSummary>> scan_segment(SegmentId segment, uint64_t& size) {
    const std::string name = segment.get_log_name();
    // A killed process may have left writes that are readable and not yet durable.
    if (!file_system_.sync(name)) {
      ++log_.damaged_block_count;
      return std::nullopt;
    }
    SegmentScan scan;
    for (uint64_t offset = 0; offset < size; offset += kScanWindowBytes) {
      const Extent extent{offset, std::min<uint64_t>(kScanWindowBytes + kMaxBlockBytes, size - offset)};
      scan_window(read_around_errors(file_system_, name, extent, scan), {segment.salt, offset}, scan);
    }
    log_.damaged_block_count += scan.damaged_block_count + (scan.has_read_error ? 1 : 0);
    // The error may be transient, so the files stay as they are for the next start.
    if (scan.has_read_error) return std::move(scan.blocks);
    const uint64_t intact_size = align_to_sector(scan.intact_end);
    if (!scan.blocks.empty() && intact_size < size && file_system_.truncate(name, intact_size)) size = intact_size;
    if (file_system_.remove(segment.get_index_name())) {
      write_index_file(file_system_, segment, scan.blocks, Durability::kSynced);
    }
    return std::move(scan.blocks);
  }

  FileSystem& file_system_;
  const std::vector<FileInfo>& files_;
  RecoveredLog log_;
};

}  // namespace

Result<RecoveredLog> recover_log(FileSystem& file_system) {
  const Result<std::vector<FileInfo>> files = file_system.list_files();
  if (!files) return tl::unexpected(files.error());
  std::vector<std::pair<SegmentId, uint64_t>> segments;
  for (const FileInfo& file : *files) {
    const Result<std::optional<SegmentId>> segment = parse_log_name(file.name);
    if (!segment) return tl::unexpected(segment.error());
    if (!*segment) continue;
    if (!segments.empty() && segments.back().first.number == (*segment)->number) {
      return make_error("segments {} and {} have the same number; the directory mixes the files of two logs",
                        segments.back().first.get_log_name(), file.name);
    }
    segments.emplace_back(**segment, file.size);
  }

  // Segments, and the blocks within each, are loaded newest first, so that a repaired copy hides the damaged one.
  Recovery recovery(file_system, *files);
  for (auto segment = segments.rbegin(); segment != segments.rend(); ++segment) {
    recovery.load_segment(segment->first, segment->second);
  }
  return file_system.sync_directory().map([&] { return std::move(recovery.get_log()); });
}

}  // namespace feedrelay
