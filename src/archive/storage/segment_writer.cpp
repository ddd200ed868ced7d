#include "archive/storage/segment_writer.h"

namespace feedrelay {
namespace {

constexpr std::array<uint8_t, kSectorBytes> kPadding{};
constexpr const char* kProbeFileName = "write-probe.tmp";

}  // namespace

void write_index_file(FileSystem& file_system, SegmentId segment, const std::vector<BlockSummary>& blocks,
                      Durability durability) {
  Buffer bytes;
  append_frame(bytes, blocks, {segment.salt, 0});
  file_system.write(segment.get_index_name(), 0, bytes, durability);
}

Result<> probe_disk(FileSystem& file_system, size_t size) {
  Result<> written = file_system.remove(kProbeFileName).and_then([&] {
    return file_system.write(kProbeFileName, 0, Buffer(align_to_sector(size), 0xff), Durability::kSynced);
  });
  file_system.remove(kProbeFileName);
  return written;
}

SegmentWriter::SegmentWriter(uint64_t first_segment_number, uint64_t segment_bytes, Durability durability,
                             uint64_t seed)
    : segment_bytes_(segment_bytes),
      durability_(durability),
      random_(seed),
      segment_{first_segment_number, random_.draw_bits()} {}

Result<Commit> SegmentWriter::write_blocks(FileSystem& file_system, const std::vector<StoredBlock>& blocks) {
  Commit commit;
  if (segment_size_ >= segment_bytes_) {
    commit.closed_segment = segment_;
    close_segment(file_system, Durability::kBuffered);
  }
  commit.segment = segment_;
  std::vector<Buffer> prefixes;
  prefixes.reserve(blocks.size());
  std::vector<Bytes> parts;
  uint64_t end = segment_size_;
  for (const StoredBlock& block : blocks) {
    const Buffer& prefix = prefixes.emplace_back(encode_block_prefix(block, {segment_.salt, end}));
    parts.insert(parts.end(), {prefix, block.run.get_bytes()});
    commit.blocks.push_back(summarize_block(block, end, prefix.size() + block.run.get_byte_size()));
    end += commit.blocks.back().size;
  }
  const bool is_synced = durability_ == Durability::kSynced;
  if (is_synced) end += parts.emplace_back(Bytes(kPadding).first(align_to_sector(end) - end)).size();

  Result<> written = file_system.write_parts(segment_.get_log_name(), segment_size_, parts, durability_);
  if (written && is_synced && segment_size_ == 0) written = file_system.sync_directory();
  if (!written) {
    abandon_segment(file_system);
    return tl::unexpected(written.error());
  }
  commit.segment_size = segment_size_ = end;
  segment_blocks_.insert(segment_blocks_.end(), commit.blocks.begin(), commit.blocks.end());
  return commit;
}

void SegmentWriter::remove_segment(FileSystem& file_system, SegmentId segment) {
  // The index goes first: a log without an index is found again, and an index without a log is not.
  file_system.remove(segment.get_index_name());
  file_system.remove(segment.get_log_name());
  if (segment.number != segment_.number) return;
  segment_blocks_.clear();
  close_segment(file_system, durability_);
}

void SegmentWriter::close_segment(FileSystem& file_system, Durability index_durability) {
  if (!segment_blocks_.empty()) write_index_file(file_system, segment_, segment_blocks_, index_durability);
  segment_ = {segment_.number + 1, random_.draw_bits()};
  segment_size_ = 0;
  segment_blocks_.clear();
}

// After a failed sync, Linux marks the pages clean, and a second sync succeeds without writing them. So the failed
// tail is never retried, and is cut off so that recovery cannot take it for synced data.
void SegmentWriter::abandon_segment(FileSystem& file_system) {
  if (segment_size_ == 0) return remove_segment(file_system, segment_);
  file_system.truncate(segment_.get_log_name(), segment_size_);
  close_segment(file_system, durability_);
}

}  // namespace feedrelay
