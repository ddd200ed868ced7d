#include "archive/storage/log_recovery.h"

#include <algorithm>
#include <cstring>

#include "archive/storage/segment_writer.h"

namespace feedrelay {
namespace {

constexpr size_t kScanWindowBytes = size_t{8} << 20;
constexpr uint64_t kMaxIndexFileBytes = uint64_t{1} << 30;

struct SegmentScan {
  std::vector<BlockSummary> blocks;
  uint64_t intact_end = 0;  // Of the last intact block.
  uint64_t damaged_block_count = 0;
  std::vector<bool> zero_sectors;  // Whether each sector up to the end of the current window is all zeros.
  std::optional<Error> read_error;
};

void find_zero_sectors(Bytes window, uint64_t offset, SegmentScan& scan) {
  scan.zero_sectors.resize(offset / kSectorBytes);
  for (; window.size() >= kSectorBytes; window = window.subspan(kSectorBytes))
    scan.zero_sectors.push_back(std::ranges::all_of(window.first(kSectorBytes), std::logical_not{}));
}

// Freeing a block zeroes its whole sectors, and leaves the one that it shares with each neighbour.
bool is_freed_extent(const SegmentScan& scan, uint64_t begin_offset, uint64_t end_offset) {
  bool has_zero_sector = false;
  const uint64_t first = align_to_sector(begin_offset) / kSectorBytes;
  for (uint64_t sector = first; sector < end_offset / kSectorBytes; ++sector) {
    if (sector > first && !scan.zero_sectors[sector] && !scan.zero_sectors[sector - 1]) return false;
    has_zero_sector |= scan.zero_sectors[sector];
  }
  return has_zero_sector;
}

// Collects the blocks that start in the first kScanWindowBytes of `window`. After damage, it resumes at the next
// occurrence of the magic number.
void scan_window(Bytes window, FramePosition start, SegmentScan& scan) {
  find_zero_sectors(window, start.offset, scan);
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
    if (offset != scan.intact_end && offset != align_to_sector(scan.intact_end) &&
        !is_freed_extent(scan, scan.intact_end, offset))
      ++scan.damaged_block_count;
    scan.blocks.push_back(summarize_block(*block, offset, kFrameHeaderBytes + body->size()));
    position += kFrameHeaderBytes + body->size();
    scan.intact_end = start.offset + position;
  }
}

// Reads an unreadable extent again sector by sector, with zeros for the sectors that still fail.
Buffer read_around_errors(FileSystem& file_system, const std::string& name, Extent extent, SegmentScan& scan) {
  if (Result<Buffer> bytes = file_system.read(name, extent)) {
    bytes->resize(extent.size);
    return std::move(*bytes);
  }
  Buffer bytes(extent.size);
  for (size_t offset = 0; offset < extent.size; offset += kSectorBytes) {
    const auto sector =
        file_system.read(name, {extent.offset + offset, std::min<uint64_t>(kSectorBytes, extent.size - offset)});
    if (!sector) scan.read_error = sector.error();
    if (sector) std::ranges::copy(*sector, &bytes[offset]);
  }
  return bytes;
}

std::optional<std::vector<BlockSummary>> read_index_file(FileSystem& file_system, const std::vector<FileInfo>& files,
                                                         SegmentId segment) {
  const std::string name = segment.get_index_name();
  const std::optional<uint64_t> size = find_file_size(files, name);
  if (!size || *size > kMaxIndexFileBytes) return std::nullopt;
  const Result<Buffer> bytes = file_system.read(name, {0, *size});
  if (!bytes) return std::nullopt;
  return decode_frame_body<std::vector<BlockSummary>>(find_frame_body(*bytes, {segment.salt, 0}));
}

void scan_segment(FileSystem& file_system, SegmentContents& contents) {
  const SegmentId segment = contents.segment;
  const std::string name = segment.get_log_name();
  SegmentScan scan;
  for (uint64_t offset = 0; offset < contents.size; offset += kScanWindowBytes) {
    const Extent extent{offset, std::min<uint64_t>(kScanWindowBytes + kMaxBlockBytes, contents.size - offset)};
    scan_window(read_around_errors(file_system, name, extent, scan), {segment.salt, offset}, scan);
  }
  contents.blocks = std::move(scan.blocks);
  contents.damaged_block_count = scan.damaged_block_count;
  contents.error = scan.read_error;
  if (contents.error) return;
  const uint64_t intact_size = align_to_sector(scan.intact_end);
  if (!contents.blocks.empty() && intact_size < contents.size && file_system.truncate(name, intact_size))
    contents.size = intact_size;
  if (file_system.remove(segment.get_index_name()))
    write_index_file(file_system, segment, contents.blocks, Durability::kSynced);
}

// Oldest first.
Result<std::vector<SegmentId>> find_segments(const std::vector<FileInfo>& files) {
  std::vector<SegmentId> segments;
  for (const FileInfo& file : files) {
    const Result<std::optional<SegmentId>> segment = parse_log_name(file.name);
    if (!segment) return tl::unexpected(segment.error());
    if (*segment) segments.push_back(**segment);
  }
  return segments;
}

// Checksums depend only on the salt. Returns the listing afterwards.
Result<std::vector<FileInfo>> renumber_duplicates(FileSystem& file_system, std::vector<FileInfo> files) {
  const Result<std::vector<SegmentId>> segments = find_segments(files);
  if (!segments) return tl::unexpected(segments.error());
  uint64_t renamed_count = 0;
  for (size_t index = 1; index < segments->size(); ++index) {
    const SegmentId segment = (*segments)[index];
    if (segment.number != (*segments)[index - 1].number) continue;
    const SegmentId renamed{segments->back().number + ++renamed_count, segment.salt};
    if (const Result<> moved = file_system.rename(segment.get_log_name(), renamed.get_log_name()); !moved)
      return tl::unexpected(moved.error());
    file_system.rename(segment.get_index_name(), renamed.get_index_name());  // A scan replaces a missing one.
  }
  return renamed_count > 0 ? file_system.list_files() : std::move(files);
}

}  // namespace

