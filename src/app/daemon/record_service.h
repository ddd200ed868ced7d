// Connects a RecordKeeper to a running relay, to the admin server and to the disk.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "core/security/credentials.h"
#include "operations/monitoring/admin_server.h"
#include "operations/monitoring/delivery_view.h"
#include "operations/monitoring/node_monitor.h"
#include "operations/records/coverage_tracker.h"
#include "operations/records/file_copier.h"
#include "operations/records/record_coverage.h"
#include "operations/records/record_keeper.h"
#include "operations/records/record_spool.h"
#include "platform/event_loop.h"

namespace feedrelay {

// No function runs on a forwarding thread. All but `start` are callable from any other.
class RecordService {
 public:
  RecordService(const std::string& node_name, std::shared_ptr<const NetworkConfig> config, SendToNode send);

  // Call it on the thread of `control_loop`, once `monitor` has its workers. `directory` is empty except on an archive.
  // Only a gateway uses `spool_directory`, for the records that no archive has copied.
  void start(EventLoop& control_loop, NodeMonitor& monitor, const std::filesystem::path& directory,
             const std::filesystem::path& spool_directory, const Credentials& credentials);
  void set_config(std::shared_ptr<const NetworkConfig> config);
  void receive_message(const std::string& peer, Bytes message);
  // From now on, a query returns the records that have arrived, with their coverage, and waits for no others.
  void cancel_waits();

  DeliveryView create_view();
  // Adds a gateway's counts of subscriptions, and an archive's failure to write or its lack of past days.
  void write_status(StatusReport& report);
  // The bodies of /records and /report.
  BodyReader encode_records(const RecordQuery& query);
  Result<std::string> format_report(const RecordQuery& query, const RowSelection& selection);

 private:
  Result<std::vector<Record>> select_records(const RecordQuery& query);
  void route_envelope(const std::string& sender, ArchiveEnvelope envelope);
  void review_synchronization(const ClockReading& time);
  std::map<std::string, WallTime> get_covered_times(WallTime now);
  bool awaits_records(const RecordQuery& query, WallTime now);
  void wait_for_splits(const RecordQuery& query, std::unique_lock<std::mutex>& lock);
  void wait_for_records(const RecordQuery& query);
  RecordCoverage find_coverage(const RecordQuery& query);
  void load_records();
  void record_read_error(const RecordReader& reader);
  void restore_spool(RecordSpool& spool);
  void run_spool_writer(const std::stop_token& stop, RecordSpool& spool);
  void run_writer(const std::stop_token& stop);
  void write_changes(const NetworkConfig& config, FileCopier& copier);

  std::string node_name_;
  Role role_;
  SendToNode send_;
  std::mutex mutex_;  // Guards the members before report_mutex_.
  std::shared_ptr<const NetworkConfig> config_;
  RecordKeeper keeper_;
  std::string disk_problem_;
  bool is_coverage_known_ = false;   // The writer's thread has set the next four members.
  CoverageTracker stored_coverage_;  // Of the files.
  std::string pending_source_;
  std::string first_pending_name_;  // Of the files that are still to be copied.
  bool is_serving_backup_ = false;
  bool are_waits_cancelled_ = false;
  WallTime start_time_;
  WallTime resume_time_ =
      start_time_;  // Of the start, or the end of the last outage. A later period needs no other archive's files.
  WallTime synchronized_time_ = resume_time_;  // When the ledger last had all records of a gateway.
  std::optional<WallTime> outage_start_;       // For the writer's thread.
  std::vector<ArchiveEnvelope> envelopes_;     // For the writer's thread.
  std::condition_variable_any wakeup_;
  std::condition_variable coverage_wakeup_;
  std::string damaged_file_name_;  // For the writer to repair.
  std::string read_error_;         // The last one that was logged.
  std::mutex report_mutex_;        // Only one /report at a time holds its records in memory.
  std::optional<Timer> review_timer_;
  std::optional<RecordFiles> files_;
  uint64_t written_change_ = 0;       // Of the writer's thread.
  CoverageTracker coverage_tracker_;  // Of the writer's thread.
  std::jthread writer_;
};

}  // namespace feedrelay
