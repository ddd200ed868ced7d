// The spool's file of epoch records, from which a later publisher saves leftover packets as this one would have.
#pragma once

#include "archive/save/file_write_state.h"
#include "archive/storage/disk.h"
#include "core/feed/publication_state.h"

namespace feedrelay {

class EpochRecordFile {
 public:
  // Starts to load the file. The owner of `disk` runs its completions, and not after destroying this.
  explicit EpochRecordFile(Disk& disk);

  // Repeats a load that an I/O error has prevented. Returns when to call it again.
  Instant poll(Instant now);

  bool is_loaded() const { return is_loaded_; }
  const std::optional<Error>& get_load_error() const { return load_error_; }
  bool is_idle() const { return is_loaded_ && !write_state_.is_writing(); }
  bool has_write_failed() const { return write_state_.has_failed(); }
  // What the file held at first, and then what the last successful write has stored.
  const EpochRecords& get_records() const { return records_; }
  // Replaces the file, or removes it if `records` is empty. Does nothing unless is_idle, or soon after a failure.
  void start_write(Instant now, EpochRecords records);

 private:
  void start_load();

  Disk& disk_;
  EpochRecords records_;
  bool is_loaded_ = false;
  FileWriteState write_state_;
  std::optional<Error> load_error_;
  Instant retry_time_ = kNever;
};

}  // namespace feedrelay
