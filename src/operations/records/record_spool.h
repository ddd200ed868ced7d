// A gateway's copy on disk of the records that no archive may have yet. docs/formats/records.md describes the files.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <vector>

#include "operations/records/record_files.h"

namespace feedrelay {

// It writes to two generations of files in turn, so that old records can be deleted while new ones stay.
class RecordSpool {
 public:
  struct Contents {
    std::vector<Record> records;  // By end.
    WallTime retention_start;     // Since then, every run of the gateway has spooled its records here.
    std::optional<Error> error;
  };

  explicit RecordSpool(const std::filesystem::path& directory)
      : start_path_(directory / "retention-start"),
        generations_{RecordFiles(directory / "0"), RecordFiles(directory / "1")} {}

  // Call it first. The retention of a spool that is new or damaged, or whose last write failed, starts at `now`.
  Contents load_records(WallTime now);
  // Syncs them.
  Result<> append_records(std::span<const Record> records);
  // Deletes the records that were appended before the previous call.
  void remove_old_generation();

 private:
  std::filesystem::path start_path_;
  std::array<RecordFiles, 2> generations_;
  size_t generation_index_ = 0;
  WallTime retention_start_;
  bool is_start_stored_ = false;
};

}  // namespace feedrelay
