// Reads record files in parts of bounded size, past damaged bytes and read errors.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/error.h"
#include "records/record.h"
#include "runtime/file_descriptor.h"

namespace feedrelay {

// Appends the valid records that match `query` of each intact frame that starts in the first `scan_size` bytes of
// `bytes`, which are at `offset` of their file. Returns the number of bytes consumed, and of damaged ones among them.
std::pair<size_t, size_t> decode_record_frames(Bytes bytes, uint64_t offset, size_t scan_size, const RecordQuery& query,
                                               std::vector<Record>& records);
// `offset` is that of the result in its file. Without records, the result is empty.
Buffer encode_records(std::span<const Record> records, uint64_t offset = 0);

class RecordReader {
 public:
  // `error` is an earlier failure, such as that of listing `paths`.
  RecordReader(std::vector<std::filesystem::path> paths, RecordQuery query, std::optional<Error> error = {})
      : paths_(std::move(paths)), query_(std::move(query)), error_(std::move(error)) {}

  // Every stored version of the matching records in the next part, which may have none. Null after the last part.
  std::optional<std::vector<Record>> read_part();
  // The first failure to open or read a file. Records may then be missing.
  const std::optional<Error>& get_error() const { return error_; }

 private:
  Buffer read_bytes(size_t size);
  void record_error(std::string_view operation);

  std::vector<std::filesystem::path> paths_;
  RecordQuery query_;
  std::optional<Error> error_;
  size_t path_index_ = 0;
  std::optional<FileDescriptor> file_;
  uint64_t offset_ = 0;
};

}  // namespace feedrelay
