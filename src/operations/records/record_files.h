// An archive's copy of the records, in one file per day. docs/formats/records.md describes the files.
#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <vector>

#include "core/base/error.h"
#include "operations/records/ledger.h"
#include "operations/records/record_reader.h"

namespace feedrelay {

// Merges the records of every intact frame of `bytes` that match `query`. Returns false if some bytes are damaged.
bool decode_records(Bytes bytes, const RecordQuery& query, Ledger& ledger);
// The same, but passes the records of each frame to `visit`.
bool decode_records(Bytes bytes, const RecordQuery& query,
                    const std::function<void(std::span<const Record> frame)>& visit);

// Merges all parts of `reader`. Returns false, and stops, once `ledger` has more than `max_count` records.
bool merge_records(RecordReader& reader, Ledger& ledger, size_t max_count = SIZE_MAX);

// Of the file that has the records which start at `time`.
std::string format_record_file_name(WallTime time);
// The start of that file's day.
std::optional<WallTime> parse_record_file_name(const std::string& name);

class RecordFiles {
 public:
  explicit RecordFiles(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Syncs them. Records that a file does not take are written again by the next call, and hold up no other file.
  // One thread at a time may call it.
  Result<> append_records(std::span<const Record> records);
  // Rewrites the file without its damaged bytes. Call it on the thread of append_records.
  Result<> remove_damage(const std::string& name);
  // A loss marker states that the file `name` may lack records of which no intact copy is known. A reader of that file
  // has an error. Call these on the thread of append_records.
  Result<> create_loss_marker(const std::string& name);
  void remove_loss_marker(const std::string& name);
  // Removes the directories with all of their files.
  void remove_files();
  // These are callable from any thread.
  bool has_loss_marker(const std::string& name) const;
  RecordReader create_reader(const RecordQuery& query) const;
  // Sorted, and so by day.
  Result<std::vector<std::string>> list_file_names() const;
  const std::filesystem::path& get_directory() const { return directory_; }
  // That file repeats the EventKind::kRegionActive records of the file `name`, and so shows which times a damaged one
  // had.
  std::filesystem::path get_activity_path(const std::string& name) const;
  // The files that have none, as those of earlier releases. Sorted.
  std::vector<std::string> list_names_without_activity() const;
  // Creates it from what is readable of the file `name`, unless it exists. For each damaged part of an earlier
  // release's file, it gets a record without a subject. Call it on the thread of append_records.
  Result<> create_activity_file(const std::string& name);
  // Adds those among `records` to it. Call it on the thread of append_records.
  Result<> append_activities(const std::string& name, std::span<const Record> records);

 private:
  std::filesystem::path get_loss_marker_path(const std::string& name) const { return directory_ / (name + ".lost"); }
  Result<> append_to_file(const std::filesystem::path& path, std::span<const Record> records,
                          uint64_t min_compaction_gain);
  Result<> compact_file(const std::filesystem::path& path, bool removes_damage);

  std::filesystem::path directory_;
  std::map<std::filesystem::path, uint64_t> compacted_sizes_;
  std::map<std::string, Ledger> unwritten_records_;  // By file name.
};

}  // namespace feedrelay
