#include "operations/records/archive_contact.h"

#include <algorithm>
#include <set>
#include <utility>

namespace feedrelay {

std::string get_record_storage_name(const std::string& archive) { return "record storage of " + archive; }

WallTime find_archive_contact_time(const Ledger& ledger, const NetworkConfig& config) {
  std::set<std::string_view> failed_subjects;
  std::map<std::string_view, WallTime> activity_ends;
  for (const EventKind kind : {EventKind::kNodeUnreachable, EventKind::kPathDown}) {
    for (const auto& [key, record] : ledger.get_current_events(kind)) failed_subjects.insert(record->subject);
  }
  for (const auto& [key, record] : ledger.get_current_events(EventKind::kRegionActive))
    activity_ends[record->subject] = std::max(activity_ends[record->subject], record->get_end());
  WallTime time;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kArchive && !failed_subjects.contains(node.name) &&
        !failed_subjects.contains(get_record_storage_name(node.name)))
      time = std::max(time, activity_ends[node.region]);
  }
  return time;
}

void ArchiveContact::restore_records(const std::vector<Record>& records, WallTime retention_start, WallTime now) {
  retention_start_ = retention_start;
  if (records.empty()) return;
  // Ledgers expire in the order of their changes, so this empty period keeps older records in each one on their route.
  ledger_.merge({.series = {.id = mix_bits(hash_text(region_) + static_cast<uint64_t>(now.time_since_epoch() / 1ns))},
                 .status = RecordStatus::kFinal,
                 .event = EventKind::kRecordingWitnessed,
                 .subject = region_,
                 .region = region_,
                 .start = now});
  for (const Record& record : records) ledger_.merge(record);
  taken_change_ = saved_change_ = pending_change_ = ledger_.get_last_change();
  has_restored_records_ = true;
}

void ArchiveContact::review(const ClockReading& time, const NetworkConfig& config) {
  if (time.now - std::exchange(review_time_, time.now) > kNodeTimeout) first_review_time_ = time.now;
  const bool has_archive = std::ranges::count(config.nodes, Role::kArchive, &NodeConfig::role) > 0;
  if (has_archive && time.wall_time - find_archive_contact_time(ledger_, config) > kTimeout) loss_time_ = time.now;
  // In a network that is starting, the first activities have yet to be copied.
  is_lost_ = loss_time_ == time.now && time.now - first_review_time_ > kRegionCheckpointInterval;
  is_settled_ = time.now - std::max(loss_time_, first_review_time_) > kBacklogCopyTime;
  has_backlog_ = is_lost_ || (has_backlog_ && !is_settled_);
  has_restored_records_ &= !is_settled_;
  if (has_backlog_ || time.now - pending_change_time_ < 2 * kTimeout) return;
  saved_change_ = std::max(saved_change_, std::exchange(pending_change_, ledger_.get_last_change()));
  pending_change_time_ = time.now;
}

// A loss of the contact shows only after kTimeout, so subscriptions and the activity are always spooled. Other events
// are not: restored after the ledgers have expired their successors, they would be taken for the current state.
std::vector<Record> ArchiveContact::take_unarchived_records() {
  std::vector<Record> records;
  ledger_.visit_changes(
      has_backlog_ ? saved_change_ : taken_change_, Ledger::kNoSource, [&](uint64_t /*change*/, const Record& record) {
        const bool is_always_spooled =
            !record.is_event() || record.event == EventKind::kRegionActive || record.event == EventKind::kSpoolResumed;
        if (record.region == region_ && (has_backlog_ || is_always_spooled)) records.push_back(record);
        return true;
      });
  taken_change_ = ledger_.get_last_change();
  if (has_backlog_) saved_change_ = taken_change_;
  return records;
}

}  // namespace feedrelay
