// Gives an archive the record files of the days that it has missed: all of them if its disk is new. Gateways hold only
// the last 24 hours, so the files come from the other archives.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/random.h"
#include "records/file_messages.h"
#include "records/record_files.h"

namespace feedrelay {

// Followed by an archive's name, it ends a body of /records that may lack files of that archive.
inline constexpr std::string_view kPendingCopyPrefix = "delivery records of past days have yet to be copied from ";

// It reads and writes files, so call it on the thread that appends to `files`.
class FileCopier {
 public:
  // Sends `envelope` towards its target.
  using SendFunction = std::function<void(const ArchiveEnvelope& envelope)>;

  // Construct it before anything is appended to `files`.
  FileCopier(RecordFiles& files, const NetworkConfig& config, std::string archive_name, WallTime now, uint64_t seed,
             SendFunction send);

  void receive_envelope(Instant now, const ArchiveEnvelope& envelope);
  // Returns the next deadline.
  Instant poll(Instant now, const NetworkConfig& config);
  // An archive that may have files of past days which are still to be copied, or an empty string.
  std::string find_pending_source() const;

 private:
  struct Source {
    std::string file_name;  // The files from this name on are to be copied.
    bool has_answered = false;
    uint64_t file_version = 0;
    Buffer bytes;  // Of that file.
    uint32_t route = 0;
    uint32_t request_number = 0;
    bool is_request_pending = false;
    Instant request_time = kLongAgo;  // Of the next request.
  };

  bool is_serving_backup() const;
  void load_progress();
  void save_progress() const;
  void send_file_parts(const ArchiveEnvelope& envelope, const FileRequest& request) const;
  void receive_file_part(Instant now, const std::string& archive, const FilePart& part);
  Result<> store_file(const Source& source);

  RecordFiles& files_;
  std::string archive_name_;
  std::string first_current_name_;  // Of the day on which this archive started.
  Random random_;
  SendFunction send_;
  std::map<std::string, Source> sources_;  // By archive.
};

}  // namespace feedrelay
