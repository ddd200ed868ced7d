#include "operations/records/record_reader.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "archive/storage/segment_format.h"

namespace feedrelay {
namespace {

constexpr uint64_t kSalt = 0x3176'7364'726f'6372;  // Identifies version 1 of the format.
constexpr size_t kRecordsPerFrame = 256;
// Exceeds a frame of kRecordsPerFrame valid records.
constexpr size_t kMaxFrameBytes = 256 << 10;
constexpr size_t kPartBytes = 1 << 20;
// The unit in which a read fails.
constexpr size_t kPageBytes = 4096;

struct StoredRecord {
  Record record;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    record.visit_base_fields(visit);
  }
};

bool has_fields(const MessageWriter& /*writer*/) { return true; }
bool has_fields(const MessageReader& reader) { return !reader.get_remaining().empty(); }

// Each group of later fields follows the list. The frames of earlier releases end before it.
struct FrameBody {
  std::vector<StoredRecord> records;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(records);
    if (has_fields(visit)) {
      for (StoredRecord& stored : records) stored.record.visit_extension_fields(visit);
    }
    if (has_fields(visit)) {
      for (StoredRecord& stored : records) stored.record.visit_evidence_fields(visit);
    } else {
      for (StoredRecord& stored : records) stored.record.is_legacy = true;
    }
  }
};

// `bytes` are at `offset`, and begin with `damaged_size` invalid ones. `torn_frame_end` is the state between calls. The
// records of a torn write are written again, or come from the gateways after a restart.
bool exceeds_torn_frame(Bytes bytes, uint64_t offset, size_t damaged_size, std::optional<uint64_t>& torn_frame_end) {
  if (damaged_size == 0) {
    torn_frame_end.reset();
    return false;
  }
  if (!torn_frame_end)
    torn_frame_end = offset + kFrameHeaderBytes + find_frame_body_size(bytes, {kSalt, offset}).value_or(0);
  return offset + damaged_size >= *torn_frame_end;
}

}  // namespace

bool has_damaged_frames(Bytes bytes) {
  std::optional<uint64_t> torn_frame_end;
  for (size_t offset = 0; offset < bytes.size();) {
    std::vector<Record> records;
    const auto [size, damaged_size] = decode_record_frames(bytes.subspan(offset), offset, 1, {}, records);
    if (exceeds_torn_frame(bytes.subspan(offset), offset, damaged_size, torn_frame_end)) return true;
    offset += size;
  }
  return false;
}

// A rewrite sorts the start of a file by key, in full frames. Only the frames after those are in the order of time.
std::vector<std::pair<WallTime, WallTime>> find_damaged_periods(Bytes bytes) {
  std::vector<std::pair<WallTime, WallTime>> periods;
  std::optional<uint64_t> torn_frame_end;
  std::optional<WallTime> write_time;  // Of the last intact frame, unless that is full.
  bool follows_damage = false;
  for (size_t offset = 0; offset < bytes.size();) {
    std::vector<Record> records;
    const auto [size, damaged_size] = decode_record_frames(bytes.subspan(offset), offset, 1, {}, records);
    if (exceeds_torn_frame(bytes.subspan(offset), offset, damaged_size, torn_frame_end) &&
        !std::exchange(follows_damage, true))
      periods.emplace_back(write_time.value_or(WallTime{}), WallTime::max());
    offset += size;
    if (records.empty()) continue;
    const WallTime time = std::ranges::max_element(records, {}, &Record::get_end)->get_end();
    if (std::exchange(follows_damage, false) && write_time && time >= *write_time) periods.back().second = time;
    write_time = records.size() < kRecordsPerFrame ? std::optional(time) : std::nullopt;
  }
  return periods;
}

Buffer encode_records(std::span<const Record> records, uint64_t offset) {
  Buffer bytes;
  for (size_t first = 0; first < records.size(); first += kRecordsPerFrame) {
    const auto part = records.subspan(first, std::min(kRecordsPerFrame, records.size() - first));
    FrameBody body;
    for (const Record& record : part) body.records.push_back({record});
    append_frame(bytes, body, {kSalt, offset + bytes.size()});
  }
  return bytes;
}

// A crash may have left an incomplete frame, which hides no other.
std::pair<size_t, size_t> decode_record_frames(Bytes bytes, uint64_t offset, size_t scan_size, const RecordQuery& query,
                                               std::vector<Record>& records) {
  size_t position = 0;
  size_t damaged_size = 0;
  while (position < std::min(scan_size, bytes.size())) {
    const std::optional<Bytes> body = find_frame_body(bytes.subspan(position), {kSalt, offset + position});
    const size_t size = body ? kFrameHeaderBytes + body->size() : 1;
    position += size;
    auto decoded = decode_frame_body<FrameBody>(body);
    if (!decoded) {
      damaged_size += size;
      continue;
    }
    for (auto& [record] : decoded->records) {
      if (record.is_valid() && query.matches(record)) records.push_back(std::move(record));
    }
  }
  return {position, damaged_size};
}

std::optional<std::vector<Record>> RecordReader::read_part() {
  if (path_index_ == paths_.size()) return std::nullopt;
  if (!file_) file_.emplace(::open(paths_[path_index_].c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (file_->get() < 0) record_error("open");
  const Buffer bytes = file_->get() < 0 ? Buffer{} : read_bytes(kPartBytes + kMaxFrameBytes);
  std::vector<Record> records;
  size_t consumed_size = 0;
  while (consumed_size < std::min(kPartBytes, bytes.size())) {
    const Bytes rest = Bytes(bytes).subspan(consumed_size);
    const auto [size, damaged_size] = decode_record_frames(rest, offset_, 1, query_, records);
    check_damage(rest, damaged_size);
    consumed_size += size;
    offset_ += size;
  }
  if (consumed_size == bytes.size() && bytes.size() < kPartBytes + kMaxFrameBytes) {
    file_.reset();
    offset_ = 0;
    torn_frame_end_.reset();
    ++path_index_;
  }
  return records;
}

// `bytes` are at `offset_`.
void RecordReader::check_damage(Bytes bytes, size_t damaged_size) {
  if (!exceeds_torn_frame(bytes, offset_, damaged_size, torn_frame_end_)) return;
  if (has_read_error_ || !damaged_file_name_.empty()) return;
  damaged_file_name_ = paths_[path_index_].filename();
  error_ = Error{fmt::format("{} is damaged at offset {}", paths_[path_index_].string(), offset_)};
}

// Returns fewer than `size` bytes only at the end of the file. Unreadable pages are zeros.
Buffer RecordReader::read_bytes(size_t size) {
  Buffer bytes(size);
  size_t count = 0;
  while (count < size) {
    const auto position = static_cast<off_t>(offset_ + count);
    const ssize_t result = ::pread(file_->get(), &bytes[count], size - count, position);
    if (result == 0) break;
    if (result > 0) {
      count += static_cast<size_t>(result);
      continue;
    }
    record_error("read");
    struct stat status {};
    if (::fstat(file_->get(), &status) != 0 || position >= status.st_size) break;
    count = std::min(size, count + kPageBytes - (offset_ + count) % kPageBytes);
  }
  bytes.resize(count);
  return bytes;
}

void RecordReader::record_error(std::string_view operation) {
  has_read_error_ = true;
  if (!error_) error_ = make_file_error(operation, paths_[path_index_]).value();
}

}  // namespace feedrelay
