#include "archive/save/acknowledgements.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Counted from the offer that a report answers, so that it also excludes one that a frozen process sends late.
constexpr Duration kReportLifetime = 3s;
// If a confirmation takes this much longer than two round trips, the other archive must confirm in its turn.
constexpr Duration kConfirmationSlack = 100ms;
// Per offer: 1 Gbit/s at the offers' rate, and few enough that a second archive reads them before they expire here.
constexpr uint64_t kMaxPacketsToVerify = 32768;

const ReportedEpoch* find_epoch(const SaveReport* report, EpochId epoch) {
  if (report == nullptr) return nullptr;
  const auto found = std::ranges::find(report->epochs, epoch, &ReportedEpoch::epoch);
  return found == report->epochs.end() ? nullptr : &*found;
}

EpochRanges combine_epochs(const EpochRanges& left, EpochRanges right,
                           RangeSet (RangeSet::*combine)(const RangeSet&) const) {
  EpochRanges result;
  for (const auto& [epoch, ranges] : left) {
    RangeSet combined = (ranges.*combine)(right[epoch]);
    if (!combined.is_empty()) result[epoch] = std::move(combined);
  }
  return result;
}

}  // namespace

EpochRanges Acknowledgements::add_report(Instant now, size_t archive_index, SaveReport report, Duration round_trip) {
  ArchiveState& archive = archives_[archive_index];
  if (now - report.offer_time >= kReportLifetime || (archive.report && archive.report->serial > report.serial))
    return {};
  EpochRanges synced;
  for (const ReportedEpoch& epoch : report.epochs) synced[epoch.epoch].add(epoch.synced);
  const EpochRanges new_packets = combine_epochs(synced, archive.synced, &RangeSet::get_difference);
  archive.synced = std::move(synced);
  archive.report = std::move(report);

  for (size_t index = 0; index < archives_.size(); ++index) {
    const std::optional<SaveReport>& other = archives_[index].report;
    if (other && !has_common_disk(other->disk_ids, archive.report->disk_ids))
      add_pairing(index, {now, archive_index, new_packets});
  }
  EpochRanges saved;
  std::deque<Pairing>& unconfirmed = archive.unconfirmed;
  for (; !unconfirmed.empty() && unconfirmed.front().time <= archive.report->offer_time; unconfirmed.pop_front()) {
    const Pairing& pairing = unconfirmed.front();
    const EpochRanges confirmed = combine_epochs(pairing.packets, archive.synced, &RangeSet::get_intersection);
    if (now - pairing.time > 2 * round_trip + kConfirmationSlack) {
      add_pairing(pairing.other_index, {now, archive_index, confirmed});
      continue;
    }
    for (const auto& [epoch, ranges] :
         combine_epochs(confirmed, archives_[pairing.other_index].synced, &RangeSet::get_intersection)) {
      saved[epoch].add(ranges);
    }
  }
  return saved;
}

void Acknowledgements::add_pairing(size_t archive_index, Pairing pairing) {
  ArchiveState& archive = archives_[archive_index];
  pairing.packets = combine_epochs(pairing.packets, archive.synced, &RangeSet::get_intersection);
  if (pairing.packets.empty()) return;
  archive.unconfirmed.push_back(std::move(pairing));
  archive.needs_offer = true;
}

void Acknowledgements::forget_archive(size_t archive_index) {
  archives_[archive_index] = {};
  for (ArchiveState& other : archives_) {
    std::erase_if(other.unconfirmed, [&](const Pairing& pairing) { return pairing.other_index == archive_index; });
  }
}

bool Acknowledgements::take_confirmation_request(size_t archive_index) {
  return std::exchange(archives_[archive_index].needs_offer, false);
}

RangeSet Acknowledgements::select_packets_to_verify(Instant now, size_t archive_index, EpochId epoch) const {
  const SaveReport* const report = find_report(now, archive_index);
  const ReportedEpoch* const reported = find_epoch(report, epoch);
  if (reported == nullptr || reported->unverified.is_empty()) return {};
  RangeSet paired;
  for (size_t index = 0; index < archives_.size(); ++index) {
    const SaveReport* const other_report = find_report(now, index);
    const ReportedEpoch* const other = find_epoch(other_report, epoch);
    if (other == nullptr || has_common_disk(other_report->disk_ids, report->disk_ids)) continue;
    paired.add(other->synced);
    paired.add(other->unverified);
  }
  paired = paired.get_intersection(reported->unverified);
  RangeSet selected;
  uint64_t remaining_count = kMaxPacketsToVerify;
  for (const SequenceRange& range : paired.get_ranges()) {
    const uint64_t count = std::min(range.get_size(), remaining_count);
    if (count == 0) break;
    selected.add(SequenceRange{range.begin, range.begin + count});
    remaining_count -= count;
  }
  return selected;
}

const SaveReport* Acknowledgements::find_report(Instant now, size_t archive_index) const {
  const std::optional<SaveReport>& report = archives_[archive_index].report;
  return report && now - report->offer_time < kReportLifetime ? &*report : nullptr;
}

}  // namespace feedrelay
