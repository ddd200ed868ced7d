// Gives an archive the record files of the days that it has missed: all of them if its disk is new. Gateways hold only
// the last 24 hours, so the files come from the other archives.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>

#include "core/base/random.h"
#include "operations/records/file_messages.h"
#include "operations/records/record_files.h"

namespace feedrelay {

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
  // No gateway has answered from `start` to `now`, so the files of that time are to be copied.
  void add_outage(const NetworkConfig& config, WallTime start, WallTime now);
  // Copies the files from `name` on, and then removes the damage from that one. It gets a loss marker unless a copy of
  // it was intact, and had the records that are still readable here.
  void repair_file(const NetworkConfig& config, const std::string& name);
  // The gateways have supplied all records of the downtime before this start. If no other copy is due, a file that its
  // source cannot read is then skipped.
  void note_downtime_covered() { is_downtime_covered_ = true; }
  // An archive that may have files which are still to be copied, or an empty string.
  std::string find_pending_source() const;
  // No file with an earlier name is still to be copied.
  std::string find_first_pending_name() const;
  // Call it before records of a gateway are appended to the files.
  void note_gateway_contact();
  // True if this archive has files, had no copy pending when it stopped, and has reached no gateway since its start.
  bool is_serving_backup() const;

 private:
  struct Source {
    std::string file_name;  // The files from this name on are to be copied.
    uint64_t file_version = 0;
    Buffer bytes;  // Of that file.
    uint32_t route = 0;
    uint32_t request_number = 0;
    bool is_request_pending = false;
    Instant request_time = kLongAgo;  // Of the next request.
    bool needs_activity = false;      // The file was damaged, so its activity file is being copied.
  };

  void add_sources(const NetworkConfig& config, WallTime complete_time);
  void start_copy(const NetworkConfig& config, const std::string& first_name);
  void finish_repairs();
  void load_progress();
  void save_progress() const;
  void send_file_parts(const ArchiveEnvelope& envelope, const FileRequest& request);
  void report_read_error(const ArchiveEnvelope& envelope, const FilePart& part);
  void receive_file_part(Instant now, const std::string& archive, const FilePart& part);
  FileState get_file_state(const std::string& name) const;
  WallTime get_settled_time(Instant now) const;
  Result<> store_file(Instant now, const Source& source, FileState state, bool has_loss);
  Result<> store_activity(Instant now, const Source& source);
  void request_next_file(Source& source);

  RecordFiles& files_;
  std::string archive_name_;
  std::string first_current_name_;  // Of the day on which this archive started, or of its last outage.
  bool has_reached_gateway_ = false;
  bool was_complete_at_start_ = false;
  bool had_current_file_ = false;  // At its start.
  bool is_downtime_covered_ = false;
  bool has_later_copy_ = false;  // An outage or a repair has started one.
  bool is_full_copy_ = false;    // The disk is new, or was when an interrupted copy began.
  WallTime start_time_;
  Instant first_poll_time_ = kNever;  // Corresponds to `start_time_`.
  WallTime copy_time_;                // Of the start, or the end of the last outage.
  Random random_;
  SendFunction send_;
  std::map<std::string, Source> sources_;  // By archive.
  std::set<std::string> damaged_names_;
  std::set<std::string> intact_names_;  // An intact copy has been stored, since the last outage or damage.
  std::string unreadable_name_;         // The last one that was logged.
};

}  // namespace feedrelay
