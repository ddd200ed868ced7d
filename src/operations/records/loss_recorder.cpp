#include "operations/records/loss_recorder.h"

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

constexpr Duration kReviewInterval = 1min;

}  // namespace

void LossRecorder::review(const ClockReading& time, const NetworkConfig& config) {
  if (time.now - review_time_ < kReviewInterval) return;
  review_time_ = time.now;
  if (std::ranges::count(config.nodes, Role::kArchive, &NodeConfig::role) == 0) return archived_time_.reset();
  const WallTime contact_time = find_archive_contact_time(config);
  // Nothing is known of the time before this gateway's start, unless its peers have records of an archive's region.
  if (!archived_time_) contact_time_ = contact_time > WallTime{} ? contact_time : time.wall_time;
  archived_time_ = std::exchange(contact_time_, std::max(contact_time_, contact_time));
}

// The latest activity, here, of a region whose leader reaches an archive.
WallTime LossRecorder::find_archive_contact_time(const NetworkConfig& config) const {
  std::set<std::string_view> unreachable_nodes;
  std::map<std::string_view, WallTime> activity_ends;
  for (const auto& [series, record] : ledger_.get_current_records()) {
    if (!record->is_event()) break;
    if (record->event == EventKind::kNodeUnreachable) unreachable_nodes.insert(record->subject);
    if (record->event == EventKind::kRegionActive)
      activity_ends[record->subject] = std::max(activity_ends[record->subject], record->get_end());
  }
  WallTime time;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kArchive && !unreachable_nodes.contains(node.name))
      time = std::max(time, activity_ends[node.region]);
  }
  return time;
}

void LossRecorder::note_eviction(const Record& record) {
  if (record.region != region_ || !archived_time_ || record.get_end() <= *archived_time_) return;
  const int64_t last_slot = (record.get_end() - 1ns).time_since_epoch() / kMaxSpanDuration;
  for (int64_t slot = record.start.time_since_epoch() / kMaxSpanDuration; slot <= last_slot; ++slot)
    lost_slots_.insert(slot);
}

// All gateways give a slot the same record.
void LossRecorder::record_losses() {
  for (const int64_t slot : std::exchange(lost_slots_, {})) {
    ledger_.merge({.series = {"", mix_bits(hash_text(region_) ^ static_cast<uint64_t>(slot))},
                   .status = RecordStatus::kFinal,
                   .event = EventKind::kRecordsLost,
                   .subject = region_,
                   .region = region_,
                   .start = WallTime{slot * kMaxSpanDuration},
                   .duration = kMaxSpanDuration});
  }
}

}  // namespace feedrelay
