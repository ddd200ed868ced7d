// The files of a segment log, as docs/formats/storage.md describes them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "archive/storage/packet_run.h"
#include "core/base/error.h"
#include "core/wire/codec.h"

namespace feedrelay {

// Frame header: magic (4), header checksum (4), body size (4), body checksum (4).
inline constexpr size_t kFrameHeaderBytes = 16;
inline constexpr uint32_t kFrameMagic = 0x31665246;  // "FRf1"
// 100 ms at 40 Mbit/s. A fetch reads the whole blocks at its two ends, so larger ones would waste the disk's time.
inline constexpr size_t kMaxWholeRunBytes = size_t{500} << 10;
// A run that has to be split is cut into blocks of about this size.
inline constexpr size_t kTargetBlockBytes = size_t{384} << 10;
inline constexpr size_t kMaxBlockBytes = size_t{1} << 20;

// Where a frame belongs. The header checksum covers it, so that a frame inside a payload, or one that a disk wrote to
// the wrong sector, is never accepted.
struct FramePosition {
  uint64_t salt = 0;
  uint64_t offset = 0;
};

// Fills in the header at the start of `frame`, whose body continues with `suffix`.
void seal_frame(MutableBytes frame, FramePosition position, Bytes suffix = {});
// Of the frame whose intact header is at the start of `bytes`.
std::optional<size_t> find_frame_body_size(Bytes bytes, FramePosition position);
// Returns the body of the intact frame at the start of `bytes`.
std::optional<Bytes> find_frame_body(Bytes bytes, FramePosition position);

template <class Value>
void append_frame(Buffer& output, const Value& value, FramePosition position) {
  const size_t start = output.size();
  output.resize(start + kFrameHeaderBytes);
  MessageWriter{output}(value);
  seal_frame(MutableBytes(output).subspan(start), position);
}

template <class Value>
std::optional<Value> decode_frame_body(std::optional<Bytes> body) {
  if (!body) return std::nullopt;
  Value value{};
  MessageReader reader(*body);
  reader(value);
  if (!reader.is_valid()) return std::nullopt;
  return value;
}

struct SegmentId {
  uint64_t number = 0;
  uint64_t salt = 0;  // Random.

  std::string get_log_name() const;
  std::string get_index_name() const;
};

// Returns nullopt for a file that is no segment, and an error for a segment of another format version.
Result<std::optional<SegmentId>> parse_log_name(const std::string& name);

// The body of each frame of a log file.
struct StoredBlock {
  StreamKey stream;
  std::optional<Sequence> epoch_start;  // The epoch's first sequence number, if the writer knew it.
  PacketRun run;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(stream, epoch_start, run);
  }
};

// The start of the frame of `block`, which block.run.get_bytes() completes.
Buffer encode_block_prefix(const StoredBlock& block, FramePosition position);

// The body of an index file is a vector of these.
struct BlockSummary {
  StreamKey stream;
  std::optional<Sequence> epoch_start;
  SequenceRange range;
  WallTime first_timestamp;
  WallTime last_timestamp;
  bool has_keyframe = false;
  uint32_t offset = 0;
  uint32_t size = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(stream, epoch_start, range, first_timestamp, last_timestamp, has_keyframe, offset, size);
  }
};

BlockSummary summarize_block(const StoredBlock& block, uint64_t offset, size_t frame_size);

}  // namespace feedrelay
