// Reads record files in parts of bounded size, past damaged bytes and read errors.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "core/base/error.h"
#include "operations/records/record.h"
#include "platform/file_descriptor.h"

namespace feedrelay {

// Appends the valid records that match `query` of each intact frame that starts in the first `scan_size` bytes of
// `bytes`, which are at `offset` of their file. Returns the number of bytes consumed, and of damaged ones among them.
std::pair<size_t, size_t> decode_record_frames(Bytes bytes, uint64_t offset, size_t scan_size, const RecordQuery& query,
                                               std::vector<Record>& records);
// Whether the contents of a file have damage other than a torn write.
bool has_damaged_frames(Bytes bytes);
// The periods in which the damaged parts of a file may have been written, as far as the intact frames next to them
// show. An unknown start is zero, and an unknown end is WallTime::max().
std::vector<std::pair<WallTime, WallTime>> find_damaged_periods(Bytes bytes);
// `offset` is that of the result in its file. Without records, the result is empty.
Buffer encode_records(std::span<const Record> records, uint64_t offset = 0);

class RecordReader {
 public:
  // `error` is an earlier failure, such as that of listing `paths`.
  RecordReader(std::vector<std::filesystem::path> paths, RecordQuery query, std::optional<Error> error = {})
      : paths_(std::move(paths)), query_(std::move(query)), error_(std::move(error)) {}

  // Every stored version of the matching records in the next part, which may have none. Null after the last part.
  std::optional<std::vector<Record>> read_part();
  // The first failure to open or read a file, or damage. Records may then be missing.
  const std::optional<Error>& get_error() const { return error_; }
  bool has_read_error() const { return has_read_error_; }
  // The first file that is readable and has damage other than a torn write. Empty if there is none.
  const std::string& get_damaged_file_name() const { return damaged_file_name_; }

 private:
  Buffer read_bytes(size_t size);
  void check_damage(Bytes bytes, size_t damaged_size);
  void record_error(std::string_view operation);

  std::vector<std::filesystem::path> paths_;
  RecordQuery query_;
  std::optional<Error> error_;
  bool has_read_error_ = false;
  size_t path_index_ = 0;
  std::optional<FileDescriptor> file_;
  uint64_t offset_ = 0;
  std::optional<uint64_t> torn_frame_end_;  // The invalid bytes before `offset_` are a torn write if they end earlier.
  std::string damaged_file_name_;
};

}  // namespace feedrelay
