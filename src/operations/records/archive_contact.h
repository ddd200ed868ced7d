// Decides which records a gateway has to spool on its own disk, because no archive may have copied them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/config/network_config.h"
#include "operations/records/ledger.h"
#include "operations/records/record_messages.h"

namespace feedrelay {

// The subject of the EventKind::kPathDown that lasts while `archive` cannot write its record files.
std::string get_record_storage_name(const std::string& archive);
// The latest activity in `ledger` of a region whose leader reaches an archive that can write.
WallTime find_archive_contact_time(const Ledger& ledger, const NetworkConfig& config);

class ArchiveContact {
 public:
  // The activity of a region in contact is at most this old.
  static constexpr Duration kTimeout = kRegionCheckpointInterval + kNodeTimeout;
  // Suffices for the largest ledger.
  static constexpr Duration kBacklogCopyTime = 1min;

  ArchiveContact(Ledger& ledger, std::string region) : ledger_(ledger), region_(std::move(region)) {}

  // `records` are all that earlier runs have spooled since `retention_start` and no archive may have.
  void restore_records(const std::vector<Record>& records, WallTime retention_start, WallTime now);
  // Call it several times a second, while the gateway's ledger has caught up with those of its peers.
  void review(const ClockReading& time, const NetworkConfig& config);
  // The changes of this region's records that are to be added to the spool.
  std::vector<Record> take_unarchived_records();

  // Null before restore_records.
  std::optional<WallTime> get_retention_start() const { return retention_start_; }
  bool is_lost() const { return is_lost_; }
  // From the loss of the contact until an archive has had time to copy the backlog.
  bool has_backlog() const { return has_backlog_; }
  // True if the contact has lasted for kBacklogCopyTime, so that an archive has the records from before that time.
  bool is_settled() const { return is_settled_; }
  // True while the ledger has restored records, of any age, that no archive may have.
  bool has_restored_records() const { return has_restored_records_; }

 private:
  Ledger& ledger_;
  std::string region_;
  Instant review_time_ = kLongAgo;
  Instant first_review_time_;     // Of the current series of reviews.
  Instant loss_time_ = kLongAgo;  // Of the last review without the contact.
  bool is_lost_ = false;
  bool has_backlog_ = false;
  bool is_settled_ = false;
  bool has_restored_records_ = false;
  std::optional<WallTime> retention_start_;
  uint64_t taken_change_ = 0;  // At the last call of take_unarchived_records.
  uint64_t saved_change_ = 0;  // An archive or the spool has all changes of the ledger up to this one.
  // It becomes `saved_change_` if the contact outlasts its timeout.
  uint64_t pending_change_ = 0;
  Instant pending_change_time_ = kLongAgo;
};

}  // namespace feedrelay
