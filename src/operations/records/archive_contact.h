// Decides which records a gateway has to spool on its own disk, because no archive may have copied them.
#pragma once

#include <string>
#include <vector>

#include "core/config/network_config.h"
#include "operations/records/ledger.h"
#include "operations/records/record_messages.h"

namespace feedrelay {

// The latest activity in `ledger` of a region whose leader reaches an archive.
WallTime find_archive_contact_time(const Ledger& ledger, const NetworkConfig& config);

class ArchiveContact {
 public:
  // The activity of a region in contact is at most this old.
  static constexpr Duration kTimeout = kRegionCheckpointInterval + kNodeTimeout;

  ArchiveContact(Ledger& ledger, std::string region) : ledger_(ledger), region_(std::move(region)) {}

  // `records` are those that an earlier run has spooled.
  void restore_records(const std::vector<Record>& records, WallTime now);
  // Call it several times a second, while the gateway's ledger has caught up with those of its peers.
  void review(const ClockReading& time, const NetworkConfig& config);
  // The changes of this region's records that are to be added to the spool.
  std::vector<Record> take_unarchived_records();

  bool is_lost() const { return is_lost_; }
  // From the loss of the contact until an archive has had time to copy the backlog. Otherwise the spool may be deleted.
  bool is_spooling() const { return is_spooling_; }
  // True if the contact has lasted for that time.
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
  bool is_spooling_ = false;
  bool is_settled_ = false;
  bool has_restored_records_ = false;
  uint64_t saved_change_ = 0;  // An archive or the spool has the ledger's changes up to this one.
  // It becomes `saved_change_` if the contact outlasts its timeout.
  uint64_t pending_change_ = 0;
  Instant pending_change_time_ = kLongAgo;
};

}  // namespace feedrelay
