// An archive's copy of the records, in one file per day. docs/formats/records.md describes the files.
#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <vector>

#include "base/error.h"
#include "records/ledger.h"

namespace feedrelay {

Buffer encode_records(std::span<const Record> records);
// Merges the records of every intact frame of `bytes` that match `query`. Returns false if some bytes are damaged.
bool decode_records(Bytes bytes, const RecordQuery& query, Ledger& ledger);

class RecordFiles {
 public:
  explicit RecordFiles(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Syncs them. One thread at a time may call it.
  Result<> append_records(std::span<const Record> records);
  // In the order of their keys. Callable from any thread.
  Result<std::vector<Record>> read_records(const RecordQuery& query) const;

 private:
  Result<> append_to_file(const std::filesystem::path& path, std::span<const Record> records);

  std::filesystem::path directory_;
  std::map<std::filesystem::path, uint64_t> compacted_sizes_;
};

}  // namespace feedrelay
