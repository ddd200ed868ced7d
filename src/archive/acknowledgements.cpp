#include "archive/acknowledgements.h"

namespace feedrelay {
namespace {

// Counted from the offer that a report answers, so that it also excludes one that a frozen process sends late.
constexpr Duration kReportLifetime = 3s;
// If a confirmation takes this much longer than two round trips, the other archive must confirm in its turn.
constexpr Duration kConfirmationSlack = 100ms;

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
    if (other && other->disk_id != archive.report->disk_id) add_pairing(index, {now, archive_index, new_packets});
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

const SaveReport* Acknowledgements::find_report(Instant now, size_t archive_index) const {
  const std::optional<SaveReport>& report = archives_[archive_index].report;
  return report && now - report->offer_time < kReportLifetime ? &*report : nullptr;
}

}  // namespace feedrelay
