#include "operations/records/loss_recorder.h"

#include <algorithm>
#include <utility>

#include "operations/records/archive_contact.h"

namespace feedrelay {
namespace {

constexpr Duration kReviewInterval = 1min;

}  // namespace

void LossRecorder::review(const ClockReading& time, const NetworkConfig& config) {
  if (time.now - review_time_ < kReviewInterval) return;
  review_time_ = time.now;
  if (std::ranges::count(config.nodes, Role::kArchive, &NodeConfig::role) == 0) return archived_time_.reset();
  const WallTime contact_time = find_archive_contact_time(ledger_, config);
  // Nothing is known of the time before this gateway's start, unless its peers have records of an archive's region.
  if (!archived_time_) contact_time_ = contact_time > WallTime{} ? contact_time : time.wall_time;
  archived_time_ = std::exchange(contact_time_, std::max(contact_time_, contact_time));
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
