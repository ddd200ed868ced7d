#include "archive/storage/segment_format.h"

#include <isa-l/crc.h>

#include <charconv>

namespace feedrelay {
namespace {

constexpr size_t kHeaderChecksumOffset = 4;
constexpr size_t kBodySizeOffset = 8;
constexpr size_t kBodyChecksumOffset = 12;
constexpr size_t kNumberDigits = 12;
constexpr size_t kSaltDigits = 16;

// `prefix_crc` is the result for the bytes before `bytes`.
uint32_t compute_crc32c(Bytes bytes, uint32_t prefix_crc = 0) {
  if (bytes.empty()) return prefix_crc;
  return ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~prefix_crc);
}

uint32_t compute_header_checksum(const uint8_t* header, FramePosition position) {
  std::array<uint8_t, 24> covered;
  store_integer(covered.data(), position.salt);
  store_integer(&covered[8], position.offset);
  store_integer(&covered[16], load_integer<uint64_t>(header + kBodySizeOffset));
  return compute_crc32c(covered);
}

bool parse_digits(std::string_view digits, int base, uint64_t& value) {
  const char* const end = digits.data() + digits.size();
  return std::from_chars(digits.data(), end, value, base).ptr == end;
}

}  // namespace

void seal_frame(MutableBytes frame, FramePosition position, Bytes suffix) {
  const Bytes body = frame.subspan(kFrameHeaderBytes);
  store_integer(frame.data(), kFrameMagic);
  store_integer(&frame[kBodySizeOffset], static_cast<uint32_t>(body.size() + suffix.size()));
  store_integer(&frame[kBodyChecksumOffset], compute_crc32c(suffix, compute_crc32c(body)));
  store_integer(&frame[kHeaderChecksumOffset], compute_header_checksum(frame.data(), position));
}

std::optional<size_t> find_frame_body_size(Bytes bytes, FramePosition position) {
  if (bytes.size() < kFrameHeaderBytes || load_integer<uint32_t>(bytes.data()) != kFrameMagic ||
      load_integer<uint32_t>(&bytes[kHeaderChecksumOffset]) != compute_header_checksum(bytes.data(), position)) {
    return std::nullopt;
  }
  return load_integer<uint32_t>(&bytes[kBodySizeOffset]);
}

std::optional<Bytes> find_frame_body(Bytes bytes, FramePosition position) {
  const std::optional<size_t> body_size = find_frame_body_size(bytes, position);
  if (!body_size || *body_size > bytes.size() - kFrameHeaderBytes) return std::nullopt;
  const Bytes body = bytes.subspan(kFrameHeaderBytes, *body_size);
  if (compute_crc32c(body) != load_integer<uint32_t>(&bytes[kBodyChecksumOffset])) return std::nullopt;
  return body;
}

std::string SegmentId::get_log_name() const { return fmt::format("{:012}-{:016x}.v1.log", number, salt); }
std::string SegmentId::get_index_name() const { return fmt::format("{:012}-{:016x}.v1.index", number, salt); }

Result<std::optional<SegmentId>> parse_log_name(const std::string& name) {
  const std::string_view text = name;
  SegmentId segment;
  if (text.size() <= kNumberDigits + 1 + kSaltDigits || !text.ends_with(".log") ||
      !parse_digits(text.substr(0, kNumberDigits), 10, segment.number) ||
      !parse_digits(text.substr(kNumberDigits + 1, kSaltDigits), 16, segment.salt)) {
    return std::nullopt;
  }
  if (name != segment.get_log_name()) {
    return make_error("segment {} does not have format version 1; use the version of feedrelay that wrote it", name);
  }
  return segment;
}

Buffer encode_block_prefix(const StoredBlock& block, FramePosition position) {
  Buffer prefix(kFrameHeaderBytes);
  MessageWriter{prefix}(block.stream, block.epoch_start, block.run.get_range(), block.run.get_byte_size());
  seal_frame(prefix, position, block.run.get_bytes());
  return prefix;
}

BlockSummary summarize_block(const StoredBlock& block, uint64_t offset, size_t frame_size) {
  BlockSummary summary{.stream = block.stream,
                       .epoch_start = block.epoch_start,
                       .range = block.run.get_range(),
                       .first_timestamp = (*block.run.begin()).timestamp,
                       .offset = static_cast<uint32_t>(offset),
                       .size = static_cast<uint32_t>(frame_size)};
  for (const PacketRecord record : block.run) {
    summary.last_timestamp = record.timestamp;
    summary.has_keyframe |= record.is_keyframe;
  }
  return summary;
}

}  // namespace feedrelay