std::optional<uint64_t> find_file_size(const std::vector<FileInfo>& files, const std::string& name) {
  const auto file = std::ranges::lower_bound(files, name, {}, &FileInfo::name);
  return file != files.end() && file->name == name ? std::optional(file->size) : std::nullopt;
}

SegmentContents load_segment(FileSystem& file_system, const std::vector<FileInfo>& files, SegmentId segment) {
  const std::optional<uint64_t> size = find_file_size(files, segment.get_log_name());
  if (!size) return {.segment = segment, .damaged_block_count = 1};
  SegmentContents contents{segment, *size};
  // A killed process, or whoever copied the file here, may have left data that are readable and not yet durable.
  if (const Result<> synced = file_system.sync(segment.get_log_name()); !synced) {
    contents.error = synced.error();
  } else if (auto blocks = read_index_file(file_system, files, segment)) {
    contents.blocks = std::move(*blocks);
  } else {
    scan_segment(file_system, contents);
  }
  contents.damaged_block_count += std::erase_if(contents.blocks, [&](const BlockSummary& block) {
    return uint64_t{block.offset} + block.size > contents.size || block.size > kMaxBlockBytes ||
           block.range.is_empty() || block.range.end > kEndOfSequences;
  });
  return contents;
}

Result<std::vector<SegmentContents>> load_segments(FileSystem& file_system) {
  const Result<std::vector<FileInfo>> files =
      file_system.list_files().and_then(std::bind_front(renumber_duplicates, std::ref(file_system)));
  const Result<std::vector<SegmentId>> segments = files.and_then(find_segments);
  if (!segments) return tl::unexpected(segments.error());
  std::vector<SegmentContents> loaded;
  for (auto segment = segments->rbegin(); segment != segments->rend(); ++segment)
    loaded.push_back(load_segment(file_system, *files, *segment));
  return file_system.sync_directory().map([&] { return std::move(loaded); });
}

bool has_unknown_segment_format(FileSystem& file_system) {
  const Result<std::vector<FileInfo>> files = file_system.list_files();
  return files && !find_segments(*files);
}

}  // namespace feedrelay
